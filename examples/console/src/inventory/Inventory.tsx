import { table } from '@hawser/client';
import { useLiveQuery, useUnavailableShares } from '@hawser/client/react';
import { useMemo, useState } from 'react';
import { type Box, LINE_COLOURS } from '../port/model';
import type { Port } from '../port/port';

const PAGE_ROWS = 15;
const COLUMNS = {
  Container: (box: Box) => box.number,
  Line: (box: Box) => [box.line, box.number],
  Weight: (box: Box) => [box.weightKg, box.number],
};
type Column = keyof typeof COLUMNS;

const tons = (kg: number) => `${(kg / 1000).toFixed(1)} t`;

/** A button that opens the table of all containers. The table costs nothing while it is closed. */
export function Inventory({ port }: { port: Port }) {
  const [isOpen, setOpen] = useState(false);
  return (
    <>
      <button className="opens-inventory" onClick={() => setOpen(true)}>
        All containers
      </button>
      {isOpen && (
        <dialog className="panel inventory" aria-label="All containers" ref={show} onClose={() => setOpen(false)}>
          <Containers port={port} />
        </dialog>
      )}
    </>
  );
}

function show(dialog: HTMLDialogElement | null): void {
  if (dialog && !dialog.open) dialog.showModal();
}

function Containers({ port: { hawser, areas } }: { port: Port }) {
  const [{ line, column, backwards, from }, setView] = useState({
    line: '',
    column: 'Weight' as Column,
    backwards: true,
    from: 0,
  });
  const unavailable = useUnavailableShares(hawser);
  const boxes = useMemo(
    () =>
      table(
        areas.filter(({ share }) => !unavailable.includes(share)).map(({ slots }) => slots),
        { where: (box) => !line || box.line === line, orderBy: COLUMNS[column], sums: { kg: (box) => box.weightKg } },
      ),
    [areas, unavailable, line, column],
  );
  const size = useLiveQuery(hawser, (now) => boxes.size(now), [boxes]);
  const kg = useLiveQuery(hawser, (now) => boxes.sum(now, 'kg'), [boxes]);
  const lastFrom = Math.max(0, Math.ceil((size ?? 0) / PAGE_ROWS) - 1) * PAGE_ROWS;
  const first = Math.min(from, lastFrom);
  const rows = useLiveQuery(hawser, (now) => boxes.page(now, first, PAGE_ROWS, { backwards }), [
    boxes,
    first,
    backwards,
  ]);
  const change = (parts: { line?: string; column?: Column; backwards?: boolean; from?: number }) =>
    setView({ line, column, backwards, from: 0, ...parts });
  const titleOf = (share: string) => areas.find((area) => area.share === share)!.layout.title;

  return (
    <>
      <form method="dialog">
        <h2>All containers</h2>
        <select aria-label="Shipping line" value={line} onChange={({ target }) => change({ line: target.value })}>
          <option value="">All lines</option>
          {Object.keys(LINE_COLOURS).map((name) => (
            <option key={name}>{name}</option>
          ))}
        </select>
        <button>Close</button>
      </form>
      <div className="rows">
        <table>
          <thead>
            <tr>
              {(Object.keys(COLUMNS) as Column[]).map((name) => (
                <th key={name} aria-sort={name !== column ? undefined : backwards ? 'descending' : 'ascending'}>
                  <button onClick={() => change({ column: name, backwards: name === column && !backwards })}>
                    {name}
                  </button>
                </th>
              ))}
              <th>Place</th>
            </tr>
          </thead>
          <tbody>
            {rows?.map(({ map, key, value }) => (
              <tr key={`${map.share} ${key}`}>
                <td>{value.number}</td>
                <td>
                  <i className="swatch" style={{ background: LINE_COLOURS[value.line] }} /> {value.line}
                </td>
                <td>{tons(value.weightKg)}</td>
                <td>
                  {titleOf(map.share)} {key}
                </td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
      <footer>
        <span>
          {rows ? `${size} containers, ${tons(kg!)}` : 'A move is in doubt, so the table cannot be read for now.'}
          {unavailable.length > 0 && `, without ${unavailable.map(titleOf).join(', ')}`}
        </span>
        <button disabled={first === 0} onClick={() => change({ from: first - PAGE_ROWS })}>
          Previous
        </button>
        {first / PAGE_ROWS + 1} of {lastFrom / PAGE_ROWS + 1}
        <button disabled={first === lastFrom} onClick={() => change({ from: first + PAGE_ROWS })}>
          Next
        </button>
      </footer>
    </>
  );
}
