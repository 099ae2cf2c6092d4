import { find, type Match } from './remote/find.js';
import { FETCH_IN_BODY, fetchWith } from './remote/fetch.js';
import { valuesIn } from './compute/results.js';
import type { ConnectionState } from './connection/connection.js';
import { requireSendable } from './connection/requests.js';
import { knockingFirst } from './connection/knocking.js';
import { defaultOpener, isInBrowser, type SocketOpener, urlOf } from './connection/socket.js';
import { Tokens, type TokenSource } from './connection/tokens.js';
import { Engine } from './engine.js';
import {
  AbortedError,
  CommittedNotInViewError,
  ConsumerExistsError,
  NoSuchConsumerError,
  NoSuchShareError,
  OutcomeUnknownError,
  RefusedError,
} from './errors.js';
import type { FeedCommit } from './feed-commit.js';
import { consumersIn, Feed, type FeedConsumer, type FeedOptions } from './feed.js';
import { Handle } from './handle.js';
import { requireWellFormed } from './kernel/keys.js';
import { requireNumbers } from './kernel/writer.js';
import { type Outcome, refused, type Resolution } from './outcomes.js';
import type { SharedMap } from './collections/map.js';
import { layoutOf, type Shape } from './values/shape.js';
import { Lease } from './lease.js';
import { type HistoryQuery, Past } from './past.js';
import { keysOf, type Range } from './range.js';
import { Share } from './share.js';
import { defaultShortcutPolicy, type ShortcutPolicy } from './shortcut/shortcuts.js';
import type { CallObserver } from './transaction/call-options.js';
import type { TransactionOptions } from './transaction/call-options.js';
import { requireOutsideBody } from './transaction/running-body.js';
import type { Transaction } from './transaction/transaction.js';
import type { Hold } from './view/openings.js';
import type { Changes } from './view/snapshot.js';
import type { Snapshot } from './view/snapshot.js';
import type { ReadContext } from './view/read-context.js';
import type { Unsubscribe } from './watch/listeners.js';
import { LiveQueries } from './watch/live-queries.js';
import { LiveQuery, type QueryResult } from './watch/live-query.js';
import { PendingView } from './watch/pending-view.js';
import { Watcher } from './watch/watcher.js';
import { parseId, type TransactionId } from './wire/id.js';
import type { Question } from './wire/to-gateway.js';

const DEFAULT_DEADLINE_MS = 10_000;
const MAX_LABEL_LENGTH = 64;
const FIRST_VERSION_WITH_CREATE_FEED = 11;

export interface ConnectOptions {
  /** Needed if the cluster has access control. */
  readonly token?: TokenSource;
  /** How long connecting, and later each transaction and request, may take. The default is 10 s. */
  readonly deadlineMs?: number;
  /** Opens a WebSocket in your own way, such as with a private certificate authority in Node. */
  readonly openSocket?: SocketOpener;
  /** Where a second connection may go, for a hot object, and whether gateways that were not given are tried when the given ones fail. The default is `toAnyGateway` in Node, and `toGivenGateways` in a browser. */
  readonly shortcuts?: ShortcutPolicy;
}

/** Where a share was when the cluster was asked. A transaction is quickest if all its shares are in one group. */
export interface ShareLocation {
  /** Tells the share from all others that have had or will have its name, for `delete`. It does not survive a restore. */
  readonly id: number;
  readonly group: number;
  /** The id of the server that was last heard to lead the group, or 0 if none has been. */
  readonly leader: number;
}

/** A connection to a cluster, with a live copy of each open share. One serves a whole page or process. */
export class Hawser extends Handle {
  /** @internal */
  readonly queries = new LiveQueries(() => this.#pending.latest);
  readonly #pending: PendingView;
  readonly #engine: Engine;
  readonly #deadlineMs: number;

  private constructor(engine: Engine, deadlineMs: number) {
    super();
    this.#engine = engine;
    this.#deadlineMs = deadlineMs;
    this.#pending = new PendingView(engine.views, () => engine.viewListeners.notify());
    engine.viewListeners.add(() => this.state === 'closed' || this.queries.tellListeners());
  }

  /**
   * Connects to any of the gateways, and from then on moves between them as needed.
   *
   * @param addresses each `host:port`, `ws://…` or `wss://…`, in an array or separated by commas
   */
  static async connect(addresses: string | readonly string[], options: ConnectOptions = {}): Promise<Hawser> {
    const urls = (typeof addresses === 'string' ? addresses.split(',') : addresses).map((one) => urlOf(one.trim()));
    if (urls.length === 0) throw new TypeError('Give the address of at least one gateway.');
    const tokens = new Tokens(
      options.token ?? '',
      urls.every((url) => url.startsWith('wss:')),
    );
    const deadlineMs = options.deadlineMs ?? DEFAULT_DEADLINE_MS;
    requireNumbers({ deadlineMs });
    const startMs = performance.now();
    await tokens.fetchFirst(deadlineMs);
    const opener = options.openSocket ?? (await defaultOpener());
    const openSocket = isInBrowser() ? knockingFirst(opener) : opener;
    const engine = new Engine(urls, openSocket, tokens, options.shortcuts ?? defaultShortcutPolicy());
    await engine.connect(deadlineMs - (performance.now() - startMs));
    return new Hawser(engine, deadlineMs);
  }

  get state(): ConnectionState {
    return this.#engine.connection.state;
  }

  /**
   * Resolves once the copy holds every commit that was confirmed before the call. Several shares open all or none.
   *
   * With `ranges`, only those are downloaded and kept up to date, and a read or a write of another key throws a `RangeNotOpenError`. A
   * connection has one copy of a share, with at least the ranges of all its handles that are not closed. A call that needs more than the copy
   * has replaces it, without a break, by one with just those ranges.
   */
  open(name: string, options?: { ranges?: readonly Range[] | undefined }): Promise<Share>;
  open(names: readonly string[]): Promise<Share[]>;
  open(
    names: string | readonly string[],
    options?: { ranges?: readonly Range[] | undefined },
  ): Promise<Share | Share[]> {
    return this.#open(names, false, options?.ranges);
  }

  /**
   * Opens shares, and first creates those that do not exist. No deletion whose caller had given up before the call strikes them. That
   * takes an answer from the cluster's directory, which `open` of a known share does not.
   */
  create(name: string): Promise<Share>;
  create(names: readonly string[]): Promise<Share[]>;
  create(names: string | readonly string[]): Promise<Share | Share[]> {
    return this.#open(names, true);
  }

  /**
   * Finds a share without opening it, so nothing of it is downloaded. The result holds nothing, and needs no closing.
   *
   * Its collections work in transactions and in `fetch`. Each read of a key, or of a page of a range, takes a round trip to the share's
   * leader, after which the body starts again. Blind writes take one together. In a transaction these reads are of its snapshot, and are checked
   * like any other. Snapshots and watchers need the share open. While it is, transactions read the local copy.
   */
  async remote(name: string): Promise<Share> {
    requireSendable([name]);
    return new Share(await this.#engine.calls.fetcher.find(name, this.#deadlineMs));
  }

  /**
   * Runs a block whose reads go to the cluster, and resolves to its value. It can read the collections of any share, and follow any `Ref`.
   * All its reads are of one moment, which has every commit that was confirmed before the call. The block must be synchronous, and runs more than once.
   */
  fetch<T>(block: (context: ReadContext) => T): Promise<T> {
    requireOutsideBody(FETCH_IN_BODY);
    return fetchWith(this.#engine.calls.fetcher, block, this.#deadlineMs);
  }

  /**
   * Asks an index that the servers keep for the entries whose field has the value, and resolves to them by share and key. No share need be open,
   * and those that the token may not read are left out. The answer is of one moment, which has every commit that was confirmed before the call.
   * An operator makes such an index with `hawser index create`. With a shape, the values are read as by a map that has it.
   */
  find<V = unknown>(index: string, value: unknown, shape?: NoInfer<Shape<V>>): Promise<Match<V>[]> {
    requireOutsideBody(
      'A body cannot look things up, as its commit would not be checked against that. Look up first, and follow the reference in the body.',
    );
    return find(
      this.#engine.requests,
      index,
      value,
      this.#deadlineMs,
      shape === undefined ? undefined : layoutOf(shape),
    );
  }

  /** @internal Returns another handle on a share that is open, without waiting for its copy to be current. */
  holdAgain(name: string, ranges?: readonly Range[]): Share | undefined {
    const share = this.#engine.openings.holdAgain(name, keysOf(ranges));
    return share && this.#handleOn(share);
  }

  /** Returns the names of the shares that start with the prefix and that the token may read. */
  async list(prefix = ''): Promise<string[]> {
    requireSendable([prefix]);
    return (await this.#engine.requests.ask({ kind: 'listShares', prefix }, this.#deadlineMs)).names;
  }

  /**
   * Deletes a share and all its objects, for good. It takes the admin right on the share, which need not be open here. Once this has
   * resolved, nothing more commits to the share, and its name is free. Every process that has it open is told. If this rejects as
   * unavailable after the deletion has begun, the cluster finishes it. Repeat it with the same id.
   *
   * @param id what `locate` has said. Only that share is deleted, so any process may repeat the call at any time
   * @returns false if the name has no share, or another one
   */
  async delete(name: string, id: number): Promise<boolean> {
    if (!Number.isInteger(id))
      throw new TypeError(
        'Pass the id too, so that a repeat spares a later share: delete(name, (await hawser.locate(name)).id).',
      );
    requireSendable([name]);
    const { requests } = this.#engine;
    // The request names the share's id, since it may be repeated after another share has taken the name.
    const share = await requests.ask({ kind: 'locate', name }, this.#deadlineMs).then(
      (located) => located.share,
      (failure: unknown) => (failure instanceof NoSuchShareError ? 0 : Promise.reject(failure)),
    );
    // An order to create the share may still be on its way, from a call that has given up.
    if (share === 0) await requests.ask({ kind: 'delete', share, absentName: name }, this.#deadlineMs);
    if (share === 0 || share !== id) return false;
    try {
      await requests.ask({ kind: 'delete', share, absentName: '' }, this.#deadlineMs);
    } catch (failure) {
      if (!(failure instanceof RefusedError && failure.reason === 'unavailable')) throw failure;
      const advice = `To delete this share and no later one, call delete('${name}', ${share}).`;
      throw new RefusedError(refused('unavailable', `${failure.message} ${advice}`));
    }
    // This process drops its own copy at once, or it would be given that if it created the name again.
    this.#engine.onMessage({ kind: 'deleted', shares: [share] });
    return true;
  }

  /** Asks the cluster which share has a name, which group holds it, and which server leads that. */
  async locate(name: string): Promise<ShareLocation> {
    requireSendable([name]);
    const { share, group, leader } = await this.#engine.requests.ask({ kind: 'locate', name }, this.#deadlineMs);
    return { id: share, group, leader };
  }

  /**
   * Creates a named consumer, and opens its feed. It rejects with a `ConsumerExistsError` if the name is taken. Do this once, when the
   * consumer is first deployed. A program that does it at each start is not told if its consumer has been lost. No share need be open.
   *
   * @param pattern a share's name, in which each `*` stands for any run of characters. It also matches shares that are created later, so
   * one of the token's grants must cover all of it. A consumer keeps its pattern for life
   */
  async createFeed(consumer: string, pattern: string, { start = 'oldest' }: FeedOptions = {}): Promise<Feed> {
    if (start !== 'oldest' && start !== 'now')
      throw new TypeError(`A feed starts at 'oldest' or 'now', not at '${start}'.`);
    const serial = 2 ** 52 + Math.floor(Math.random() * 2 ** 52);
    const feed = await this.#askForFeed({ kind: 'createFeed', consumer, pattern, fromNow: start === 'now', serial });
    if (!feed) throw new ConsumerExistsError(consumer);
    return feed;
  }

  /**
   * Opens the feed of a consumer, at the position that it last acknowledged. It rejects with a `NoSuchConsumerError` if that was never
   * created, or has been removed or lost. No share need be open.
   *
   * @param pattern must be the one with which the consumer was created
   */
  async feed(consumer: string, pattern: string, ...rest: []): Promise<Feed> {
    if (rest.length > 0) throw new TypeError("A consumer's start is given once, to createFeed. Leave it out here.");
    const feed = await this.#askForFeed({ kind: 'resumeFeed', consumer, pattern });
    if (!feed) throw new NoSuchConsumerError(consumer, pattern);
    return feed;
  }

  /** Version 10 has one request that both opens and creates, so there a look at the list comes first. */
  async #askForFeed(question: Extract<Question, { kind: 'createFeed' | 'resumeFeed' }>): Promise<Feed | undefined> {
    const { consumer, pattern } = question;
    requireSendable([consumer, pattern]);
    const { requests, calls, views } = this.#engine;
    const isOld = calls.version < FIRST_VERSION_WITH_CREATE_FEED;
    const creates = question.kind === 'createFeed';
    if (isOld && (await this.consumers()).some(({ name }) => name === consumer) === creates) return undefined;
    const opened = await requests.ask(
      isOld ? { kind: 'openFeed', consumer, pattern, fromNow: creates && question.fromNow } : question,
      this.#deadlineMs,
    );
    return opened.consumers[0] && new Feed(requests, this.#deadlineMs, opened, views.latest.origin);
  }

  /**
   * Tells who has changed some shares, when, and from what to what. It gives the commits that match, the oldest first, each with only the
   * changes that match. The deletion of a share counts too. No share need be open. It takes as long as the stores need to go through all commits
   * of that span, and throws a `NotRetainedError` if the query names a moment before the start of the history.
   */
  history(pattern: string, query: HistoryQuery = {}): AsyncIterable<FeedCommit> {
    return this.#pastOf(pattern).history(query);
  }

  /**
   * Resolves to the shares of a pattern as they were. It fetches them without opening them, and undoes the commits since. A share
   * that was created later is empty. One that has been deleted since is among the `unavailableShares`, and only a backup has its objects. It
   * rejects with a `NotRetainedError` if the history does not reach back so far.
   *
   * @param moment a time of day by the servers' clocks, or a cluster time, such as that of a commit or of a snapshot
   */
  async snapshotAt(moment: Date | number, pattern: string): Promise<Snapshot> {
    return this.#pastOf(pattern).snapshotAt(moment);
  }

  #pastOf(pattern: string): Past {
    requireSendable([pattern]);
    return new Past(this.#engine.requests, this.#deadlineMs, pattern, this.#engine.views.latest.origin);
  }

  /** Lists this identity's consumers, or for an admin all, by name. */
  async consumers(): Promise<FeedConsumer[]> {
    return consumersIn(await this.#engine.requests.ask({ kind: 'listConsumers' }, this.#deadlineMs));
  }

  /** Has the cluster forget a consumer and its position, and tells whether this identity could see one of that name. */
  async removeConsumer(consumer: string): Promise<boolean> {
    const { requests } = this.#engine;
    const { consumers } = await requests.ask({ kind: 'listConsumers' }, this.#deadlineMs);
    // The request names the serial number, since it may be repeated after another consumer has taken the name.
    const serial = consumers.find(({ name }) => name === consumer)?.serial;
    if (serial !== undefined) await requests.ask({ kind: 'removeConsumer', consumer, serial }, this.#deadlineMs);
    return serial !== undefined;
  }

  /** Returns the newest copy of all open shares. It is always consistent, and its age says how stale it may be. Inside a body it throws. */
  snapshot(): Snapshot {
    requireOutsideBody(
      'A body cannot take a snapshot, as its commit would not be checked against that. Read from the transaction instead.',
    );
    return this.#engine.views.latest;
  }

  /**
   * Returns the newest snapshot in which no share was unavailable. Usually that is `snapshot()`. While a part of the cluster is down, it
   * is the only way to the last contents of that part's shares. All its shares are equally old, as `ageMs` tells. Do not combine it with a
   * newer snapshot: something that has moved could be in both. Inside a transaction's body it throws.
   */
  lastWholeSnapshot(): Snapshot {
    requireOutsideBody(
      'A transaction cannot read the last whole snapshot, as its commit would not be checked against it.',
    );
    return this.#engine.views.lastWhole;
  }

  /**
   * Runs the body on the local copy, and resolves to its value once the commit is durable and visible here.
   *
   * The body must be synchronous, and may run more than once, so keep side effects out of it. If it throws, nothing is
   * written, and that is thrown on once the cluster has confirmed what it read. Any outcome but a commit rejects, with an `AbortedError`, a `RefusedError` or an `OutcomeUnknownError`.
   * A commit that is durable, but not visible here by the deadline, rejects with a `CommittedNotInViewError`.
   */
  transact<T>(body: (tx: Transaction) => T, options: TransactionOptions = {}): Promise<T> {
    // Not async, so that a nested call throws into the outer body and leaves no rejected promise behind.
    return this.#valueOf(this.tryTransact(body, options));
  }

  async #valueOf<T>(pending: Promise<Outcome<T>>): Promise<T> {
    const outcome = await pending;
    switch (outcome.status) {
      case 'committed':
        if (!outcome.visible) throw new CommittedNotInViewError(outcome);
        return outcome.value;
      case 'aborted':
        throw new AbortedError(outcome);
      case 'refused':
        throw new RefusedError(outcome);
      case 'unknown':
        throw new OutcomeUnknownError(outcome.id, outcome.value);
    }
  }

  /** Is like `transact`, but resolves to any of the four outcomes. It rejects only with what the body throws, a `ShareDeletedError`, or its signal's reason. */
  tryTransact<T>(body: (tx: Transaction) => T, options: TransactionOptions = {}): Promise<Outcome<T>> {
    requireOutsideBody();
    const { label = '', longRunning } = options;
    if (label.length > MAX_LABEL_LENGTH)
      throw new RangeError(`A label has at most ${MAX_LABEL_LENGTH} characters. Shorten '${label}'.`);
    requireWellFormed(label);
    if (longRunning && !(longRunning.bodyMs > 0)) throw new RangeError('longRunning.bodyMs must be positive.');
    const deadlineMs = options.deadlineMs ?? this.#deadlineMs + (longRunning?.bodyMs ?? 0);
    requireNumbers({ deadlineMs, after: options.after ?? 0 });
    const commit = (observer?: CallObserver) => this.#engine.calls.run(body, { ...options, deadlineMs }, observer);
    return options.optimistic ? this.#pending.show(commit) : commit();
  }

  /**
   * Returns an id to store before its transaction is run, so that the outcome can be resolved after a crash. Outcomes are kept from now on.
   * It throws a `RefusedError` as unavailable if the cluster's time has not been heard for four minutes, as just after a laptop has woken.
   */
  newTransactionId(): TransactionId {
    const { ids, connection } = this.#engine;
    return ids.mintForLater(connection.clusterTime);
  }

  /** Finds out what became of a transaction, and makes that final. Ask again if the answer is `unknown`. */
  async resolve(id: TransactionId): Promise<Resolution> {
    parseId(id); // Rejects text that is no id, before it is kept to be sent again.
    try {
      const { resolution, time, returned } = await this.#engine.requests.ask({ kind: 'resolve', id }, this.#deadlineMs);
      if (resolution !== 'committed') return { status: resolution };
      return { status: resolution, time, ...(returned.length > 0 && { results: valuesIn(returned) }) };
    } catch (failure) {
      if (failure instanceof RefusedError && failure.reason === 'unavailable') return { status: 'unknown' };
      throw failure;
    }
  }

  /**
   * Calls the watcher with all objects as added, and then after each change to an open share. One call may stand for several commits,
   * never for part of one. What it throws is logged to the console, and it stays subscribed. It is also called when a share becomes
   * unavailable or is deleted. When an unavailable one is back, its changes are those since the watcher last saw it.
   * A share that has been opened, also again after a close, comes with all its objects as added.
   */
  watch(watcher: (snapshot: Snapshot, changes: Changes) => void): Unsubscribe {
    const unsubscribe = this.watchWithoutKeepingRanges(watcher);
    this.#engine.openings.watchers.add(unsubscribe);
    return () => {
      this.#engine.openings.watchers.delete(unsubscribe);
      unsubscribe();
    };
  }

  /** @internal It suits a watcher that keeps no copy of its own. */
  watchWithoutKeepingRanges(watcher: (snapshot: Snapshot, changes: Changes) => void): Unsubscribe {
    requireOutsideBody('A body cannot start a watcher, as it may run again.');
    const { views, viewListeners, beforeDeletion } = this.#engine;
    const served = new Watcher(views, watcher, () => beforeDeletion.has(keep) && this.state !== 'closed');
    const keep = () => served.keepLatest();
    beforeDeletion.add(keep);
    const unsubscribe = viewListeners.add(() => served.run());
    viewListeners.notify();
    return () => {
      beforeDeletion.delete(keep);
      unsubscribe();
    };
  }

  /**
   * Gives the listener the query's result now, and again whenever something that the query read has changed. While the query has no
   * result, as when it meets a doubt or an unavailable share, the listener is given undefined. Stop showing the last result then,
   * as it does not fit those of other queries.
   */
  liveQuery<T>(query: (context: ReadContext) => T, listener: (result: T | undefined) => void): Unsubscribe;
  /** Does the same, but while there is no result it gives `onNoResult` what the query threw, and does not call the listener. */
  liveQuery<T>(
    query: (context: ReadContext) => T,
    listener: (result: T) => void,
    onNoResult: (obstacle: unknown) => void,
  ): Unsubscribe;
  liveQuery<T>(
    query: (context: ReadContext) => T,
    listener: (result: T) => void,
    onNoResult: (obstacle: unknown) => void = () => listener(undefined as T),
  ): Unsubscribe {
    requireOutsideBody('A body cannot start a live query, as it may run again.');
    const live = new LiveQuery(query);
    let delivered: QueryResult<T> | undefined;
    const deliver = (result: QueryResult<T>) => {
      const areRows = (result.value instanceof Map || Array.isArray(result.value)) && Object.isFrozen(result.value);
      if (result === delivered || (areRows && result.value === delivered?.value)) return;
      delivered = result;
      if ('obstacle' in result) onNoResult(result.obstacle);
      else listener(result.value);
    };
    const refresh = () => {
      let result;
      try {
        result = this.queries.resultOf(live);
      } catch (failure) {
        if (delivered && !('obstacle' in delivered)) deliver({ obstacle: failure });
        throw failure;
      }
      deliver(result);
    };
    refresh();
    return this.queries.add(live, refresh);
  }

  /** Returns a lease on a key, which a transaction can then acquire. Its entry outlasts the last word from this process by `ttlMs`. */
  lease<K, V>(map: SharedMap<K, V>, key: K, { ttlMs = 5000 } = {}): Lease<V> {
    return new Lease(this.#engine, map as SharedMap<unknown, V>, key, ttlMs);
  }

  /** Calls the listener after each change of `state` from now on. */
  watchState(listener: (state: ConnectionState) => void): Unsubscribe {
    let seen = this.state;
    return this.#engine.tickListeners.add(() => {
      if (this.state !== seen) listener((seen = this.state));
    });
  }

  /** Runs an operator's command, such as `status`, and returns its JSON. It takes the admin right. */
  async admin<T = unknown>(command: string, parameters: object = {}): Promise<T> {
    const question = { kind: 'admin', command, arguments: JSON.stringify(parameters) } as const;
    return JSON.parse((await this.#engine.requests.ask(question, this.#deadlineMs)).result);
  }

  /** Ends the connection. Transactions that were sent and not yet answered end as unknown. */
  close(): void {
    const { connection, ids, leases } = this.#engine;
    const last = ids.lastAcknowledgement();
    if (last) connection.sendAtOnce({ kind: 'acknowledge', id: last.id, acknowledgement: last });
    connection.close('The connection has been closed.', leases.closeAll());
  }

  async #open(names: string | readonly string[], create: boolean, ranges?: readonly Range[]): Promise<Share | Share[]> {
    const [asked, startMs] = [[names].flat(), performance.now()];
    requireSendable(asked);
    if (create && asked.length > 0) {
      // Any process's deletion that got no answer may still be on its way, and must not strike a share that this returns.
      await this.#engine.requests.ask({ kind: 'keep', names: [...new Set(asked)] }, this.#deadlineMs);
    }
    const shares = await this.#engine.openings.open(
      asked,
      keysOf(ranges),
      create,
      this.#deadlineMs - (performance.now() - startMs),
    );
    const handles = shares.map((share) => this.#handleOn(share));
    if (handles.every(({ isDeleted }) => !isDeleted)) return typeof names === 'string' ? handles[0]! : handles;
    // The notice of a deletion comes just after the frame that has ended the opening.
    return this.#open(names, create, ranges).finally(() => handles.forEach((handle) => handle.close()));
  }

  #handleOn(hold: Hold): Share {
    return new Share(hold.identity, () => this.#engine.releaseShare(hold));
  }
}
