export type { SharedCollection } from './collections/collection.js';
export type { SharedCounter } from './collections/counter.js';
export type { Filter } from './collections/filter.js';
export type { SharedList } from './collections/list.js';
export { type EntryChange, follow, type SharedMap } from './collections/map.js';
export type { Index } from './collections/local-index.js';
export type { SharedQueue } from './collections/queue.js';
export type { SharedSet } from './collections/set.js';
export { type Sortable, type Table, table, type TableOptions, type TableRow } from './collections/table.js';
export {
  atLeast,
  atMost,
  type Comparison,
  equalTo,
  type Expression,
  field,
  greaterThan,
  lessThan,
  notEqualTo,
  type Operand,
} from './compute/expression.js';
export type { UpdateResult } from './compute/results.js';
export type { SomeFields, Update } from './compute/update.js';
export type { ConnectionState } from './connection/connection.js';
export type { Socket, SocketOpener } from './connection/socket.js';
export type { ShortcutPolicy } from './shortcut/shortcuts.js';
export type { TokenSource } from './connection/tokens.js';
export {
  AbortedError,
  CommittedNotInViewError,
  HawserError,
  InDoubtError,
  KeyOccupiedError,
  LeaseLostError,
  MappingError,
  ConsumerExistsError,
  NoSuchConsumerError,
  NoSuchShareError,
  NotRetainedError,
  OutcomeUnknownError,
  RangeNotOpenError,
  RefusedError,
  ShareDeletedError,
  ShareNotOpenError,
  ShareUnavailableError,
} from './errors.js';
export type { FeedChange, FeedCommit } from './feed-commit.js';
export type { Feed, FeedBatch, FeedConsumer, FeedOptions } from './feed.js';
export type { HistoryQuery } from './past.js';
export { type ConnectOptions, Hawser, type ShareLocation } from './hawser.js';
export type { Lease } from './lease.js';
export type {
  Aborted,
  AbortReason,
  Committed,
  Outcome,
  RefusalReason,
  Refused,
  Resolution,
  Unknown,
} from './outcomes.js';
export type { Range } from './range.js';
export type { Share } from './share.js';
export type { TransactionOptions } from './transaction/call-options.js';
export type { LongRunning } from './transaction/call-options.js';
export type { Transaction } from './transaction/transaction.js';
export { describeKey, type Tuple } from './values/collection-keys.js';
export { asNew } from './values/marks.js';
export { optional, type Shape, type Shaped } from './values/shape.js';
export { Decimal, Duration, Instant, Opaque, Ref, Uuid } from './values/types.js';
export type { Changes } from './view/snapshot.js';
export type { Snapshot } from './view/snapshot.js';
export type { ReadContext } from './view/read-context.js';
export type { Unsubscribe } from './watch/listeners.js';
export type { TransactionId } from './wire/id.js';
export type { Match } from './remote/find.js';
