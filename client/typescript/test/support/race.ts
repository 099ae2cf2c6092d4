import type { SharedMap, Transaction } from '../../src/index.js';
import type { useCluster } from './cluster.js';

export type Boxes = SharedMap<string, unknown>;
export type Edit = (tx: Transaction, boxes: Boxes) => void;

/** Runs an edit on a snapshot from before a newer program's commit. The map that the edit is given has no shape. */
export const racingIn = (cluster: ReturnType<typeof useCluster>) =>
  async function race(share: string, before: unknown, newer: unknown, edit: Edit) {
    const [[old, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
    const boxes: Boxes = (await old.create(share)).map('boxes');
    await old.transact((tx) => boxes.withShape('any').put(tx, 'a', before));
    await other.open(share);
    proxy.hold('toProcess');
    await other.transact((tx) => boxes.withShape('any').overwrite(tx, 'a', newer));

    const ending = old.transact((tx) => edit(tx, boxes)).catch((failure: unknown) => failure);
    proxy.heal();
    return { failure: await ending, stored: await other.transact((tx) => boxes.get(tx, 'a')) };
  };
