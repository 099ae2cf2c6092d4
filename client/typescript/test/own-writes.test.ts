import { expect, test } from 'vitest';
import { asNew, type Transaction } from '../src/index.js';
import type { ShareWriter } from '../src/transaction/share-writer.js';
import { UnknownFields } from '../src/transaction/unknown-fields.js';
import type { Site } from '../src/transaction/site.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

// journal/bugs/an-unopened-share-forgets-a-record-that-an-update-moved.md
test.for(['open', 'remote'].flatMap((path) => ['delete', 'put', 'update'].map((write) => [path, write] as const)))(
  'an unknown field that an update has moved is not lost: %s share, %s',
  async ([path, write]) => {
    const [newer, older, name] = [await cluster.connect(), await cluster.connect(), `own/${path}-${write}`];
    const stored = (await newer.create(name)).map('vehicles').withShape('any');
    await newer.transact((tx) => {
      stored.put(tx, 'crane', { id: 1, loads: [{ kg: 1, owner: 'Acme' }] });
      stored.put(tx, 'truck', { id: 2, loads: [] });
    });
    const share = await (path === 'open' ? older.open(name) : older.remote(name));
    const vehicles = share.map('vehicles').withShape({ id: 'number', loads: [{ kg: 'number' }] });
    const strike = {
      delete: (tx: Transaction) => vehicles.delete(tx, 'truck'),
      put: (tx: Transaction) => vehicles.put(tx, 'truck', asNew({ id: 2, loads: [] })),
      update: (tx: Transaction) => vehicles.update(tx, 'truck', { set: { loads: [] } }),
    }[write]!;

    const call = older.transact((tx) => {
      vehicles.update(tx, 'truck', { set: { loads: vehicles.require(tx, 'crane').loads } });
      vehicles.update(tx, 'crane', { set: { loads: [] } });
      strike(tx);
    });

    await expect(call).rejects.toThrow("It would lose 'owner'");
  },
);

// journal/bugs/the-new-library-refuses-a-large-delete-until-the-switch.md
test('very many blind removals read one range while the cluster cannot check their fields', () => {
  const writer = { base: { id: 1 }, hasRead: () => false } as unknown as ShareWriter;
  const unknown = new UnknownFields();
  const writes = Array.from({ length: 130_000 }, (_, i) => ({ kind: 'delete', key: `a${i}` }) as const);
  for (const { key } of writes) unknown.onBlindRemoval(writer, { key } as Site, 'a');

  expect(unknown.withGuards({ share: 1, reads: [], guards: [], writes }, 10).reads).toEqual([{ from: 'a', to: 'b' }]);
});
