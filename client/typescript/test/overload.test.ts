import { expect, test, vi } from 'vitest';
import type { Outcome, Transaction, TransactionId } from '../src/index.js';
import { Reader } from '../src/kernel/reader.js';
import { readSent } from './support/scripted-cluster.js';
import { ScriptedGateway } from './support/scripted-gateway.js';

const YARD_ID = 1;
const REOPEN_REQUEST = 2;
const OVERLOADED = 7;
const STEP_MS = 20;
/** The cluster commits 200 a second, first come first served. */
const CAPACITY_PER_STEP = 4;

async function slowCluster() {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const atCluster: TransactionId[] = [];
  const outcomes: Outcome<unknown>[] = [];
  let time = 100;
  let started = 0;
  return {
    inProgress: () => started - outcomes.length,
    gateway,
    awaitChange: () =>
      void hawser.tryTransact((tx) => yard.get(tx, 'gate') ?? tx.awaitChange(), { deadlineMs: 120_000 }),
    atCluster,
    outcomes,
    count: (status: string) => outcomes.filter((outcome) => outcome.status === status).length,
    async offer(perStep: number, seconds: number, capacityPerStep = CAPACITY_PER_STEP) {
      for (let step = 0; step < (1000 * seconds) / STEP_MS; step++) {
        for (let i = 0; i < perStep; i++) {
          started++;
          void hawser
            .tryTransact((tx) => {
              yard.put(tx, tx.id, 'x');
              atCluster.push(tx.id);
            })
            .then((outcome) => outcomes.push(outcome));
        }
        await vi.advanceTimersByTimeAsync(STEP_MS);
        await gateway.commitAll(atCluster.splice(0, capacityPerStep), ++time);
      }
    },
  };
}

async function overloadAndDrainFor(seconds: number) {
  const cluster = await slowCluster();
  await cluster.offer(2, 2);
  await cluster.offer(10, 8);
  cluster.outcomes.length = 0;

  await cluster.offer(10, 10);

  expect(cluster.atCluster.length).toBeLessThan(100);
  expect(cluster.count('committed')).toBeGreaterThan(0.95 * 2000);
  expect(cluster.count('refused')).toBeGreaterThan(2500);
  for (const outcome of cluster.outcomes.filter(({ status }) => status !== 'committed')) {
    expect(outcome).toMatchObject({ status: 'refused', reason: 'overloaded' });
  }

  await cluster.offer(2, seconds);
  cluster.outcomes.length = 0;
  await cluster.offer(2, 1);
  expect(cluster.outcomes.map(({ status }) => status)).toEqual(Array(100).fill('committed'));
}

// The process keeps two thirds of a deadline's work, and half of the capacity is then free for that.
test('overload waits in the process and is refused there, and the cluster stays busy and quick', () =>
  overloadAndDrainFor(14));

test('and what it leaves is worked off in five seconds', () => overloadAndDrainFor(5));

test('new calls wait in the process while the gateway is behind with its probes', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.pulseFor(gateway.lastProbe);
  await vi.advanceTimersByTimeAsync(900);
  await gateway.endFrame(200);

  for (let i = 0; i < 10; i++) void hawser.tryTransact((tx) => yard.put(tx, `${i}`, 'lifted'));
  await vi.advanceTimersByTimeAsync(0);
  expect(gateway.sent('submit')).toHaveLength(4);

  await gateway.pulseFor(gateway.lastProbe);
  await vi.advanceTimersByTimeAsync(250);
  expect(gateway.sent('submit')).toHaveLength(10);
});

test.each([200, 1200])('%i callers that try again are refused nothing a second after the overload', async (callers) => {
  const cluster = await slowCluster();
  await cluster.offer(2, 2);
  await cluster.offer(10, 10);
  const keepInProgress = async (seconds: number) => {
    for (let ms = 0; ms < 1000 * seconds; ms += STEP_MS)
      await cluster.offer(callers - cluster.inProgress(), STEP_MS / 1000);
  };
  await keepInProgress(1);
  const refusedBefore = cluster.count('refused');

  await keepInProgress(10);

  expect(cluster.count('refused')).toBe(refusedBefore);
});

test('an attempt for which the gateway has no room yet is sent again', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const id = hawser.newTransactionId();
  const outcome = hawser.tryTransact((tx) => yard.put(tx, 'A1', 'x'), { id });
  await vi.advanceTimersByTimeAsync(0);

  await gateway.holdBack();
  await gateway.refuse(id, OVERLOADED);
  await vi.advanceTimersByTimeAsync(300);

  expect(gateway.sent('submit')).toHaveLength(2);
  await gateway.commitAll([id], 101);
  expect(await outcome).toMatchObject({ status: 'committed' });
});

test('a single burst waits, and none of it is refused', async () => {
  const cluster = await slowCluster();
  await cluster.offer(2, 2);
  await cluster.offer(10, 2);
  await cluster.offer(0, 5);

  expect(cluster.count('committed')).toBe(1200);
});

test('so does one that needs nine tenths of the deadline, and stands for long', async () => {
  const cluster = await slowCluster();
  await cluster.offer(2, 2);
  await cluster.offer(40, 1);
  await cluster.offer(4, 12);
  await cluster.offer(0, 10);

  expect(cluster.count('committed')).toBe(200 + 2000 + 2400);
});

test('a slow spell costs time, and nothing is refused', async () => {
  const cluster = await slowCluster();
  await cluster.offer(3, 2);
  await cluster.offer(3, 6, 1);
  await cluster.offer(3, 6, 10);

  expect(cluster.count('committed')).toBe(2100);
});

test.each([
  [2, 8],
  [3, 20],
])(
  'nor is anything while %i of four calls are served for %i s, as all can meet their deadlines',
  async (served, seconds) => {
    const cluster = await slowCluster();
    await cluster.offer(4, 3, 8);
    await cluster.offer(4, seconds, served);
    await cluster.offer(4, 8, 10);

    expect(cluster.count('committed')).toBe(200 * (11 + seconds));
  },
);

test('callers in the queue are refused nothing while ever more calls await a change', async () => {
  const cluster = await slowCluster();
  await cluster.offer(2, 2);
  for (let ms = 0; ms < 15_000; ms += STEP_MS) {
    for (let call = 0; call < 4 && ms > 3000; call++) cluster.awaitChange();
    await cluster.offer(200 - cluster.inProgress(), STEP_MS / 1000);
  }

  expect(cluster.count('committed')).toBeGreaterThan(3000);
  expect(cluster.count('refused')).toBe(0);
});

test('refusals say when to try again, and stop with the overload', async () => {
  const cluster = await slowCluster();
  await cluster.offer(2, 2);
  await cluster.offer(8, 12);
  const refusals = cluster.outcomes.filter((outcome) => outcome.status === 'refused');
  expect(refusals.length).toBeGreaterThan(1000);
  expect(refusals.filter(({ retryAfterMs }) => !(retryAfterMs! >= 500 && retryAfterMs! <= 6000))).toEqual([]);

  await cluster.offer(3, 1);
  cluster.outcomes.length = 0;
  await cluster.offer(3, 3);
  expect(cluster.count('refused')).toBe(0);
});

const SUBMIT = 5;
const ASK_TURN = 6;

/** The gateway answers, but the view has stood still for two seconds. */
async function standingView() {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const outcomes: Outcome<unknown>[] = [];
  const pass = async (ms: number, eachStep = () => {}) => {
    for (let left = ms; left > 0; left -= STEP_MS) {
      eachStep();
      await vi.advanceTimersByTimeAsync(STEP_MS);
      await gateway.pulse();
    }
  };
  await pass(2000);
  return {
    gateway,
    hawser,
    yard,
    outcomes,
    pass,
    sent: (kind: number) => gateway.packets.filter((packet) => packet[0] === kind).length,
    rewrite(key?: string) {
      const id = hawser.newTransactionId();
      void hawser
        .tryTransact((tx) => yard.put(tx, key ?? id, `${yard.get(tx, key ?? id)}!`), { id })
        .then((outcome) => outcomes.push(outcome));
      return id;
    },
  };
}

test('while the view stands still, only a few calls that read and write are sent, and blind writes go on', async () => {
  const { gateway, hawser, yard, pass, rewrite, sent } = await standingView();
  let bodies = 0;
  const body = (tx: Transaction) => (bodies++, yard.put(tx, tx.id, `${yard.get(tx, tx.id)}!`));
  for (let i = 0; i < 4; i++) rewrite();
  await pass(STEP_MS);
  const packetsBefore = sent(SUBMIT);

  for (let i = 0; i < 100; i++) void hawser.tryTransact(body);
  await pass(STEP_MS);
  expect(sent(SUBMIT)).toBe(packetsBefore);

  void hawser.tryTransact((tx) => yard.put(tx, 'blind', 'x'));
  await pass(STEP_MS);
  expect(sent(SUBMIT)).toBe(packetsBefore + 1);

  await gateway.endFrame(200);
  expect(bodies).toBe(200);
  expect(sent(SUBMIT)).toBeGreaterThan(packetsBefore + 1);
});

test('a loser asks for its turn only once the view moves', async () => {
  const { gateway, pass, rewrite, sent } = await standingView();
  await gateway.deny(rewrite('slot'), 'slot', 7);
  await pass(1000);
  expect(sent(ASK_TURN)).toBe(0);

  await gateway.endFrame(200);
  expect(sent(ASK_TURN)).toBe(1);
});

test('a long standstill leaves no pile of calls to work off', async () => {
  const { outcomes, pass, rewrite } = await standingView();
  await pass(8000, () => [rewrite(), rewrite()]);

  expect(800 - outcomes.length).toBeLessThan(50);
  expect(new Set(outcomes.map((outcome) => 'reason' in outcome && outcome.reason))).toEqual(new Set(['staleView']));
});

test('an object that is wanted too often refuses its own line in good time', async () => {
  const { gateway, outcomes, pass, rewrite } = await standingView();
  for (let time = 200; time < 600; time++) {
    await gateway.endFrame(time);
    await gateway.deny(rewrite('hot'), 'hot', 7);
    await pass(STEP_MS);
  }

  expect(outcomes.length).toBeGreaterThan(300);
  expect(outcomes[0]).toMatchObject({ reason: 'overloaded', message: expect.stringContaining('slots/hot') });
});

test('the gateway hears of refusals with the next probe, and only while they last', async () => {
  const { gateway, pass, rewrite } = await standingView();
  const reports = () =>
    gateway.packets.flatMap((packet) => new Reader(packet).all(readSent)).filter(({ kind }) => kind === 'overloaded')
      .length;
  await pass(1000);
  expect(reports()).toBe(0);

  for (let time = 200; time < 600; time++) {
    await gateway.endFrame(time);
    await gateway.deny(rewrite('hot'), 'hot', 7);
    await pass(STEP_MS);
  }
  expect(reports()).toBeGreaterThan(0);

  await pass(11_000);
  const whileTheyLasted = reports();
  await pass(2000);
  expect(reports()).toBe(whileTheyLasted);
});

test('no further bodies run once a thousand calls wait for the view', async () => {
  const { hawser, yard } = await standingView();
  let runs = 0;
  for (let i = 0; i < 1500; i++) {
    void hawser.tryTransact((tx) => yard.put(tx, `${i}`, `${yard.get(tx, `${i}`)}${runs++}`));
    await vi.advanceTimersByTimeAsync(0);
  }

  expect(runs).toBeGreaterThan(1000);
  expect(runs).toBeLessThan(1100);
});

test('a share in which ever more calls await turns refuses them in good time', async () => {
  const { gateway, outcomes, pass, rewrite } = await standingView();
  for (let time = 200; time < 600; time++) {
    await gateway.endFrame(time);
    await gateway.deny(rewrite(`key${time}`), `key${time}`, 7);
    await pass(STEP_MS);
  }

  expect(outcomes.length).toBeGreaterThan(300);
  expect(outcomes[0]).toMatchObject({ reason: 'overloaded' });
});

test.each([0, 4000])('a cut-off after an outage of %i ms makes a process refuse no later call', async (outageMs) => {
  const { gateway, outcomes, rewrite } = await standingView();
  for (let step = 0; step < outageMs / STEP_MS; step++) {
    await gateway.endFrame(200 + step);
    await gateway.pulse(YARD_ID);
    await vi.advanceTimersByTimeAsync(STEP_MS);
  }
  if (outageMs > 0) {
    await gateway.pulse();
    await gateway.opened(REOPEN_REQUEST, YARD_ID);
    await gateway.endFrame(1000);
  }
  for (let left = 6000; left > 0; left -= STEP_MS) {
    if (left % 1000 === 0) rewrite('meanwhile');
    await vi.advanceTimersByTimeAsync(STEP_MS);
  }
  await gateway.welcome();
  await gateway.endFrame(2000);
  await gateway.pulse();
  await vi.advanceTimersByTimeAsync(STEP_MS);
  outcomes.length = 0;

  for (const key of ['a', 'b', 'c']) await gateway.deny(rewrite(key), key, 7);
  for (let time = 2001; time < 2001 + 600 / STEP_MS; time++) {
    await gateway.endFrame(time);
    await gateway.pulse();
    await vi.advanceTimersByTimeAsync(STEP_MS);
  }

  expect(outcomes).toEqual([]);
});

test('just after an outage, calls that wait for turns are not refused while the queue may be quick', async () => {
  const { gateway, outcomes, rewrite } = await standingView();
  let time = 200;
  const passWithNews = async (ms: number, ...unavailable: number[]) => {
    for (let left = ms; left > 0; left -= STEP_MS) {
      await gateway.endFrame(++time);
      await gateway.pulse(...unavailable);
      await vi.advanceTimersByTimeAsync(STEP_MS);
    }
  };
  await passWithNews(4000, YARD_ID);
  await gateway.pulse();
  await gateway.opened(REOPEN_REQUEST, YARD_ID);
  await passWithNews(100);

  for (const key of ['a', 'b', 'c']) await gateway.deny(rewrite(key), key, 7);
  await passWithNews(400);

  expect(outcomes).toEqual([]);
});

test('just after an outage only one call of a share waits for a turn, and later several do again', async () => {
  const { gateway, outcomes, rewrite } = await standingView();
  let time = 200;
  const passWithNews = async (ms: number, ...unavailable: number[]) => {
    for (let left = ms; left > 0; left -= STEP_MS) {
      await gateway.endFrame(++time);
      await gateway.pulse(...unavailable);
      await vi.advanceTimersByTimeAsync(STEP_MS);
    }
  };
  const loseThree = async () => {
    for (const key of ['a', 'b', 'c'].map((name) => name + time)) await gateway.deny(rewrite(key), key, 7);
    await passWithNews(600);
  };
  await passWithNews(4000, YARD_ID);
  await gateway.pulse();
  await gateway.opened(REOPEN_REQUEST, YARD_ID);
  await passWithNews(100);

  await loseThree();
  expect(outcomes).toMatchObject([{ reason: 'overloaded' }, { reason: 'overloaded' }]);

  await passWithNews(3000);
  await loseThree();
  expect(outcomes).toHaveLength(2);
});

test('a process holds back while its gateway asks, loses no call by it, and speeds up again by itself', async () => {
  const cluster = await slowCluster();
  await cluster.offer(2, 1);

  await cluster.gateway.holdBack();
  await cluster.offer(2, 0.4, 0);
  expect(cluster.atCluster).toHaveLength(1);

  await cluster.offer(2, 3);
  expect(cluster.inProgress()).toBe(0);
  expect(cluster.count('committed')).toBe(cluster.outcomes.length);
});

test('a process that is held back refuses the calls that a slow gateway could not answer in time', async () => {
  const cluster = await slowCluster();
  await cluster.offer(2, 1);
  await cluster.gateway.holdBack();
  await cluster.offer(5, 0.02, 0);

  for (let answers = 0; answers < 6; answers++) {
    for (let pulses = 0; pulses < 9; pulses++) {
      await cluster.gateway.holdBack();
      await cluster.offer(0, 0.24, 0);
    }
    await cluster.offer(0, 0.02);
  }

  expect(cluster.inProgress()).toBe(0);
  expect(cluster.count('refused')).toBeGreaterThan(0);
  expect(cluster.count('unknown')).toBe(0);
});

test('a gateway is told once how long an unanswered attempt may wait', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  void hawser.tryTransact((tx) => yard.put(tx, 'A1', 'x'));

  await vi.advanceTimersByTimeAsync(700);
  expect(gateway.sent('timeLeft')).toHaveLength(0);
  await gateway.pulse();
  await vi.advanceTimersByTimeAsync(900);

  expect(gateway.sent('timeLeft').map(({ micros }) => Math.round(micros / 1e6))).toEqual([9]);
});

// journal/bugs/an-overloaded-entry-aborts-calls-as-conflicts.md
test('calls that run out of time behind a backlog on one entry are refused as an overload', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const rewrite = (tx: Transaction) => yard.put(tx, 'hot', `${yard.get(tx, 'hot')}!`);
  const calls = Array.from({ length: 30 }, () => hawser.tryTransact(rewrite, { deadlineMs: 2000 }));

  for (let step = 0; step < 15; step++) {
    await gateway.endFrame(100 + step, gateway.lastProbe);
    const sent = gateway.sent('submit').slice(step);
    await gateway.commitAll(
      sent.map(({ id }) => id),
      101 + step,
    );
    await vi.advanceTimersByTimeAsync(170);
  }

  const endings = (await Promise.all(calls)).map((outcome) => ('reason' in outcome ? outcome.reason : outcome.status));
  expect(new Set(endings)).toEqual(new Set(['committed', 'overloaded']));
});
