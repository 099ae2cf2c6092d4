import { Hawser } from '@hawser/client';

export interface Container {
  number: string;
  status: 'IN_YARD' | 'ON_CRANE' | 'LOADED';
  weightKg: number;
}

export async function loadShip(addresses: string): Promise<boolean> {
  const hawser = await Hawser.connect(addresses);
  const yard = (await hawser.create('yard/A')).map<Container>('slots');
  const ship = (await hawser.create('berth/1')).map<Container>('slots');
  hawser.watch((snapshot) => console.log(`yard [${yard.keys(snapshot)}], ship [${ship.keys(snapshot)}]`));

  await hawser.transact((tx) => yard.put(tx, 'A-12', { number: 'MSKU1', status: 'IN_YARD', weightKg: 21_000 }));
  const moved = await hawser.transact((tx) => yard.moveTo(tx, 'A-12', ship, 'bay-3'));

  hawser.close();
  return moved;
}
