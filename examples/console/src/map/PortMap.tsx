import { useLiveQuery, useUnavailableShares } from '@hawser/client/react';
import { type PointerEvent, useEffect, useMemo, useState } from 'react';
import type { Order } from '../moves/move';
import { type Area, isSamePlace, LINE_COLOURS, nameOf, type Place } from '../port/model';
import type { Port } from '../port/port';
import { BoxShape, DRAGGED_ID } from './BoxShape';
import { Geometry, MAP_WIDTH, type Point, SLOT } from './geometry';
import { Ground } from './Ground';
import { type Standing, survey } from './survey';

function pointOf(event: PointerEvent<SVGSVGElement>): Point {
  return new DOMPoint(event.clientX, event.clientY).matrixTransform(event.currentTarget.getScreenCTM()!.inverse());
}

export function PortMap({
  port,
  pending,
  onLook,
  onMove,
}: {
  port: Port;
  /** The moves whose outcomes are not known yet. */
  pending: readonly Order[];
  onLook: (area: Area) => void;
  onMove: (order: Order) => void;
}) {
  const { hawser, areas } = port;
  const geometry = useMemo(() => new Geometry(areas), [areas]);
  const unavailable = useUnavailableShares(hawser);
  const { standings: surveyed = [], inDoubt = [] } = useLiveQuery(hawser, (now) => survey(now, areas), [areas]) ?? {};
  // The client takes a move off the view at its deadline, when it may still have committed.
  const standings = surveyed.map((standing) =>
    pending.some(({ box }) => box.number === standing.box.number) ? { ...standing, isPending: true } : standing,
  );
  const [pointer, setPointer] = useState<Point>();
  const [held, setHeld] = useState<Standing>();

  const standingAt = (place?: Place) => place && standings.find((standing) => isSamePlace(standing.place, place));
  const pointedAt = pointer && geometry.placeAt(pointer);
  useEffect(() => pointedAt && onLook(pointedAt.area), [pointedAt?.area]);

  useEffect(() => {
    const cancel = ({ key }: KeyboardEvent) => key === 'Escape' && setHeld(undefined);
    addEventListener('keydown', cancel);
    return () => removeEventListener('keydown', cancel);
  }, []);

  const pickUp = (event: PointerEvent<SVGSVGElement>) => {
    const standing = standingAt(geometry.placeAt(pointOf(event)));
    if (event.button !== 0 || !standing || standing.isPending) return;
    event.currentTarget.setPointerCapture(event.pointerId);
    setPointer(pointOf(event));
    setHeld(standing);
  };

  const drop = (event: PointerEvent<SVGSVGElement>) => {
    const to = geometry.placeAt(pointOf(event));
    if (held && to && !isSamePlace(to, held.place)) onMove({ box: held.box, from: held.place, to });
    setHeld(undefined);
  };

  const shapeOf = ({ box, place }: Standing, corner: Point, state: 'resting' | 'dragged' | 'pending') => (
    <BoxShape
      key={box.number}
      number={box.number}
      line={box.line}
      isRefrigerated={box.celsius !== undefined}
      place={`${place.area.share} ${place.slot}`}
      state={state}
      {...corner}
    />
  );

  const shapes = standings.map((standing) => {
    const { number } = standing.box;
    if (pointer && number === held?.box.number) {
      return shapeOf(standing, { x: pointer.x - SLOT.width / 2, y: pointer.y - SLOT.height / 2 }, 'dragged');
    }
    return shapeOf(standing, geometry.cornerOf(standing.place), standing.isPending ? 'pending' : 'resting');
  });

  return (
    <>
      <svg
        className="map"
        role="img"
        aria-label="Map of the port"
        viewBox={`0 0 ${MAP_WIDTH} ${geometry.height}`}
        onPointerDown={pickUp}
        onPointerMove={(event) => setPointer(pointOf(event))}
        onPointerUp={drop}
        onPointerCancel={() => setHeld(undefined)}
        onPointerLeave={() => setPointer(undefined)}
      >
        <Ground geometry={geometry} />
        {inDoubt.map((place) => (
          <rect key={nameOf(place)} className="doubt" rx={3} {...geometry.cornerOf(place)} {...SLOT} />
        ))}
        {pending.map(({ to }, i) => (
          <rect key={i} className="destination" rx={3} {...geometry.cornerOf(to)} {...SLOT} />
        ))}
        {held && <rect className="origin" rx={3} {...geometry.cornerOf(held.place)} {...SLOT} />}
        {shapes}
        {held && <use href={`#${DRAGGED_ID}`} />}
        {held && pointedAt && (
          <rect
            className={standingAt(pointedAt) ? 'target taken' : 'target'}
            rx={3}
            {...geometry.cornerOf(pointedAt)}
            {...SLOT}
          />
        )}
      </svg>
      <Caption
        standing={held ?? standingAt(pointedAt)}
        boxes={standings.length}
        shares={areas.length - unavailable.length}
        doubts={inDoubt.length}
      />
    </>
  );
}

interface CaptionProps {
  standing: Standing | undefined;
  boxes: number;
  shares: number;
  doubts: number;
}

function Caption({ standing, boxes, shares, doubts }: CaptionProps) {
  return (
    <footer className="caption">
      {standing ? (
        <Details {...standing} />
      ) : (
        <p>
          <b>{boxes} containers</b> in {shares} shares
        </p>
      )}
      {doubts > 0 && (
        <span>
          <i className="swatch doubt" /> {doubts} in doubt
        </span>
      )}
      {Object.entries(LINE_COLOURS).map(([line, background]) => (
        <span key={line}>
          <i className="swatch" style={{ background }} /> {line}
        </span>
      ))}
      <span>
        <i className="swatch cooled" /> Refrigerated
      </span>
    </footer>
  );
}

function Details({ box, place, isPending }: Standing) {
  const facts = [nameOf(place), `${(box.weightKg / 1000).toFixed(1)} t`, `placed by ${box.movedBy}`];
  if (typeof box.celsius === 'number') facts.push(`${box.celsius.toFixed(1)} °C`);
  if (isPending) facts.unshift('cannot be moved again until its move is confirmed');
  return (
    <p>
      <b>{box.number}</b> {facts.join(' · ')}
    </p>
  );
}
