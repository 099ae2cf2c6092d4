import { setTimeout as sleep } from 'node:timers/promises';
import { expect, test } from 'vitest';
import { WebSocket } from 'ws';
import type { Hawser, Outcome, SharedMap } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('replicated');

type Accounts = SharedMap<string, { balance: number; transfers: number }>;
type Status = { groups: { leader: number; commits: number; shares: number }[] };

/** Makes the same transfers as Contender.java. Amounts are random, so a lost commit and a doubled one cannot cancel out. */
class Contender {
  transfers = 0;
  amount = 0;
  readonly faults: string[] = [];
  readonly #loops: Promise<void>[];
  #isFinished = false;

  constructor(
    private readonly hawser: Hawser,
    private readonly from: Accounts,
    private readonly to: Accounts,
  ) {
    hawser.watch((snapshot, { before }) => {
      const [payer, payee] = [from, to].map((accounts) => accounts.require(snapshot, 'main'));
      if (payer!.balance + payee!.balance !== 0) this.faults.push(`half a transfer at ${snapshot.time}`);
      if (payer!.transfers < from.require(before, 'main').transfers)
        this.faults.push(`a step back at ${snapshot.time}`);
    });
    this.#loops = [this.#loop(), this.#loop()];
  }

  async finish(): Promise<void> {
    this.#isFinished = true;
    await Promise.all(this.#loops);
  }

  async #loop(): Promise<void> {
    while (!this.#isFinished) {
      const sum = 1 + Math.floor(Math.random() * 2 ** 20);
      const outcome = await this.hawser.tryTransact((tx) => {
        const [payer, payee] = [this.from.require(tx, 'main'), this.to.require(tx, 'main')];
        this.from.put(tx, 'main', { balance: payer.balance - sum, transfers: payer.transfers + 1 });
        this.to.put(tx, 'main', { balance: payee.balance + sum, transfers: payee.transfers + 1 });
      });
      if (await this.#wasApplied(outcome)) {
        this.transfers++;
        this.amount += sum;
      } else {
        await sleep(20);
      }
    }
  }

  async #wasApplied(outcome: Outcome<void>): Promise<boolean> {
    let status: string = outcome.status;
    while (status === 'unknown' && 'id' in outcome) ({ status } = await this.hawser.resolve(outcome.id));
    return status === 'committed';
  }
}

/** Connects through the given gateway first, so that whichever server is killed takes a contender's session with it. */
function connectThrough(address: string): Promise<Hawser> {
  let dials = 0;
  return cluster.connect({ openSocket: (url) => new WebSocket(dials++ === 0 ? `ws://${address}/hawser` : url) });
}

test('Java and TypeScript contend for two objects through the kill of their leader, and the totals add up', async () => {
  const auditor = await cluster.connect();
  const shares = ['bank/from', 'bank/to'];
  const [from, to] = (await auditor.create(shares)).map((share) =>
    share.map('accounts').withShape({ balance: 'number', transfers: 'number' }),
  ) as [Accounts, Accounts];
  await auditor.transact((tx) =>
    [from, to].forEach((accounts) => accounts.put(tx, 'main', { balance: 0, transfers: 0 })),
  );

  const contenders: Contender[] = [];
  for (const address of cluster.addresses.split(',')) {
    const hawser = await connectThrough(address);
    await hawser.open(shares);
    contenders.push(new Contender(hawser, from, to));
  }
  await cluster.ask('contend');
  const progress = async () => [Number(await cluster.ask('applied')), ...contenders.map((one) => one.transfers)];
  const everyoneCommits = async (more: number) => {
    const before = await progress();
    await expect
      .poll(async () => Math.min(...(await progress()).map((now, i) => now - before[i]!)))
      .toBeGreaterThan(more);
  };

  await everyoneCommits(25);
  // A status has no figures of a group that is electing, or whose leader is late to report.
  let carriers: Status['groups'] = [];
  const findCarriers = async () =>
    (await auditor.admin<Status>('status')).groups.filter((group) => group.shares > 0 && group.commits > 25);
  await expect.poll(async () => (carriers = await findCarriers())).toHaveLength(2);
  await cluster.ask(`kill ${carriers[0]!.leader}`);
  await everyoneCommits(25);

  const [java] = await Promise.all([cluster.ask('finish'), ...contenders.map((one) => one.finish())]);
  const totals: { transfers: number; amount: number }[] = [JSON.parse(java), ...contenders];
  const transfers = totals.reduce((sum, one) => sum + one.transfers, 0);
  const amount = totals.reduce((sum, one) => sum + one.amount, 0);
  expect(await auditor.transact((tx) => [from.get(tx, 'main'), to.get(tx, 'main')])).toEqual([
    { balance: -amount, transfers },
    { balance: amount, transfers },
  ]);
  expect(contenders.flatMap((one) => one.faults)).toEqual([]);
  console.log(`Transfers by Java, then by each TypeScript client: ${totals.map((one) => one.transfers).join(', ')}`);
});
