import { useLiveQuery, usePresence } from '@hawser/client/react';
import { useState } from 'react';
import type { Area } from './port/model';
import type { Port } from './port/port';

/** Shows the other planners, and tells them where this one looks. Each entry is under a lease, so it goes with its page. */
export function Colleagues({
  port: { hawser, viewers, planner },
  lookingAt,
}: {
  port: Port;
  lookingAt: Area | undefined;
}) {
  const [page] = useState(() => `${planner} ${Math.random().toString(36).slice(2)}`);
  usePresence(hawser, viewers, page, { planner, lookingAt: lookingAt?.layout.title ?? 'the port' });
  const all = useLiveQuery(hawser, (now) => [...viewers.scan(now)], [viewers]) ?? [];
  return (
    <div className="colleagues">
      {all
        .filter(([key]) => key !== page)
        .map(([key, other]) => (
          <div key={key} className="planner colleague">
            <i>{other.planner.charAt(0)}</i> {other.planner} at {other.lookingAt}
          </div>
        ))}
    </div>
  );
}
