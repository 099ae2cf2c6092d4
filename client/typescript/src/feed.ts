import type { Requests } from './connection/requests.js';
import { NotRetainedError } from './errors.js';
import { ALL_COLLECTIONS, type FeedCommit, readRecords, RecordedCommit } from './feed-commit.js';
import { Snapshot } from './view/snapshot.js';
import { BEFORE_RESTORE, covers, endOfTime, type HistoryPosition, LAST_PART } from './wire/history.js';
import type { ConsumerEntry } from './wire/messages.js';
import { hex } from './wire/id.js';
import type { Incoming } from './wire/to-process.js';

const QUIET_MS = 1_000;

/** Verdicts and frames wait behind a page, so pages grow only while they arrive quickly. */
const [LEAST_PAGE_BYTES, MOST_PAGE_BYTES, QUICK_MS] = [16 << 10, 1 << 20, 400];

const POSITION = /^([0-9a-f]{16})-((?:[0-7][0-9a-f]{15}){2}[0-9a-f]{16}[0-7][0-9a-f]{15})$/;

export interface FeedOptions {
  /** Where the new consumer begins. The default is the oldest commit from which the history is whole. */
  readonly start?: 'oldest' | 'now';
}

export interface FeedBatch {
  readonly commits: readonly FeedCommit[];
  /** It lies after all of them. */
  readonly position: string;
  /** Whether the feed has now given every commit that was confirmed before it was opened. */
  readonly isCaughtUp: boolean;
}

/** A consumer of the history, as the cluster knows it. */
export interface FeedConsumer {
  readonly name: string;
  readonly pattern: string;
  /** The identity that created it. Only that and admins may use it. */
  readonly identity: string;
  /** The latest that it has acknowledged. */
  readonly position: string;
  readonly lagMs: number;
}

export const nameOf = (cluster: bigint) => hex(BigInt.asUintN(64, cluster), 16);

const TIME_DIGITS = 16;

export const consumersIn = ({ history, consumers, lagsMicros }: Incoming<'consumers'>): FeedConsumer[] =>
  consumers.map(({ name, pattern, identity, position: { commit } }, index) => ({
    name,
    pattern,
    identity,
    position: `${nameOf(history)}-${commit}`,
    lagMs: lagsMicros[index]! / 1000,
  }));

/** What a search of the history wants. Its pages lack most other changes. */
interface Search {
  readonly collection?: string;
  readonly key?: string;
}

/**
 * A named consumer's way through the cluster's history. It gives every commit to the shares of a pattern, whole and in order, and never
 * leaves one out in silence. It holds nothing open. A position is the same text as in Java, and those of one cluster sort as their commits do.
 */
export class Feed implements AsyncIterable<FeedBatch> {
  readonly #requests: Requests;
  readonly #deadlineMs: number;
  readonly #origin: symbol;
  readonly #search: Search;
  /** The cluster in which the history began. */
  readonly #cluster: string;
  readonly #consumer: ConsumerEntry;
  readonly #presentAtOpening: number;
  #delivered: string;
  #received: HistoryPosition;
  /** The commit within which the last page ended. */
  #unfinished: RecordedCommit | undefined;
  #pageBytes = LEAST_PAGE_BYTES;
  #isReading = false;
  #collections: readonly string[];

  /** @internal */
  constructor(
    requests: Requests,
    deadlineMs: number,
    opened: Incoming<'consumers'>,
    origin: symbol,
    search: Search = {},
  ) {
    this.#search = search;
    this.#collections = [search.collection?.length ? search.collection : ALL_COLLECTIONS];
    this.#origin = origin;
    this.#requests = requests;
    this.#deadlineMs = deadlineMs;
    this.#cluster = nameOf(opened.history);
    this.#consumer = opened.consumers[0]!;
    this.#presentAtOpening = opened.time;
    this.#received = this.#consumer.position;
    this.#delivered = this.#received.commit;
  }

  /**
   * Shows only the changes to the collections of these names from now on, and leaves out the commits that have none and delete no share.
   * `'*'` stands for all of the applications' collections, which is the default. Hawser's own, such as `$leases`, must be named.
   */
  only(...collections: string[]): this {
    if (collections.length === 0 || collections.some((name) => typeof name !== 'string' || !/^[^/]{1,100}$/.test(name)))
      throw new TypeError("Give the names of one or more collections, or '*' for all, each as an argument.");
    this.#collections = collections;
    return this;
  }

  /** The position after the last batch. */
  get position(): string {
    return `${this.#cluster}-${this.#delivered}`;
  }

  /**
   * Resolves to the next commits. If there are none for about a second, the batch is empty. Keep its position like any other, or a consumer
   * of quiet shares would fall behind the retention. It rejects with a `NotRetainedError` if the history after the position is gone, and
   * with a `RefusedError` if the cluster has not answered by the deadline. The feed is then where it was, and may be asked again.
   */
  async next(): Promise<FeedBatch> {
    this.#requireNoRead();
    this.#isReading = true;
    try {
      const [untilMs, wasCaughtUp] = [performance.now() + QUIET_MS, covers(this.#delivered, this.#presentAtOpening)];
      for (;;) {
        const commits = this.#take(await this.#askForPage());
        const isCaughtUp = covers(this.#delivered, this.#presentAtOpening);
        if (commits.length > 0 || isCaughtUp !== wasCaughtUp || performance.now() >= untilMs) {
          return { commits, position: this.position, isCaughtUp };
        }
      }
    } finally {
      this.#isReading = false;
    }
  }

  async *[Symbol.asyncIterator](): AsyncIterator<FeedBatch> {
    for (;;) yield await this.next();
  }

  /** Has the cluster keep the position, unless it keeps a later one. Its warnings go by this, even if you keep positions yourself. */
  async acknowledge(position: string): Promise<void> {
    const { name: consumer, serial } = this.#consumer;
    await this.#requests.ask(
      { kind: 'keepPosition', consumer, serial, position: this.#parse(position) },
      this.#deadlineMs,
    );
  }

  /** Goes on after the position, which may be earlier or later than the present one. */
  seek(position: string): void {
    this.#requireNoRead();
    this.#received = this.#parse(position);
    this.#delivered = this.#received.commit;
    this.#unfinished = undefined;
  }

  /**
   * Goes on at once with the commits that follow a snapshot of this connection, such as one that has been copied. It resolves to the
   * position to store with the copy, which names the last commit before it, so that a rollback is noticed.
   */
  seekAfter(snapshot: Snapshot): Promise<string> {
    if (!(snapshot instanceof Snapshot))
      throw new TypeError(
        'Pass the snapshot itself, and not its time. To go on in a later process, store the position, and call seek.',
      );
    if (snapshot.origin !== this.#origin)
      throw new RangeError(
        "The snapshot is of another connection, whose times may mean other commits. Take it from the feed's own.",
      );
    this.seek(`${this.#cluster}-${endOfTime(snapshot.time)}`);
    const named = this.#name(this.#received);
    named.catch(() => {}); // A caller that stores no position need not wait for it.
    return named;
  }

  async #name(after: HistoryPosition): Promise<string> {
    const { pattern } = this.#consumer;
    const reply = await this.#requests.ask({ kind: 'readFeed', pattern, after, maxBytes: 0 }, this.#deadlineMs);
    const isNamed =
      reply.kind === 'feedPage' && reply.page.through.commit.startsWith(after.commit.slice(0, TIME_DIGITS));
    const named = isNamed ? reply.page.through : after;
    if (this.#received === after) [this.#received, this.#delivered] = [named, named.commit];
    return `${this.#cluster}-${named.commit}`;
  }

  #requireNoRead(): void {
    if (this.#isReading) throw new TypeError("Await the feed's next() before you call it again, or seek.");
  }

  #parse(position: string): HistoryPosition {
    const [, cluster, commit] = POSITION.exec(position) ?? [];
    if (!commit) {
      throw new TypeError(
        `'${position}' is not the position of a feed, which has 81 characters. Check how it was stored.`,
      );
    }
    if (cluster !== this.#cluster) {
      // The consumer has come with the restore, so its next read names the position at which the new history begins.
      if (this.#consumer.position.commit === BEFORE_RESTORE) return this.#consumer.position;
      throw new RangeError(
        `The position is from cluster ${cluster}, and this is cluster ${this.#cluster}. A cluster that was restored from a backup has ` +
          'none of the earlier history. Copy the shares afresh, and go on from there.',
      );
    }
    return { commit, part: LAST_PART };
  }

  async #askForPage(): Promise<Incoming<'feedPage'>> {
    const [{ name, pattern }, maxBytes, startMs] = [this.#consumer, this.#pageBytes, performance.now()];
    this.#pageBytes = Math.max(LEAST_PAGE_BYTES, maxBytes / 4);
    const reply = await this.#requests.ask(
      { kind: 'readFeed', pattern, after: this.#received, maxBytes, ...this.#search },
      this.#deadlineMs,
    );
    if (performance.now() - startMs < QUICK_MS) this.#pageBytes = Math.min(MOST_PAGE_BYTES, 2 * maxBytes);
    if (reply.kind === 'feedPage') return reply;
    throw new NotRetainedError(name, `${this.#cluster}-${endOfTime(reply.wholeAfter)}`);
  }

  #take({ page: { through, names, records } }: Incoming<'feedPage'>): FeedCommit[] {
    const commits = this.#unfinished ? [this.#unfinished] : [];
    for (const { record, commit } of readRecords(records)) {
      if (commits.at(-1)?.place !== commit) commits.push(new RecordedCommit(this.#cluster, commit));
      commits.at(-1)!.add(record, names);
    }
    const isWithinCommit = through.part !== LAST_PART;
    this.#unfinished = isWithinCommit && commits.at(-1)?.place === through.commit ? commits.pop() : undefined;
    this.#received = through;
    this.#delivered = isWithinCommit ? (commits.at(-1)?.place ?? this.#delivered) : through.commit;
    return commits
      .map((commit) => commit.finish(this.#collections))
      .filter(
        ({ changes, deletedShares }) =>
          this.#collections.includes(ALL_COLLECTIONS) || changes.length + deletedShares.length > 0,
      );
  }
}
