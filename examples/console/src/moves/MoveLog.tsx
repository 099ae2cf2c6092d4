import { ForAWhile } from '../ForAWhile';
import { nameOf } from '../port/model';
import type { Move } from './useMoves';

const STATUS_NAMES = {
  pending: 'Pending',
  confirmed: 'Confirmed',
  rolledBack: 'Rolled back',
  refused: 'Refused',
  unknown: 'Unknown',
};

/** Shows the moves that have just failed over the map, as the log may be out of view. Screen readers have them from the log. */
export function Failures({ moves }: { moves: readonly Move[] }) {
  return (
    <div className="failures" aria-hidden>
      {moves
        .filter(({ status }) => status !== 'pending' && status !== 'confirmed')
        .map(({ serial, box, status, detail }) => (
          <ForAWhile key={serial}>
            <p>
              <b>
                {box.number}: {STATUS_NAMES[status]}.
              </b>{' '}
              {detail}
            </p>
          </ForAWhile>
        ))}
    </div>
  );
}

export function MoveLog({ moves }: { moves: readonly Move[] }) {
  return (
    <section className="panel moves">
      <h2>Your moves</h2>
      {moves.length === 0 && (
        <p className="hint">
          Drag a container to an empty slot. Open this page a second time, and race yourself for one.
        </p>
      )}
      <ol aria-live="polite">
        {moves.map(({ serial, box, from, to, status, detail }) => (
          <li key={serial} data-status={status}>
            <b>{box.number}</b>
            <span className="badge">{STATUS_NAMES[status]}</span>
            <p>
              {nameOf(from)} → {nameOf(to)}
            </p>
            <p className="detail">{detail}</p>
          </li>
        ))}
      </ol>
    </section>
  );
}
