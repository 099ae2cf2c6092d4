import '@fontsource-variable/inter';
import { StrictMode } from 'react';
import { createRoot } from 'react-dom/client';
import { App } from './App';
import { openPort } from './port/port';
import './styles/base.css';
import './styles/map.css';
import './styles/panels.css';

const root = createRoot(document.getElementById('root')!);
const planner = new URLSearchParams(location.search).get('planner') ?? `Planner ${10 + Math.floor(Math.random() * 90)}`;

root.render(<p className="splash">Opening the port…</p>);
openPort(planner).then(
  (port) =>
    root.render(
      <StrictMode>
        <App port={port} />
      </StrictMode>,
    ),
  (failure: Error) => root.render(<p className="splash">The port could not be opened. {failure.message}</p>),
);
