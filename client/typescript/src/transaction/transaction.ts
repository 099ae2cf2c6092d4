import type { Results } from '../compute/results.js';
import type { ReadContext } from '../view/read-context.js';
import type { ShareIdentity } from '../view/share-identity.js';
import type { TransactionId } from '../wire/id.js';
import type { Edits } from './edits.js';
import type { ShareWriter } from './share-writer.js';
import type { UnknownFields } from './unknown-fields.js';

/** One run of a transaction's body. It is valid only until the body returns. */
export interface Transaction extends ReadContext {
  /** A call that has waited for over a minute gets a new one, unless you gave it its id. The outcome has the last. */
  readonly id: TransactionId;
  /** Counts the runs of the body, from 1. */
  readonly run: number;
  /** Ends this run, and starts the next when something that it has read changes. With a share that is not open, it looks again and again. */
  awaitChange(): never;
  /** Returns the run's snapshot, without its writes. The commit is not checked against what is read there, so use it only to search. */
  unchecked(): ReadContext;
  /** @internal */
  readonly edits: Edits;
  /** @internal */
  readonly unknownFields: UnknownFields;
  /** @internal */
  writer(share: string, identity?: ShareIdentity): ShareWriter;
  /** @internal */
  readonly results: Results;
}
