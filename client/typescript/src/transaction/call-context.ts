import type { Connection } from '../connection/connection.js';
import type { Requests } from '../connection/requests.js';
import type { Refused } from '../outcomes.js';
import type { Fetcher } from '../remote/extracts.js';
import type { Shortcuts } from '../shortcut/shortcuts.js';
import type { Views } from '../view/views.js';
import type { Part } from '../wire/attempt.js';
import type { TransactionId } from '../wire/id.js';
import type { Admission } from './admission.js';
import type { Ids } from './ids.js';
import type { KeptPlaces } from './kept-places.js';
import type { Lines } from './lines.js';
import type { OrderWaits } from './order-waits.js';
import type { Reruns } from './reruns.js';
import type { Wakeups } from './wakeups.js';

/** What a call may use of all that a connection's calls share. `Calls` keeps it, and describes each part. */
export interface CallContext {
  readonly connection: Connection;
  readonly shortcuts: Shortcuts;
  readonly requests: Requests;
  readonly views: Views;
  readonly ids: Ids;
  readonly fetcher: Fetcher;
  readonly admission: Admission;
  readonly lines: Lines;
  readonly places: KeptPlaces;
  readonly reruns: Reruns;
  readonly wakeups: Wakeups;
  readonly order: OrderWaits;
  readonly movedTo: Map<number, number>;
  lineRefusedAtMs: number;
  readonly commitLimit: number;
  readonly version: number;
  readonly isViewStale: boolean;
  dropDeleted(share: number): void;
  onRenamed(oldId: TransactionId, newId: TransactionId): void;
  checkDuring<T>(wait: Promise<T>, snapshot: number, parts: Part[]): Promise<[T, boolean]>;
  overloaded(cause: string, retryAfterMs?: number): Refused;
  staleView(): Refused;
  refusalByAdmission(): Refused;
  heardThrough(id: TransactionId): number;
  retain(bytes: number): Refused | undefined;
  release(bytes: number): void;
}
