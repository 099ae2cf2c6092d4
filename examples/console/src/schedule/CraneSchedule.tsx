import type { Hawser } from '@hawser/client';
import { useLiveQuery } from '@hawser/client/react';
import { useState } from 'react';
import { type Area, LINE_COLOURS } from '../port/model';

export function CraneSchedule({ hawser, berth, crane }: { hawser: Hawser; berth: Area; crane: number }) {
  const jobs = useLiveQuery(hawser, (now) => [...berth.schedule.entries(now)], [berth]);
  const lifts = useLiveQuery(hawser, (now) => berth.lifts.get(now), [berth]);
  const [failure, setFailure] = useState<string>();

  const doNext = async (number: string) => {
    const { status } = await hawser.tryTransact(
      (tx) => berth.schedule.moveBefore(tx, number, berth.schedule.ids(tx)[0] ?? number),
      { label: 'planner' },
    );
    setFailure(status === 'committed' ? undefined : `Last change: ${status}`);
  };

  return (
    <div className="crane">
      <h3>
        Crane {crane} <span>{berth.layout.title}</span> <small>{failure ?? `${lifts ?? '?'} lifts`}</small>
      </h3>
      {!jobs && <p className="hint">This schedule cannot be read for now.</p>}
      <ol>
        {jobs?.map(([number, { line, direction }], i) => (
          <li key={number}>
            <i className="swatch" style={{ background: LINE_COLOURS[line] }} />
            <b>{number}</b>
            <span>{direction === 'LOAD' ? '↑ Load' : '↓ Discharge'}</span>
            {i === 0 ? <em>Next</em> : <button onClick={() => doNext(number)}>Do next</button>}
          </li>
        ))}
      </ol>
    </div>
  );
}
