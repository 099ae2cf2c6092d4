import { StrictMode } from 'react';
import { createRoot } from 'react-dom/client';
import { App } from './App';

const addresses =
  new URLSearchParams(location.search).get('addresses') ?? '127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402';

createRoot(document.getElementById('root')!).render(
  <StrictMode>
    <App addresses={addresses} />
  </StrictMode>,
);
