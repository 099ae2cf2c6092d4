import { Moment } from '../../src/connection/moment.js';
import type { Transaction } from '../../src/index.js';
import type { Tree } from '../../src/kernel/tree.js';
import { Share } from '../../src/share.js';
import { Draft } from '../../src/transaction/draft.js';
import { ShareCopy } from '../../src/view/share-copy.js';
import { ShareIdentity } from '../../src/view/share-identity.js';
import { Snapshot } from '../../src/view/snapshot.js';

/** A share without a cluster. A body runs once, and what it has written becomes the next snapshot. */
export class LocalShare {
  readonly #identity = new ShareIdentity('yard', 0);
  readonly share = new Share(this.#identity);
  snapshot = this.#snapshotOf(undefined);

  /** Returns the run, or throws what it failed with. */
  run(body: (tx: Transaction) => unknown): Draft {
    const draft = new Draft(this.snapshot, '', 1);
    const writer = draft.writer('yard');
    const ending = draft.execute(body);
    if (draft.unknownFields.mustRunAgain) return this.run(body);
    if (ending && 'failure' in ending) throw ending.failure;
    this.snapshot = this.#snapshotOf(writer.tree);
    return draft;
  }

  #snapshotOf(tree: Tree): Snapshot {
    return new Snapshot(Symbol(), 0, new Map([['yard', new ShareCopy(1, this.#identity, tree)]]), new Moment());
  }
}

/** Returns a local share whose map `boxes` has these values. `boxes` has no shape, and `any` has no checks. */
export function storing(values: Record<string, unknown>) {
  const local = new LocalShare();
  const boxes = local.share.map('boxes');
  const any = boxes.withShape('any');
  local.run((tx) => Object.entries(values).forEach(([key, value]) => any.put(tx, key, value)));
  return { local, boxes, any, stored: () => Object.fromEntries(boxes.scan(local.snapshot)) };
}
