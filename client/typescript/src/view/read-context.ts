import type { Edits } from '../transaction/edits.js';
import type { ShareReader } from './share-copy.js';
import type { ShareIdentity } from './share-identity.js';

/** What collections are read in: a snapshot, a transaction or a live query. */
export interface ReadContext {
  /** The cluster's time of the state that is read. It is no date, and only its order matters. */
  readonly time: number;
  /** @internal */
  reader(share: string, identity?: ShareIdentity): ShareReader;
  /** @internal Only a snapshot has them. */
  readonly copies?: ReadonlyMap<string, ShareReader>;
  /** @internal Only a live query has it. The query then depends on the function's result, and not on what that has read. */
  derive?<T>(compute: (context: ReadContext) => T): T;
  /** @internal Only a transaction has them. */
  readonly edits?: Edits;
}
