import type { ConnectionState, Hawser } from '@hawser/client';
import { useSnapshotAge, useUnavailableShares } from '@hawser/client/react';
import { useState } from 'react';
import { Colleagues } from './Colleagues';
import { Finder } from './Finder';
import logo from './logo.svg';
import type { Area } from './port/model';
import type { Port } from './port/port';

const LIVE_MS = 2000;
const STATE_NAMES = { connected: 'Live', degraded: 'Degraded', disconnected: 'Cut off', closed: 'Closed' };
const TROUBLES = {
  connected: '',
  degraded: 'Part of the port has no leader.',
  disconnected: 'Cut off from the cluster.',
  closed: 'The connection has ended, so load the page again.',
};

export function Header({
  port,
  state,
  lookingAt,
}: {
  port: Port;
  state: ConnectionState;
  lookingAt: Area | undefined;
}) {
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
      <Finder port={port} />
      <Connection hawser={port.hawser} state={state} />
      <button onClick={toggle}>{isPlugged ? 'Pull the cable' : 'Plug back in'}</button>
      <Colleagues port={port} lookingAt={lookingAt} />
      <div className="planner">
        <i>{port.planner.charAt(0)}</i> {port.planner}
      </div>
    </header>
  );
}

/** A new session is connected before its first frame has come. */
export function Connection({ hawser, state }: { hawser: Hawser; state: ConnectionState }) {
  const isBehind = useSnapshotAge(hawser) > LIVE_MS && state === 'connected';
  return (
    <div className="connection" role="status">
      <i /> <b>{isBehind ? 'Catching up' : STATE_NAMES[state]}</b> snapshot age <Age hawser={hawser} />
    </div>
  );
}

export function CutOffBanner({
  hawser,
  state,
  isReplaced = false,
}: {
  hawser: Hawser;
  state: ConnectionState;
  isReplaced?: boolean;
}) {
  const unavailable = useUnavailableShares(hawser);
  if (state === 'connected' && unavailable.length === 0) return null;
  const missing = unavailable.length > 0 && `The containers of ${unavailable.join(', ')} are not shown. `;
  const isAnswering = state === 'connected' || state === 'degraded';
  if (missing && isAnswering) {
    return (
      <p className="banner" role="alert">
        Part of the port has no leader. {missing}Moves there are refused, and the rest is live.
      </p>
    );
  }
  return (
    <p className="banner" role="alert">
      {isReplaced ? 'The cluster has new addresses, so load the page again.' : TROUBLES[state]} {missing}
      {missing ? 'The rest is' : 'This is the port'} as it was up to <Age hawser={hawser} /> ago, and moves{' '}
      {isAnswering && 'there '}are refused.
    </p>
  );
}

/** Rounds up, as an age must never be understated. */
function Age({ hawser }: { hawser: Hawser }) {
  const ageMs = useSnapshotAge(hawser);
  return <time>{(Math.ceil(ageMs / 100) / 10).toFixed(1)} s</time>;
}
