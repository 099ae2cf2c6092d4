import { useConnectionState } from '@hawser/client/react';
import { useState } from 'react';
import { ClusterPanel } from './cluster/ClusterPanel';
import { CutOffBanner, Header } from './Header';
import { Inventory } from './inventory/Inventory';
import { PortMap } from './map/PortMap';
import { Failures, MoveLog } from './moves/MoveLog';
import { useMoves } from './moves/useMoves';
import type { Area } from './port/model';
import type { Port } from './port/port';
import { useIsReplaced } from './port/useIsReplaced';
import { CraneSchedule } from './schedule/CraneSchedule';

export function App({ port }: { port: Port }) {
  const state = useConnectionState(port.hawser);
  const isReplaced = useIsReplaced(port, state === 'disconnected');
  const [moves, startMove] = useMoves(port);
  const [lookingAt, setLookingAt] = useState<Area>();
  const berths = port.areas.filter((area) => area.layout.kind === 'BERTH');
  return (
    <div className="app" data-state={state}>
      <Header port={port} state={state} lookingAt={lookingAt} />
      <main className="panel map-panel">
        <CutOffBanner hawser={port.hawser} state={state} isReplaced={isReplaced} />
        <PortMap
          port={port}
          pending={moves.filter(({ status }) => status === 'pending')}
          onLook={setLookingAt}
          onMove={startMove}
        />
        <Failures moves={moves} />
      </main>
      <aside>
        <section className="panel">
          <Inventory port={port} />
          <h2>Crane schedule</h2>
          {berths.map((berth, i) => (
            <CraneSchedule key={berth.share} hawser={port.hawser} berth={berth} crane={i + 1} />
          ))}
        </section>
        <MoveLog moves={moves} />
      </aside>
      <ClusterPanel port={port} />
    </div>
  );
}
