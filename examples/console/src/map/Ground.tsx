import { memo } from 'react';
import { type Area, slotAt } from '../port/model';
import { type Geometry, MAP_WIDTH, PITCH, type Point, QUAY_Y, SLOT } from './geometry';

const count = (length: number) => Array.from({ length }, (_, i) => i);

/** All of the map that never moves. The water and the quay run past its edges, to fill a panel of any shape. */
export const Ground = memo(function Ground({ geometry }: { geometry: Geometry }) {
  return (
    <g>
      <rect className="water" x={-MAP_WIDTH} y={-1000} width={3 * MAP_WIDTH} height={1000 + QUAY_Y} />
      <path className="quay" d={`M${-MAP_WIDTH} ${QUAY_Y + 3}h${3 * MAP_WIDTH}`} />
      {[...geometry.origins].map(([area, origin]) => (
        <AreaGround key={area.share} area={area} origin={origin} />
      ))}
    </g>
  );
});

function AreaGround({ area, origin }: { area: Area; origin: Point }) {
  const { title, kind, rows, bays } = area.layout;
  const [width, height] = [(bays - 1) * PITCH.x + SLOT.width, (rows - 1) * PITCH.y + SLOT.height];
  return (
    <g transform={`translate(${origin.x} ${origin.y})`} data-share={area.share}>
      {kind === 'BERTH' ? (
        <Ship width={width} height={height} />
      ) : (
        <rect className="pad" x={-20} y={-7} width={width + 27} height={height + 14} rx={7} />
      )}
      <text className="title" x={-18} y={kind === 'BERTH' ? -21 : -14}>
        {title} <tspan dx={6}>{area.share}</tspan>
      </text>
      {kind !== 'BERTH' &&
        count(rows).map((row) => (
          <text key={row} className="row" x={-10} y={row * PITCH.y + 13}>
            {slotAt(0, row).at(-1)}
          </text>
        ))}
      {count(bays).flatMap((bay) =>
        count(rows).map((row) => (
          <rect
            key={slotAt(bay, row)}
            className="slot"
            data-slot={slotAt(bay, row)}
            x={bay * PITCH.x}
            y={row * PITCH.y}
            rx={3}
            {...SLOT}
          />
        )),
      )}
    </g>
  );
}

function Ship({ width, height }: { width: number; height: number }) {
  const [top, bottom, middle] = [-11, height + 11, height / 2];
  const bow = `C${width + 28} ${top} ${width + 50} ${middle - 22} ${width + 60} ${middle}C${width + 50} ${middle + 22} ${width + 28} ${bottom} ${width - 6} ${bottom}`;
  return (
    <>
      <path className="hawser" d={`M-20 ${bottom}l-14 21M${width + 16} ${bottom - 4}l26 25`} />
      <path className="hull" d={`M-20 ${top}H${width - 6}${bow}H-20q-12 0-12-12V${top + 12}q0-12 12-12z`} />
      <rect className="bridge" x={-24} y={6} width={15} height={height - 12} rx={3} />
    </>
  );
}
