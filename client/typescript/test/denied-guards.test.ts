import { describe, expect, test, vi } from 'vitest';
import type { Transaction } from '../src/index.js';
import { matches, writeFields } from '../src/kernel/fields.js';
import type { Part } from '../src/wire/attempt.js';
import { pass } from './support/scripted-cluster.js';
import { ScriptedGateway } from './support/scripted-gateway.js';

const FLOAT = 0x04;

/** Returns an object whose tilt is stored as a double, as only Java does for a zero. */
function tilted(tilt: number): Uint8Array {
  const field = Uint8Array.of(FLOAT, ...new Uint8Array(8));
  new DataView(field.buffer).setFloat64(1, tilt);
  return writeFields(new Map([['tilt', field]]));
}

describe('a denied guard for 0, while the view stands still', () => {
  async function start() {
    const { gateway, hawser, shares } = await ScriptedGateway.start();
    const slots = shares[0]!.map<{ port: string; tilt: number }>('slots').withShape({ port: 'string', tilt: 'number' });
    const body = vi.fn((tx: Transaction) => slots.update(tx, 'a', { set: { port: 'Hull' }, onlyIf: { tilt: 0 } }));
    const onEnd = vi.fn();
    const sent: Part[] = [];
    void hawser
      .tryTransact((tx) => {
        body(tx);
        sent.push(tx.writer(shares[0]!.name).toPart());
      })
      .then(onEnd);
    await pass(0);
    const deny = (found?: Uint8Array) => gateway.denyGuard(body.mock.calls[0]![0].id, 'a', sent.length, found);
    return { sent, onEnd, deny };
  }
  const failed = expect.objectContaining({ status: 'aborted', reason: 'guardFailed' });

  test('is sent again, blind, for the negative zero that the leader has', async () => {
    const { sent, onEnd, deny } = await start();

    await deny(tilted(-0));

    expect(onEnd).not.toHaveBeenCalled();
    expect(sent[1]!.reads).toEqual([]);
    expect(sent[1]!.guards.map((guard) => 'fields' in guard && matches(tilted(-0), guard.fields))).toEqual([true]);
  });

  test('fails at once for another number', async () => {
    const { sent, onEnd, deny } = await start();

    await deny(tilted(0.5));

    expect(onEnd).toHaveBeenCalledWith(failed);
    expect(sent).toHaveLength(1);
  });

  test('reads its key after a second other form', async () => {
    const { sent, deny } = await start();

    await deny(tilted(-0));
    await deny(tilted(0));

    expect(sent[2]!.reads).toHaveLength(1);
  });

  test("reads its key if the denial lacks the object, and then takes the leader's word", async () => {
    const { sent, onEnd, deny } = await start();

    await deny();
    expect(sent[1]!.reads).toHaveLength(1);
    await deny();

    expect(onEnd).toHaveBeenCalledWith(failed);
  });
});

// journal/bugs/a-repeated-no-names-no-key.md
test.for([
  [1, { share: 'yard', key: 'slots/a' }],
  [3, { share: 'yard', key: 'free' }],
] as const)('after %i denials without a key, a call is aborted with %o', async ([keyless, conflict]) => {
  const OUT_OF_BOUNDS = 14;
  const { gateway, hawser, shares } = await ScriptedGateway.start();
  const body = vi.fn((tx: Transaction) => shares[0]!.counter('free').add(tx, 1));
  const outcome = hawser.tryTransact(body);
  await pass(0);
  const { id } = body.mock.calls[0]![0];

  for (let attempt = 1; attempt <= keyless; attempt++) await gateway.denyKey(id, '', 7, OUT_OF_BOUNDS, attempt, 0);
  await gateway.deny(id, 'a', 7, OUT_OF_BOUNDS, keyless + 1);

  expect(await outcome).toMatchObject({ reason: 'outOfBounds', conflict });
});
