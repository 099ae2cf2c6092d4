import { type ReactNode, useEffect, useState } from 'react';

const SHOWN_MS = 12_000;

/** Shows some news from when it mounts, for long enough to be read. */
export function ForAWhile({ children }: { children: ReactNode }) {
  const [isOver, setOver] = useState(false);
  useEffect(() => {
    const timer = setTimeout(() => setOver(true), SHOWN_MS);
    return () => clearTimeout(timer);
  }, []);
  return isOver ? null : children;
}
