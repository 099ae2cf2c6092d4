import type { ConnectionState, Hawser } from '@hawser/client';
import { useSnapshotAge, useUnavailableShares } from '@hawser/client/react';
import { useState } from 'react';
import logo from './logo.svg';
import type { Port } from './port/port';

const STATE_NAMES = { connected: 'Live', degraded: 'Degraded', disconnected: 'Cut off', closed: 'Closed' };

export function Header({ port, state }: { port: Port; state: ConnectionState }) {
  const [isPlugged, setPlugged] = useState(true);
  const toggle = () => {
    port.cable.setPlugged(!isPlugged);
    setPlugged(!isPlugged);
  };
  return (
    <header>
      <img src={logo} alt="" width={30} height={30} />
      <h1>
        Hawser <span>Planner console</span>
      </h1>
      <div className="connection" role="status">
        <i /> <b>{STATE_NAMES[state]}</b> snapshot age <Age hawser={port.hawser} />
      </div>
      <button onClick={toggle}>{isPlugged ? 'Pull the cable' : 'Plug back in'}</button>
      <div className="planner">
        <i>{port.planner.charAt(0)}</i> {port.planner}
      </div>
    </header>
  );
}

export function CutOffBanner({ hawser, state }: { hawser: Hawser; state: ConnectionState }) {
  const unavailable = useUnavailableShares(hawser);
  if (state !== 'disconnected' && unavailable.length > 0) {
    return (
      <p className="banner" role="alert">
        Part of the port has no leader. The containers of {unavailable.join(', ')} are not shown, and moves there are
        refused. The rest is live.
      </p>
    );
  }
  if (state === 'connected') return null;
  return (
    <p className="banner" role="alert">
      {state === 'degraded' ? 'Part of the port has no leader.' : 'Cut off from the cluster.'} This is the port as it
      was up to <Age hawser={hawser} /> ago, and moves {state === 'degraded' && 'there '}are refused.
    </p>
  );
}

/** Rounds up, as an age must never be understated. */
function Age({ hawser }: { hawser: Hawser }) {
  const ageMs = useSnapshotAge(hawser);
  return <time>{(Math.ceil(ageMs / 100) / 10).toFixed(1)} s</time>;
}
