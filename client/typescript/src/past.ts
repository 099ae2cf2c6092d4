import { Moment } from './connection/moment.js';
import type { Requests } from './connection/requests.js';
import { HawserError, NoSuchShareError, NotRetainedError, ShareDeletedError } from './errors.js';
import {
  type FeedChange,
  type FeedCommit,
  readChanges,
  readRecords,
  readStamp,
  withoutGeneration,
} from './feed-commit.js';
import { Feed, nameOf } from './feed.js';
import { type Key, MAX_KEY_BYTES } from './kernel/keys.js';
import { Reader } from './kernel/reader.js';
import { put, remove, type Tree } from './kernel/tree.js';
import { applyChange, readChange } from './kernel/writes.js';
import { revived } from './values/types.js';
import { ShareCopy } from './view/share-copy.js';
import { ShareIdentity } from './view/share-identity.js';
import { Snapshot } from './view/snapshot.js';
import { covers, endOfTime, type HistoryPosition, LAST_PART, timeOf } from './wire/history.js';
import type { ListedShare } from './wire/messages.js';
import type { Incoming } from './wire/to-process.js';

const PAGE_BYTES = 1 << 20;
const SHARES_AT_ONCE = 32;
const END_OF_KEYS = '\xff';
/** A moment that lies less far in the future is taken for the present. */
const MAX_CLOCK_ERROR_MS = 60_000;
/** Clocks that differ by no more are not taken to contradict each other. */
const SKEW_MS = 10_000;
/** As the known version, this lets the answer leave out the shares, so that it does not need the directory. */
const TIMES_ONLY = Number.MAX_SAFE_INTEGER;

/** Narrows a search of the history. */
export interface HistoryQuery {
  readonly collection?: string;
  readonly key?: FeedChange['key'];
  /** Only the commits after this moment. */
  readonly since?: Date;
  /** Only the commits up to this moment. */
  readonly until?: Date;
}

const after = (time: number): HistoryPosition => ({ commit: endOfTime(time), part: LAST_PART });

/** A text that no key could have is left to the comparison here. */
function sendable(parts: readonly unknown[]): string {
  const text = parts.map((part) => String(revived(part))).join(' ');
  return text.length > MAX_KEY_BYTES || /\p{Surrogate}/u.test(text) ? '' : text;
}

class PastSnapshot extends Snapshot {
  readonly #initialAgeMs: number;

  constructor(origin: symbol, time: number, present: number, copies: ShareCopy[], deleted: ReadonlySet<string>) {
    const byName = new Map(copies.filter(({ name }) => !deleted.has(name)).map((copy) => [copy.name, copy]));
    super(
      origin,
      time,
      byName,
      new Moment(),
      Array.from(deleted, (name) => new ShareIdentity(name, 0)),
    );
    this.#initialAgeMs = (present - time) / 1000;
  }

  override get ageMs(): number {
    return this.#initialAgeMs + super.ageMs;
  }

  override copyOf(share: string): ShareCopy {
    if (this.unavailableShares.includes(share)) throw new ShareDeletedError(share);
    return super.copyOf(share);
  }
}

/** @internal Reads the history without a consumer. */
export class Past {
  constructor(
    private readonly requests: Requests,
    private readonly deadlineMs: number,
    private readonly pattern: string,
    private readonly origin: symbol,
  ) {}

  async *history({ collection, key, since, until }: HistoryQuery): AsyncGenerator<FeedCommit> {
    const { pattern } = this;
    const { history, latest } = await this.#present(TIMES_ONLY);
    const end = until ? Math.min(latest, (await this.#find(until)).time) : latest;
    const from = since && (await this.#find(since));
    const start = from ? (from.laterAfter ?? from.time) : await this.#startBy(Infinity);
    if (start >= end) return;
    const consumers = [{ name: 'history', serial: 0, pattern, owner: 0n, identity: '', position: after(start) }];
    const feed = new Feed(
      this.requests,
      this.deadlineMs,
      {
        kind: 'consumers',
        request: 0,
        history,
        lagsMicros: [0],
        time: end,
        consumers,
      },
      this.origin,
      { collection: sendable([collection ?? '']), key: sendable([key ?? ''].flat()) },
    );
    const matches = (change: FeedChange) =>
      (collection === undefined || change.collection === collection) && (key === undefined || change.hasKey(key));
    const isInSpan = ({ time, timeOfDay }: FeedCommit) =>
      time <= end && !(until && timeOfDay > until) && (!from || time > from.time || timeOfDay > since);
    const sharesWithMatches = new Set([pattern]);
    for await (const { commits, isCaughtUp } of feed) {
      for (const commit of commits.filter(isInSpan)) {
        const changes = commit.changes.filter(matches);
        for (const { share } of changes) sharesWithMatches.add(share);
        const endsAMatch = commit.deletedShares.some((share) => key === undefined || sharesWithMatches.has(share));
        if (changes.length > 0 || endsAMatch) yield { ...commit, changes };
      }
      if (isCaughtUp) return;
    }
  }

  /** Starts from copies of the present. Each key that has changed since gets the object that its first later change found. */
  async snapshotAt(moment: Date | number): Promise<Snapshot> {
    const asked = typeof moment === 'number' ? moment : await this.#timeAt(moment);
    const { shares, latest } = await this.#present();
    if (!Number.isSafeInteger(asked) || asked < 0 || asked > latest + 1000 * MAX_CLOCK_ERROR_MS) {
      throw new RangeError(`${asked} is no cluster time so far. For a time of day, pass a Date.`);
    }
    // The feed has a restore's writes, but what they found is not what the shares once held.
    if (asked < latest) await this.#startBy(asked);
    const time = Math.min(asked, latest);
    const byId = new Map<number, ListedShare & { tree: Tree; undone: Set<Key> }>();
    const deleted = new Set<string>();
    for (let from = 0; from < shares.length; from += SHARES_AT_ONCE) {
      const copying = shares.slice(from, from + SHARES_AT_ONCE).map(async (share) => {
        try {
          byId.set(share.id, { ...share, tree: await this.#copy(share, time), undone: new Set() });
        } catch (failure) {
          if (!(failure instanceof NoSuchShareError)) throw failure;
          deleted.add(share.name);
        }
      });
      await Promise.all(copying);
    }

    const present = (await this.#present()).latest;
    for (let position = after(time); !covers(position.commit, present);) {
      const { page } = await this.#page(position);
      for (const { record } of readRecords(page.records)) {
        readStamp(record);
        for (const { id, change, before, deletesShare } of readChanges(record)) {
          const share = byId.get(id);
          if (deletesShare) {
            if (!share) deleted.add(withoutGeneration(page.names.get(id)!));
          } else if (share && !share.undone.has(change.key)) {
            share.undone.add(change.key);
            share.tree = before ? put(share.tree, change.key, before) : remove(share.tree, change.key);
          }
        }
      }
      position = page.through;
    }

    if (byId.size + deleted.size === 0 && !this.pattern.includes('*')) throw new NoSuchShareError(this.pattern);
    const copies = shares
      .flatMap(({ id }) => byId.get(id) ?? [])
      .map(({ id, name, generation, tree }) => new ShareCopy(id, new ShareIdentity(name, generation), tree));
    return new PastSnapshot(this.origin, time, present, copies, deleted);
  }

  /**
   * Finds the cluster time at which the shares had every commit that was stamped by the moment. Where stamps do not rise, that takes in
   * later ones. It rejects if one of those was stamped much later than a commit that takes it in, as nothing shows which clock was right.
   */
  async #timeAt(moment: Date): Promise<number> {
    const { time: end, laterAfter = end } = await this.#find(moment);
    let [last, lastMs, firstLater, highestLaterMs] = [laterAfter, Infinity, Infinity, -Infinity];
    let isAmbiguous = false;
    let previous = '';
    for (let position = after(laterAfter); !covers(position.commit, end);) {
      const { page } = await this.#page(position);
      for (const { record, commit } of readRecords(page.records)) {
        // Each group stamps its own part of a commit, and the first part's stamp is the commit's.
        if (commit === previous || timeOf(commit) > end) continue;
        previous = commit;
        const [time, stampMs] = [timeOf(commit), readStamp(record).timeOfDay.getTime()];
        if (stampMs <= moment.getTime()) [last, lastMs] = [time, time === last ? Math.min(lastMs, stampMs) : stampMs];
        else [firstLater, highestLaterMs] = [Math.min(firstLater, time), Math.max(highestLaterMs, stampMs)];
        isAmbiguous ||= time === last && highestLaterMs - lastMs > SKEW_MS;
      }
      position = page.through;
    }
    if (!isAmbiguous) return last;
    throw new HawserError(
      `${moment.toISOString()} is ambiguous, as a server's clock was wrong. Give a cluster time: ${firstLater - 1} has no ` +
        `commit that was stamped later, and ${last} has all that were stamped by then.`,
    );
  }

  async #page(position: HistoryPosition): Promise<Incoming<'feedPage'>> {
    const question = { kind: 'readFeed', pattern: this.pattern, after: position, maxBytes: PAGE_BYTES } as const;
    return this.#retained(await this.requests.ask(question, this.deadlineMs));
  }

  /** Each piece is of a time of its own, which is at least the given one. */
  async #copy({ name, generation }: ListedShare, time: number): Promise<Tree> {
    let tree: Tree;
    for (let from = ''; from < END_OF_KEYS;) {
      const selection = { from, to: END_OF_KEYS, limit: Infinity, backwards: false };
      const { extract: piece } = await this.requests.ask(
        { kind: 'fetch', share: name, generation, time, latest: false, selection },
        this.deadlineMs,
      );
      if (piece.through < time) continue; // The gateway's clock had not got so far.
      for (const input = new Reader(piece.objects); input.hasMore;) tree = applyChange(tree, readChange(input));
      from = piece.range.to;
    }
    return tree;
  }

  #present(knownVersion = 0): Promise<Incoming<'present'>> {
    return this.requests.ask({ kind: 'askPresent', pattern: this.pattern, knownVersion }, this.deadlineMs);
  }

  async #find(moment: Date): Promise<Incoming<'timeFound'>> {
    if (!(moment instanceof Date) || !(moment.getTime() <= Date.now() + MAX_CLOCK_ERROR_MS)) {
      throw new RangeError(`${String(moment)} is not a Date in the past.`);
    }
    // A commit's time of day is rounded down to its millisecond, and that Date must still have the commit.
    const timeOfDayMicros = Math.max(0, moment.getTime() * 1000 + 999);
    const reply = await this.requests.ask({ kind: 'findTime', timeOfDayMicros }, this.deadlineMs);
    return this.#retained(reply);
  }

  /** Finds the time after which the history starts, and rejects if that is later than the given one. */
  async #startBy(time: number): Promise<number> {
    const reply = await this.requests.ask({ kind: 'findTime', timeOfDayMicros: 0 }, this.deadlineMs);
    const start = reply.kind === 'notRetained' ? reply.wholeAfter : 0;
    if (start > time) await this.#retained(reply);
    return start;
  }

  async #retained<Reply extends { kind: 'feedPage' | 'timeFound' }>(
    reply: Reply | Incoming<'notRetained'>,
  ): Promise<Reply> {
    if (reply.kind !== 'notRetained') return reply;
    const { history } = await this.#present(TIMES_ONLY);
    throw new NotRetainedError(undefined, `${nameOf(history)}-${endOfTime(reply.wholeAfter)}`);
  }
}
