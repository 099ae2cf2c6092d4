import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import { fileURLToPath } from 'node:url';
import { expect, onTestFinished, test, vi } from 'vitest';
import { WebSocket } from 'ws';
import { encode } from '../src/wire/to-gateway.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('with-gateway');
const PATIENTLY = { timeout: 180_000 };
vi.setConfig({ testTimeout: 600_000 });

type Progress = { commits: number; verdictsByShortcut: number };
type Report = { taken: { number: number; holder: string; time: number }[]; notApplied: string[]; faults: string[] };
type Status = { groups: { group: number; leader: number }[] };

/** Runs support/writer.mjs, which uses the built package, in a process of its own. */
function startWriter(...words: string[]) {
  const program = fileURLToPath(new URL('support/writer.mjs', import.meta.url));
  const child = spawn(process.execPath, [program, ...words], { stdio: ['pipe', 'pipe', 'inherit'] });
  onTestFinished(() => void child.kill());
  const exited = once(child, 'close');
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const answer = async () => JSON.parse((await lines.next()).value);
  return {
    progress(): Promise<Progress> {
      child.stdin.write('\n');
      return answer();
    },
    async finish(): Promise<Report> {
      child.stdin.end();
      const report = await answer();
      expect(await exited, 'it ends by itself once it has closed its connection').toEqual([0, null]);
      return report;
    },
  };
}

/**
 * A key is hot while different processes ask for twenty turns a second, and the writers ask only as fast as this machine commits. So
 * this asks for turns at a fixed pace, and ends each at once.
 */
async function keepHot(): Promise<void> {
  let socket!: WebSocket;
  const hawser = await cluster.connect({ shortcuts: 'never', openSocket: (url) => (socket = new WebSocket(url)) });
  await hawser.open('desk');
  const claims = [{ share: hawser.snapshot().copies.get('desk')!.id, span: 'numbers\x01next', mode: 'write' }] as const;
  const terms = { turn: 1, rank: 0n, leaseMicros: 1000, longMicros: 0, patienceMicros: 1_000_000, label: '', claims };
  const timer = setInterval(() => {
    if (socket.readyState !== WebSocket.OPEN) return;
    const id = hawser.newTransactionId();
    socket.send(Buffer.concat([encode({ kind: 'askTurn', id, ...terms }), encode({ kind: 'endTurn', id })]));
  }, 20);
  onTestFinished(() => clearInterval(timer));
}

test("Node processes take numbers from one object by shortcuts, through its leader's failover, and every answer is true", async () => {
  const auditor = await cluster.connect();
  const [desk] = await auditor.create(['desk', 'left', 'right']);
  const holders = desk!.map<string>('holders', 'integer');
  await auditor.transact((tx) => desk!.map('numbers').withShape({ next: 'number' }).put(tx, 'next', { next: 0 }));
  const { group } = await auditor.locate('desk');
  const groupsOfOthers = [(await auditor.locate('left')).group, (await auditor.locate('right')).group];
  expect(groupsOfOthers, 'the shares that need an excerpt').not.toContain(group);
  await Promise.all([keepHot(), keepHot()]);

  // Any store may lead at any time. Six writers are always a shortcut away from it, and one is on its server.
  const stores = [await cluster.ask('address 1'), await cluster.ask('address 2'), await cluster.ask('address 3')];
  const writers = [
    ...[0, 1, 2, 3, 4, 5].map((i) => startWriter(`far${i}`, cluster.addresses, 'stays')),
    ...stores.map((store, i) => startWriter(`near${i}`, store)),
  ];
  const allCommitAndSixByShortcuts = async () => {
    const before = await Promise.all(writers.map((writer) => writer.progress()));
    const leastGain = async (figure: keyof Progress, some: typeof writers) =>
      Math.min(...(await Promise.all(some.map(async (one, i) => (await one.progress())[figure] - before[i]![figure]))));
    await expect.poll(() => leastGain('commits', writers), PATIENTLY).toBeGreaterThan(25);
    await expect.poll(() => leastGain('verdictsByShortcut', writers.slice(0, 6)), PATIENTLY).toBeGreaterThan(25);
  };

  await allCommitAndSixByShortcuts();
  let leader = 0;
  const findLeader = async () =>
    (await auditor.admin<Status>('status')).groups.find((one) => one.group === group)?.leader ?? 0;
  await expect.poll(async () => (leader = await findLeader())).toBeGreaterThan(0);
  await cluster.ask(`kill ${leader}`);
  await allCommitAndSixByShortcuts();

  const progress = await Promise.all(writers.map((writer) => writer.progress()));
  const reports = await Promise.all(writers.map((writer) => writer.finish()));
  const taken = reports.flatMap((report) => report.taken).sort((a, b) => a.number - b.number);
  const stored = await auditor.transact((tx) => [...holders.scan(tx)]);
  // So no confirmed commit is lost or doubled, and no call that was told otherwise has left a trace.
  expect(stored).toEqual(taken.map(({ number, holder }) => [number, holder]));
  expect(taken.filter(({ number, time }, i) => number !== i || time <= (taken[i - 1]?.time ?? 0))).toEqual([]);
  expect(reports.flatMap((report) => report.faults)).toEqual([]);
  const notApplied = reports.flatMap((report) => report.notApplied).length;
  console.log(`${taken.length} commits, ${notApplied} calls not applied. By process: ${JSON.stringify(progress)}`);
});
