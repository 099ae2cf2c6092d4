import type { Hawser } from '@hawser/client';
import { HawserProvider, useHawser, useLiveQuery, useShare } from '@hawser/client/react';
import { Activity, StrictMode, useState } from 'react';
import { createRoot } from 'react-dom/client';

// Runs in the page, where a test can mount, change and unmount a provider, which the example itself never does.
const root = createRoot(document.body.appendChild(document.createElement('output')));
let connection: Hawser | undefined;

export const openShares = () => connection?.snapshot().shares;

export function render(addresses: string | undefined, shares: string[] = []): void {
  const offerRetry = (_: Error, retry: () => void) => <button onClick={retry}>Retry</button>;
  root.render(
    <StrictMode>
      {addresses && (
        <HawserProvider addresses={[addresses]} token={() => ''} deadlineMs={5000} renderError={offerRetry}>
          {shares.map((name, place) => (
            <Count key={place} name={name} />
          ))}
        </HawserProvider>
      )}
    </StrictMode>,
  );
}

/** Shows or hides a provider, below which a draft is kept while a share is open. */
export function renderActivity(addresses: string, mode: 'visible' | 'hidden'): void {
  root.render(
    <StrictMode>
      <Activity mode={mode}>
        <HawserProvider addresses={addresses}>
          <DraftOnceOpen />
        </HawserProvider>
      </Activity>
    </StrictMode>,
  );
}

function DraftOnceOpen() {
  return useShare('a', { create: true }) && <Draft />;
}

function Draft() {
  const [text, setText] = useState('');
  return <input aria-label="Draft" value={text} onChange={({ target }) => setText(target.value)} />;
}

/** Lists the slots of each share in a component of its own. */
export function renderSlots(addresses: string, shares: string[]): void {
  root.render(
    <HawserProvider addresses={addresses}>
      {shares.map((name) => (
        <Slots key={name} name={name} />
      ))}
    </HawserProvider>,
  );
}

/** Lists some ranges of one share's slots, each in a component of its own. */
export function renderRanges(addresses: string, name: string, bounds: [string, string][]): void {
  root.render(
    <StrictMode>
      <HawserProvider addresses={addresses}>
        {bounds.map(([from, to], place) => (
          <SomeSlots key={place} name={name} from={from} to={to} />
        ))}
      </HawserProvider>
    </StrictMode>,
  );
}

/** The letters whose calls have committed, and how many calls are under way. */
const typing = { saved: [] as string[], pending: 0 };
export const typed = () => typing;

/** Shows a field that saves each keystroke. */
export function renderField(addresses: string, name: string, way: 'put' | 'update'): void {
  root.render(
    <HawserProvider addresses={addresses} deadlineMs={60_000} shortcuts="toGivenGateways">
      <Field name={name} way={way} />
    </HawserProvider>,
  );
}

function Field({ name, way }: { name: string; way: 'put' | 'update' }) {
  const hawser = useHawser();
  const share = useShare(name);
  const notes = share?.map<{ text: string }>('notes').withShape({ text: 'string' });
  const shown = useLiveQuery(hawser, (now) => notes?.get(now, 'n')?.text, [share]);
  async function save(text: string) {
    typing.pending++;
    const { status } = await hawser.tryTransact(
      (tx) => void (way === 'put' ? notes!.put(tx, 'n', { text }) : notes!.update(tx, 'n', { set: { text } })),
      { optimistic: true },
    );
    if (status === 'committed') typing.saved.push(text.at(-1)!);
    typing.pending--;
  }
  return (
    shown !== undefined && <input aria-label="Note" value={shown} onChange={({ target }) => void save(target.value)} />
  );
}

function SomeSlots({ name, from, to }: { name: string; from: string; to: string }) {
  const share = useShare(name, { ranges: [{ collection: 'slots', from, to }] });
  const slots = useLiveQuery(useHawser(), (now) => share?.map<string>('slots').scan(now, { from, to }), [share]);
  return slots && `${[...slots.keys()]};`;
}

function Slots({ name }: { name: string }) {
  const hawser = useHawser();
  const share = useShare(name);
  const boxes = useLiveQuery(hawser, (now) => share?.map<string>('slots').values(now), [share]);
  return share && `${name}=${boxes ?? '?'};`;
}

function Count({ name }: { name: string }) {
  connection = useHawser();
  const share = useShare(name, { create: true });
  const count = useLiveQuery(connection, (now) => share?.counter('count').get(now), [share]);
  return share && `${share.name}=${count};`;
}
