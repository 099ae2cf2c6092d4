import { useCallback, useEffect, useRef, useState } from 'react';
import type { Port } from '../port/port';
import { move, type Order, type Progress } from './move';

const KEPT_MOVES = 30;

export interface Move extends Order, Progress {
  readonly serial: number;
}

/** Returns this planner's moves, the newest first, and a function that starts one. */
export function useMoves(port: Port): [Move[], (order: Order) => void] {
  const [moves, setMoves] = useState<Move[]>([]);
  const lastSerial = useRef(0);
  const start = useCallback(
    (order: Order) => {
      const serial = ++lastSerial.current;
      void move(port, order, (progress) =>
        setMoves((earlier) =>
          [{ ...order, ...progress, serial }, ...earlier.filter((other) => other.serial !== serial)]
            .sort((a, b) => b.serial - a.serial)
            .filter(({ status }, i) => i < KEPT_MOVES || status === 'pending'),
        ),
      );
    },
    [port],
  );

  // Nobody would ever tell the planner what became of a move whose page has gone.
  const hasPending = moves.some(({ status }) => status === 'pending');
  useEffect(() => {
    if (!hasPending) return;
    const warn = (event: Event) => event.preventDefault();
    addEventListener('beforeunload', warn);
    return () => removeEventListener('beforeunload', warn);
  }, [hasPending]);
  return [moves, start];
}
