import '@fontsource-variable/inter';
import { StrictMode } from 'react';
import { createRoot } from 'react-dom/client';
import { App } from './App';
import { openPort, type Port } from './port/port';
import './styles/base.css';
import './styles/map.css';
import './styles/panels.css';

const RETRY_MS = 2000;

const root = createRoot(document.getElementById('root')!);
const planner = new URLSearchParams(location.search).get('planner') ?? `Planner ${10 + Math.floor(Math.random() * 90)}`;

function show(port: Port) {
  root.render(
    <StrictMode>
      <App port={port} />
    </StrictMode>,
  );
}

function open() {
  openPort(planner).then(show, (failure: Error) => {
    root.render(<p className="splash">The port could not be opened, and this page keeps trying. {failure.message}</p>);
    setTimeout(open, RETRY_MS);
  });
}

root.render(<p className="splash">Opening the port…</p>);
open();
