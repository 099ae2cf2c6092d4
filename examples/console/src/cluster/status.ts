/** As much of the answer to the admin command `status` as the console shows. */
export interface Status {
  servers: { id: number; address: string; up: boolean; ready: boolean; gateway?: Gateway | null }[];
  groups: { group: number; leader: number }[];
  /** Each key is in Base64. */
  hottest: { share: string; key: string; losses: number; label: string }[];
}

interface Gateway {
  sessions: number;
  totals: { committed: number };
}

/** A gateway counts from its own start, so one that is down or has restarted adds nothing. */
export function commitsBetween(before: Status, after: Status): number {
  let commits = 0;
  for (const { id, gateway } of after.servers) {
    const earlier = before.servers.find((server) => server.id === id)?.gateway;
    if (gateway && earlier) commits += Math.max(0, gateway.totals.committed - earlier.totals.committed);
  }
  return commits;
}
