import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import { fileURLToPath } from 'node:url';
import { expect, onTestFinished, test } from 'vitest';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('replicated');

type Progress = { commits: number; verdictsByShortcut: number };
type Report = { taken: { number: number; holder: string; time: number }[]; notApplied: string[]; faults: string[] };
type Status = { settled: boolean; groups: { group: number; leader: number }[] };

/** Runs support/writer.mjs, which uses the built package, in a process of its own. */
function startWriter(name: string, addresses: string[]) {
  const program = fileURLToPath(new URL('support/writer.mjs', import.meta.url));
  const child = spawn(process.execPath, [program, name, ...addresses], { stdio: ['pipe', 'pipe', 'inherit'] });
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

test("Node processes take numbers from one object by shortcuts, through its leader's failover, and every answer is true", async () => {
  const auditor = await cluster.connect();
  const [desk] = await auditor.create(['desk', 'left', 'right']);
  const holders = desk!.map<string>('holders', 'integer');
  await auditor.transact((tx) => desk!.map('numbers').withShape({ next: 'number' }).put(tx, 'next', { next: 0 }));
  const { group } = await auditor.locate('desk');
  const groupsOfOthers = [(await auditor.locate('left')).group, (await auditor.locate('right')).group];
  expect(groupsOfOthers, 'the shares that need an excerpt').not.toContain(group);
  // Until then the lead may still be on its way to its own store.
  await expect.poll(async () => (await auditor.admin<Status>('status')).settled).toBe(true);
  const { leader } = (await auditor.admin<Status>('status')).groups.find((one) => one.group === group)!;

  // Each is given one of the two other servers, so the first leader is a shortcut away from all, and the next from half.
  const others = cluster.addresses.split(',').filter((_, i) => i + 1 !== leader);
  const writers = [0, 1, 2, 3, 4, 5].map((i) => startWriter(`writer${i}`, [others[i % 2]!]));
  const gainsFromNow = async () => {
    const before = await Promise.all(writers.map((writer) => writer.progress()));
    return (figure: keyof Progress) =>
      Promise.all(writers.map(async (writer, i) => (await writer.progress())[figure] - before[i]![figure]));
  };
  const countAbove = async (least: number, gains: Promise<number[]>) => (await gains).filter((n) => n > least).length;

  let gains = await gainsFromNow();
  await expect.poll(() => countAbove(25, gains('verdictsByShortcut'))).toBe(6);
  await cluster.ask(`kill ${leader}`);
  gains = await gainsFromNow();
  await expect.poll(() => countAbove(25, gains('commits'))).toBe(6);
  await expect.poll(() => countAbove(25, gains('verdictsByShortcut'))).toBeGreaterThanOrEqual(3);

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
