import type { Share, Transaction } from '@hawser/client';
import { HawserProvider, useConnectionState, useHawser, useLiveQuery, useShare } from '@hawser/client/react';
import { useMemo, useState } from 'react';

export function App({ addresses }: { addresses: string }) {
  return (
    <HawserProvider
      addresses={addresses}
      fallback={<p>Connecting…</p>}
      renderError={(error, retry) => <button onClick={retry}>{error.message} Try again</button>}
    >
      <Gate name="gate/north" />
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
  const [plate, setPlate] = useState('');
  const [problem, setProblem] = useState('');

  async function attempt(body: (tx: Transaction) => void): Promise<string> {
    const outcome = await hawser.tryTransact(body);
    if (outcome.status === 'committed') return '';
    if (outcome.status !== 'unknown') return `Nothing was saved (${outcome.reason}).`;

    setProblem('The answer was lost. Finding out what happened…');
    let { status } = await hawser.resolve(outcome.id);
    while (status === 'unknown' && hawser.state !== 'closed') ({ status } = await hawser.resolve(outcome.id));
    if (status === 'committed') return '';
    return status === 'nothingWritten' ? 'Nothing was saved.' : 'Only the list can tell what happened.';
  }
  const run = (body: (tx: Transaction) => void) =>
    attempt(body).then(setProblem, (error: Error) => setProblem(error.message));
  // By the second click of a double click, the next truck may be under the pointer.
  const letIn = (id: string, clicks: number) => clicks < 2 && run((tx) => trucks.remove(tx, id));

  return (
    <main>
      <h1>Trucks at the gate ({state})</h1>
      <input aria-label="Plate" value={plate} onChange={(event) => setPlate(event.target.value)} />
      <button disabled={!plate} onClick={() => run((tx) => trucks.append(tx, plate, { plate }))}>
        Arrive
      </button>
      <p role="alert">{problem}</p>
      <ul>
        {waiting?.map(([id, truck]) => (
          <li key={id}>
            {truck.plate} <button onClick={({ detail }) => letIn(id, detail)}>Let in</button>
          </li>
        ))}
      </ul>
    </main>
  );
}
