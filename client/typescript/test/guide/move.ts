import { Hawser, type Shaped } from '@hawser/client';

export const CONTAINER = { number: 'string', status: 'string', weightKg: 'integer', note: 'string?' } as const;
export type Container = Shaped<typeof CONTAINER>;

export async function loadShip(addresses: string): Promise<boolean> {
  const hawser = await Hawser.connect(addresses);
  const yard = (await hawser.create('yard/A')).map('slots').withShape(CONTAINER);
  const ship = (await hawser.create('berth/1')).map('slots').withShape(CONTAINER);
  hawser.watch((snapshot) => console.log(`yard [${yard.keys(snapshot)}], ship [${ship.keys(snapshot)}]`));

  await hawser.transact((tx) => yard.put(tx, 'A-12', { number: 'MSKU1', status: 'IN_YARD', weightKg: 21_000 }));
  const moved = await hawser.transact((tx) => yard.moveTo(tx, 'A-12', ship, 'bay-3'));

  hawser.close();
  return moved;
}
