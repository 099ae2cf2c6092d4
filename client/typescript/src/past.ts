import { Moment } from './connection/moment.js';
import type { Requests } from './connection/requests.js';
import { NoSuchShareError, NotRetainedError, ShareDeletedError } from './errors.js';
import {
  type FeedChange,
  type FeedCommit,
  readChanges,
  readRecords,
  readStamp,
  withoutGeneration,
} from './feed-commit.js';
import { Feed, nameOf } from './feed.js';
import type { Hawser } from './hawser.js';
import type { Key } from './kernel/keys.js';
import { put, remove } from './kernel/tree.js';
import { objectAfter } from './kernel/writes.js';
import type { Share } from './share.js';
import { ShareCopy } from './view/share-copy.js';
import { ShareIdentity } from './view/share-identity.js';
import { Snapshot } from './view/snapshot.js';
import { endOfTime, type HistoryPosition, LAST_PART, wholeTimeOf } from './wire/history.js';
import type { Incoming } from './wire/to-process.js';

const PAGE_BYTES = 1 << 20;
/** A moment that lies less far in the future is taken for the present. */
const MAX_CLOCK_ERROR_MS = 60_000;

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
const textOf = (key: FeedChange['key']) => JSON.stringify([key].flat().map(String));

class PastSnapshot extends Snapshot {
  readonly #initialAgeMs: number;

  constructor(time: number, present: number, copies: ShareCopy[], deleted: ReadonlySet<string>) {
    const byName = new Map(copies.filter(({ name }) => !deleted.has(name)).map((copy) => [copy.name, copy]));
    super(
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
    private readonly hawser: Hawser,
    private readonly requests: Requests,
    private readonly connection: { readonly cluster: bigint },
    private readonly deadlineMs: number,
    private readonly pattern: string,
  ) {}

  async *history({ collection, key, since, until }: HistoryQuery): AsyncGenerator<FeedCommit> {
    const { pattern } = this;
    const { cluster, latest } = await this.#present();
    const end = until ? Math.min(latest, await this.#timeAt(until)) : latest;
    const start = since ? await this.#timeAt(since) : await this.#oldestTime();
    if (start >= end) return;
    const consumers = [{ name: 'history', serial: 0, pattern, owner: 0n, identity: '', position: after(start) }];
    const feed = new Feed(this.requests, this.connection, this.deadlineMs, {
      kind: 'consumers',
      request: 0,
      cluster,
      time: end,
      consumers,
    });
    const matches = (change: FeedChange) =>
      (collection === undefined || change.collection === collection) &&
      (key === undefined || textOf(change.key) === textOf(key));
    const sharesWithMatches = new Set([pattern]);
    for await (const { commits, isCaughtUp } of feed) {
      for (const commit of commits.filter(({ time }) => time <= end)) {
        const changes = commit.changes.filter(matches);
        for (const { share } of changes) sharesWithMatches.add(share);
        const endsAMatch = commit.deletedShares.some((share) => key === undefined || sharesWithMatches.has(share));
        if (changes.length > 0 || endsAMatch) yield { ...commit, changes };
      }
      if (isCaughtUp) return;
    }
  }

  /**
   * Starts from copies of the present. Each key that has changed since gets the object that its first later change found. The copies can also
   * be a little older than the moment, and are then rolled forward.
   */
  async snapshotAt(moment: Date | number): Promise<Snapshot> {
    const time = typeof moment === 'number' ? moment : await this.#timeAt(moment);
    const { shares, latest } = await this.#present();
    if (!Number.isSafeInteger(time) || time < 0 || time > latest + 1000 * MAX_CLOCK_ERROR_MS) {
      throw new RangeError(`${time} is no cluster time so far. For a time of day, pass a Date.`);
    }
    const deleted = new Set(shares.map(({ name }) => name));
    const opened = await this.#open([...deleted]);
    const view = this.hawser.snapshot();
    for (const share of opened) share.close();
    const byId = new Map<number, { copy: ShareCopy; objects: Map<Key, Uint8Array | undefined> }>();
    for (const { name } of opened.filter((share) => !share.isDeleted)) {
      const copy = view.copyOf(name);
      byId.set(copy.id, { copy, objects: new Map() });
      deleted.delete(name);
    }

    const present = (await this.#present()).latest;
    for (let position = after(byId.size > 0 ? Math.min(time, view.time) : time); wholeTimeOf(position) < present;) {
      const page = this.#retained(
        await this.requests.ask(
          { kind: 'readFeed', pattern: this.pattern, after: position, maxBytes: PAGE_BYTES },
          this.deadlineMs,
        ),
      );
      for (const { record, time: committedAt } of readRecords(page.records)) {
        readStamp(record);
        for (const { id, change, before, deletesShare } of readChanges(record)) {
          const objects = byId.get(id)?.objects;
          if (committedAt <= time) {
            if (deletesShare) byId.delete(id);
            else objects?.set(change.key, objectAfter(change, before));
          } else if (deletesShare) {
            if (!objects) deleted.add(withoutGeneration(page.names.get(id)!));
          } else if (!objects?.has(change.key)) {
            objects?.set(change.key, before);
          }
        }
      }
      position = page.through;
    }

    if (byId.size + deleted.size === 0 && !this.pattern.includes('*')) throw new NoSuchShareError(this.pattern);
    const copies = Array.from(byId.values(), ({ copy, objects }) => {
      let { tree } = copy;
      for (const [key, object] of objects) tree = object ? put(tree, key, object) : remove(tree, key);
      return new ShareCopy(copy.id, copy.identity, tree);
    });
    return new PastSnapshot(Math.min(time, present), present, copies, deleted);
  }

  async #open(names: string[]): Promise<Share[]> {
    try {
      return await this.hawser.open(names);
    } catch (failure) {
      if (!(failure instanceof NoSuchShareError)) throw failure;
      // Unlike the first list, this one leaves out shares that are being deleted.
      const staying = new Set(await this.hawser.list(this.pattern.split('*')[0]));
      return this.#open(names.filter((name) => staying.has(name)));
    }
  }

  #present(): Promise<Incoming<'present'>> {
    return this.requests.ask({ kind: 'askPresent', pattern: this.pattern, knownVersion: 0 }, this.deadlineMs);
  }

  async #timeAt(moment: Date): Promise<number> {
    if (!(moment instanceof Date) || !(moment.getTime() <= Date.now() + MAX_CLOCK_ERROR_MS)) {
      throw new RangeError(`${String(moment)} is not a Date in the past.`);
    }
    // A commit's time of day is rounded down to its millisecond, and that Date must still have the commit.
    const timeOfDayMicros = Math.max(0, moment.getTime() * 1000 + 999);
    return this.#retained(await this.requests.ask({ kind: 'findTime', timeOfDayMicros }, this.deadlineMs)).time;
  }

  async #oldestTime(): Promise<number> {
    const reply = await this.requests.ask({ kind: 'findTime', timeOfDayMicros: 0 }, this.deadlineMs);
    return reply.kind === 'notRetained' ? reply.wholeAfter : 0;
  }

  #retained<Reply extends { kind: 'feedPage' | 'timeFound' }>(reply: Reply | Incoming<'notRetained'>): Reply {
    if (reply.kind !== 'notRetained') return reply;
    throw new NotRetainedError(undefined, `${nameOf(this.connection.cluster)}-${endOfTime(reply.wholeAfter)}`);
  }
}
