import { expect, test } from 'vitest';
import { Decimal, Instant, Opaque, Ref } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

// journal/bugs/a-limit-of-nan-breaks-the-connection.md
test('a call with a number that cannot be sent or stored fails alone', async () => {
  await (await cluster.connect()).create('far');
  const hawser = await cluster.connect({ deadlineMs: 10_000 });
  const [near, far] = [(await hawser.create('near')).map('slots'), (await hawser.remote('far')).map('slots')];
  const put = (value: () => unknown, options = {}) => hawser.transact((tx) => near.put(tx, 'a', value()), options);
  const calls = [
    () => near.scan(hawser.snapshot(), { limit: NaN }),
    () => hawser.fetch((now) => far.scan(now, { limit: NaN })),
    () => hawser.transact((tx) => far.scan(tx, { limit: 'ten' as never })),
    () => put(() => 1, { deadlineMs: NaN }),
    () => put(() => 1, { after: NaN }),
    () => cluster.connect({ deadlineMs: NaN }),
    ...[NaN, -1, 0.5, Infinity, 2 ** 64].map((generation) => () => put(() => new Ref('far', 'slots\x01a', generation))),
    () => put(() => new Instant(2n ** 60n)),
    () => put(() => new Decimal('1E+9999999999')),
    () => put(() => ({ seal: new Opaque(new Uint8Array()) })),
  ];

  for (const call of calls) await expect(async () => call(), String(call)).rejects.toThrow(RangeError);

  expect(await hawser.transact((tx) => near.size(tx))).toBe(0);
});

// journal/bugs/a-typescript-decimal-differs-from-its-equal.md
test.for([
  ['0.00000025', '2.5E-7'],
  ['0.00000000', '0E-8'],
  ['0.000001', '0.000001'],
  ['007.50', '7.50'],
  ['-0.00', '0.00'],
  ['12E+3', '1.2E+4'],
  ['-1.5E-2', '-0.015'],
  ['1.25E+1', '12.5'],
])('the decimal %s has the text that Java gives it', ([given, text]) => {
  expect(new Decimal(given!).text).toBe(text);
});

// journal/bugs/history-misses-a-uuid-key-in-capitals.md
test('the history finds a UUID key in capitals, and tells strings apart by their case', async () => {
  const hawser = await cluster.connect();
  const [share, key] = [await hawser.create('ids'), '123E4567-E89B-12D3-A456-426614174000'];
  await hawser.transact((tx) => {
    share.map('byId', 'uuid').put(tx, key, 1);
    share.map('byText').put(tx, key.toLowerCase(), 1);
  });

  const found = [];
  for await (const { changes } of hawser.history('ids', { key })) found.push(...changes);

  expect(found).toMatchObject([{ collection: 'byId' }]);
});
