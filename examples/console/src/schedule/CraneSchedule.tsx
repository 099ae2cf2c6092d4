import type { Hawser } from '@hawser/client';
import { useLiveQuery } from '@hawser/client/react';
import { useState } from 'react';
import { ForAWhile } from '../ForAWhile';
import { settle } from '../moves/move';
import { type Area, LINE_COLOURS } from '../port/model';

export function CraneSchedule({ hawser, berth, crane }: { hawser: Hawser; berth: Area; crane: number }) {
  const jobs = useLiveQuery(hawser, (now) => [...berth.schedule.entries(now)], [berth]);
  const lifts = useLiveQuery(hawser, (now) => berth.lifts.get(now), [berth]);
  const [notices, setNotices] = useState<Record<string, string | undefined>>({});

  const doNext = async (number: string) => {
    const say = (text?: string) => setNotices((all) => ({ ...all, [number]: text }));
    say('is being moved up…');
    const outcome = await hawser
      .tryTransact((tx) => berth.schedule.moveBefore(tx, number, berth.schedule.ids(tx)[0] ?? number), {
        label: 'planner',
      })
      .catch(() => ({ status: 'refused' }) as const);
    if (outcome.status === 'unknown') say('has no answer yet. Finding out what happened…');
    const { status } = outcome.status === 'unknown' ? await settle(hawser, outcome.id) : outcome;
    if (status === 'committed') say(undefined);
    else say(status === 'unknown' || status === 'expired' ? 'may have been moved up.' : 'was not moved up.');
  };

  return (
    <div className="crane">
      <h3>
        Crane {crane} <span>{berth.layout.title}</span> <small>{lifts ?? '?'} lifts</small>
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
      <div aria-live="polite">
        {Object.entries(notices)
          .reverse()
          .map(([number, text]) => {
            const notice = text && (
              <p key={number} className="hint notice">
                {number} {text}
              </p>
            );
            const isUnderWay = text?.endsWith('…');
            return !text || isUnderWay ? notice : <ForAWhile key={number}>{notice}</ForAWhile>;
          })}
      </div>
    </div>
  );
}
