import { describeKey } from '@hawser/client';
import { useConnectionState } from '@hawser/client/react';
import type { Port } from '../port/port';
import type { Status } from './status';
import { Trend } from './Trend';
import { useCluster } from './useCluster';

const SHOWN_HOT_OBJECTS = 3;

export function ClusterPanel({ port }: { port: Port }) {
  const { status, commitsPerSecond, latenciesMs } = useCluster(port);
  const isCutOff = ['disconnected', 'closed'].includes(useConnectionState(port.hawser));
  return (
    <div className="panel cluster">
      <section className="servers">
        <h2>Servers and the groups they lead</h2>
        {status && !isCutOff ? <Servers {...status} /> : <p className="hint">The cluster does not tell its status.</p>}
      </section>
      <Trend title="Commits" unit="a second, by everyone" samples={commitsPerSecond} />
      <Trend title="Commit latency" unit="ms, from this page" samples={latenciesMs} />
      <section className="hot">
        <h2>Hot objects</h2>
        {status && <HotObjects {...status} />}
      </section>
    </div>
  );
}

function Servers({ servers, groups }: Status) {
  return (
    <ul>
      {servers.map(({ id, address, up, ready }) => (
        <li key={id} data-health={ready ? 'ready' : up ? 'starting' : 'down'}>
          <i /> <b>Server {id}</b> <span>{ready ? address : up ? 'catching up' : 'down'}</span>
          {groups
            .filter(({ leader }) => leader === id)
            .map(({ group }) => (
              <em key={group} title={group === 0 ? 'The directory' : `Group ${group}`}>
                {group === 0 ? 'dir' : group}
              </em>
            ))}
        </li>
      ))}
    </ul>
  );
}

function HotObjects({ hottest }: Status) {
  if (hottest.length === 0) return <p className="hint">No transactions have conflicted lately.</p>;
  return (
    <ul>
      {hottest.slice(0, SHOWN_HOT_OBJECTS).map(({ share, key, losses }) => (
        <li key={share + key}>
          <b>{describeKey(atob(key))}</b> <span>{share}</span>{' '}
          <em title="Each time, a transaction found that another had changed this object first, and had to start again.">
            {losses} {losses === 1 ? 'conflict' : 'conflicts'}
          </em>
        </li>
      ))}
    </ul>
  );
}
