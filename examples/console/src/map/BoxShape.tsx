import { memo } from 'react';
import { LINE_COLOURS } from '../port/model';
import { SLOT } from './geometry';

/** SVG has no z-index, so the map draws the element with this id a second time, above the rest. */
export const DRAGGED_ID = 'dragged-box';

interface Props {
  number: string;
  line: string;
  isRefrigerated: boolean;
  /** Its slot, which is not where it is drawn while it is dragged. */
  place: string;
  x: number;
  y: number;
  state: 'resting' | 'dragged' | 'pending';
}

/** One container. It keeps its element wherever it goes, so a change of place is a glide. */
export const BoxShape = memo(function BoxShape({ number, line, isRefrigerated, place, x, y, state }: Props) {
  return (
    <g
      id={state === 'dragged' ? DRAGGED_ID : undefined}
      className={`box ${state}`}
      data-number={number}
      data-place={place}
      style={{ transform: `translate(${x}px, ${y}px)` }}
    >
      <rect rx={3} fill={LINE_COLOURS[line] ?? 'gray'} {...SLOT} />
      {isRefrigerated && <rect className="cooler" x={2} y={3} width={3} height={SLOT.height - 6} rx={1.5} />}
      <text x={SLOT.width / 2 + 1} y={13}>
        {number.slice(-3)}
      </text>
    </g>
  );
});
