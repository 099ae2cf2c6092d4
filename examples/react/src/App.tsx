import { KeyOccupiedError, type Hawser, type Share, type Transaction } from '@hawser/client';
import {
  HawserProvider,
  useConnectionState,
  useHawser,
  useLiveQuery,
  useShare,
  useSnapshotAge,
} from '@hawser/client/react';
import { type SyntheticEvent, useMemo, useState } from 'react';
import { ErrorBoundary } from './ErrorBoundary';
import { Failure } from './Failure';
import { useNotices } from './useNotices';

export function App({ addresses }: { addresses: string }) {
  return (
    <HawserProvider
      addresses={addresses}
      fallback={<p>Connecting…</p>}
      renderError={(error, retry) => <Failure what="The cluster cannot be reached." error={error} retry={retry} />}
    >
      <ErrorBoundary>
        <Gate name="gate/north" />
      </ErrorBoundary>
    </HawserProvider>
  );
}

function Gate({ name }: { name: string }) {
  const share = useShare(name, { create: true });
  return share ? <Trucks share={share} /> : <p>Opening {name}…</p>;
}

function Trucks({ share }: { share: Share }) {
  const hawser = useHawser();
  const trucks = useMemo(() => share.list('trucks').withShape({ plate: 'string' }), [share]);
  const waiting = useLiveQuery(hawser, (now) => [...trucks.entries(now)], [trucks]);
  const state = useConnectionState(hawser);
  const [typed, setTyped] = useState('');
  const { notices, report, dismiss } = useNotices();
  const run = (what: string, body: (tx: Transaction) => void) => report(what, (say) => save(hawser, body, say));

  function arrive(event: SyntheticEvent) {
    event.preventDefault();
    const plate = typed.trim();
    setTyped('');
    void run(`Arrival of ${plate}`, (tx) => trucks.append(tx, plate, { plate }));
  }

  // By the second click of a double click, the next truck may be under the pointer.
  const letIn = (id: string, clicks: number) => clicks < 2 && run(`Entry of ${id}`, (tx) => trucks.remove(tx, id));

  return (
    <main>
      <h1>Trucks at the gate ({state})</h1>
      {state !== 'connected' && <Age hawser={hawser} />}
      <form onSubmit={arrive}>
        <label>
          Plate <input value={typed} onChange={(event) => setTyped(event.target.value)} />
        </label>{' '}
        <button disabled={!typed.trim()}>Arrive</button>
      </form>
      <ul>
        {waiting?.map(([id, truck]) => (
          <li key={id}>
            {truck.plate} <button onClick={({ detail }) => letIn(id, detail)}>Let in</button>
          </li>
        ))}
      </ul>
      {!waiting && <p>The list cannot be read for now.</p>}
      <div role="alert">
        {notices.map(({ call, what, text, hasEnded }) => (
          <p key={call}>
            {what}: {text}
            {hasEnded && <button className="dismiss" aria-label="Dismiss" onClick={() => dismiss(call)} />}
          </p>
        ))}
      </div>
    </main>
  );
}

function Age({ hawser }: { hawser: Hawser }) {
  return <p>This is the list as it was {Math.ceil(useSnapshotAge(hawser) / 1000)} s ago.</p>;
}

/** Returns nothing if the transaction has committed, and otherwise what to tell the user. */
async function save(hawser: Hawser, body: (tx: Transaction) => void, say: (progress: string) => void) {
  try {
    const outcome = await hawser.tryTransact(body);
    if (outcome.status === 'committed') return undefined;
    if (outcome.status !== 'unknown') return `not saved (${outcome.reason}).`;

    say('no answer yet. Finding out what happened…');
    let { status } = await hawser.resolve(outcome.id);
    while (status === 'unknown' && hawser.state !== 'closed') ({ status } = await hawser.resolve(outcome.id));
    if (status === 'committed') return undefined;
    return status === 'nothingWritten' ? 'not saved.' : 'only the list can tell what happened.';
  } catch (error) {
    return error instanceof KeyOccupiedError ? 'this truck is waiting already.' : String(error);
  }
}
