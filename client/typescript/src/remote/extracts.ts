import { after } from '../connection/moment.js';
import type { Requests } from '../connection/requests.js';
import { NoSuchShareError, RefusedError, ShareDeletedError } from '../errors.js';
import { contains, type Span, successor } from '../kernel/keys.js';
import { allOf, ofKeys, type Selection } from '../kernel/selection.js';
import { entryOf } from '../kernel/maps.js';
import { ShareIdentity } from '../view/share-identity.js';
import type { Incoming } from '../wire/to-process.js';
import { PartialCopy } from './partial-copy.js';

/** No collection has this key, so its answer tells only of the share. */
export const NOTHING = allOf('');
const MAX_PLACES = 16_384;
/** A gateway sets memory aside for each request. */
const MOST_EARLY_REQUESTS = 256;
const MOST_BATCHES = 32;
/** One answer has room for so many objects of 1 KB. */
const KEYS_IN_A_BATCH = 128;
const KEY_BYTES_IN_A_BATCH = 16 << 10;
/** A gateway takes a time that lies over two seconds ahead for the present. */
const MOST_NOTICE_MICROS = 1_800_000;

/** What an attempt must know of a share. */
export interface Place {
  readonly share: number;
  readonly movedTo: number;
}

/** What a run lacks. */
export interface Need {
  readonly share: ShareIdentity;
  readonly selection: Selection;
}

export type Response = 'answer' | 'refusal' | 'silence';

export const isOutage = (failure: unknown): boolean => failure instanceof RefusedError && failure.reason !== 'denied';

const labelOf = ({ name, generation }: ShareIdentity): string => `${generation}/${name}`;
const labelOfNeed = ({ share, selection: { from, to, limit, backwards, keys } }: Need): string =>
  JSON.stringify([labelOf(share), from, to, limit, backwards, keys]);

/** Splits a need of many keys into those that are asked for together. The run comes back for any that are left. */
function batchesOf(need: Need): Need[] {
  const { keys } = need.selection;
  if (!keys) return [need];
  const batches: Need[] = [];
  for (let from = 0, to = 0; from < keys.length && batches.length < MOST_BATCHES; from = to) {
    for (let bytes = 0; to < keys.length && to - from < KEYS_IN_A_BATCH && bytes < KEY_BYTES_IN_A_BATCH; to++)
      bytes += keys[to]!.length;
    batches.push({ ...need, selection: ofKeys(keys.slice(from, to)) });
  }
  return batches;
}

/** Sends a connection's fetches, and remembers the places of their shares, so that a blind write needs none. */
export class Fetcher {
  readonly #places = new Map<string, Place>();
  readonly #pings = new Map<string, Promise<Response>>();

  constructor(private readonly requests: Requests) {}

  /** Finds the share that has the name now. */
  async find(name: string, timeoutMs: number): Promise<ShareIdentity> {
    const found = await this.requests.ask(
      { kind: 'fetch', share: name, time: 0, latest: true, selection: NOTHING },
      timeoutMs,
    );
    const share = new ShareIdentity(name, found.generation, true);
    this.#note(share, found);
    return share;
  }

  async fetch(
    { share, selection }: Need,
    time: number,
    latest: boolean,
    timeoutMs: number,
  ): Promise<Incoming<'fetched'>> {
    const { name, generation } = share;
    try {
      const found = await this.requests.ask(
        { kind: 'fetch', share: name, generation, time, latest, selection },
        timeoutMs,
      );
      this.#note(share, found);
      return found;
    } catch (failure) {
      this.forget(share);
      if (!(failure instanceof NoSuchShareError)) throw failure;
      share.isDeleted = true;
      throw new ShareDeletedError(name);
    }
  }

  /** Asks the share's leader for nothing, once. All who do so meanwhile share that question. */
  ping(share: ShareIdentity, timeoutMs: number): Promise<Response> {
    const { name, generation } = share;
    const send = (resolve: (response: Response) => void) => {
      const request = this.requests.send(
        { kind: 'fetch', share: name, generation, time: 0, latest: true, selection: NOTHING },
        (reply) => {
          clearTimeout(timer);
          resolve(reply instanceof Error ? 'refusal' : 'answer');
        },
        () => false,
      );
      const timer = after(timeoutMs, () => {
        this.requests.cancel(request);
        resolve('silence');
      });
    };
    const label = labelOf(share);
    return entryOf(this.#pings, label, () => new Promise(send).finally(() => this.#pings.delete(label)));
  }

  placeOf(share: ShareIdentity): Place | undefined {
    return this.#places.get(labelOf(share));
  }

  /** Has the next transaction that uses the share ask about it first. */
  forget(share: ShareIdentity): void {
    this.#places.delete(labelOf(share));
  }

  #note(identity: ShareIdentity, { share, movedTo }: Place): void {
    if (this.#places.size >= MAX_PLACES) this.#places.clear();
    this.#places.set(labelOf(identity), { share, movedTo });
  }
}

/** What has been fetched of one share. */
export interface Fetched {
  readonly copy: PartialCopy;
  place: Place | undefined;
  /** What each later read that needs more of the share meets: why it cannot be read, or objects that have been written since the time. */
  setback?: Error | Span[];
}

/** All that has been fetched as of one time. A run cannot wait, so it ends when it lacks something, and starts again once that has come. */
export class Extracts {
  readonly #byShare = new Map<string, Fetched>();
  readonly #answered: [Need, Incoming<'fetched'>][] = [];
  /** The single objects that the call's last run has read, and that have not been asked for again. */
  readonly #likely = new Map<string, Need>();
  /** Requests for those. The run waits for none of them until it needs it. */
  readonly #early = new Map<string, Promise<Incoming<'fetched'> | Error>>();
  readonly #arrivedEarly: [Need, Incoming<'fetched'> | Error][] = [];
  #newest = 0;
  #isWhollyRenewed = false;
  /** The time for which everything was last asked again, or 0 once that has succeeded. */
  #renewedFor = 0;

  /** @param latest whether the answers must hold every confirmed commit. The first of them then raise the time as far as they all hold */
  constructor(
    private readonly fetcher: Fetcher,
    public time: number,
    private readonly latest: boolean,
  ) {}

  of(share: ShareIdentity): Fetched {
    let fetched = this.#byShare.get(labelOf(share));
    if (!fetched) {
      fetched = { copy: new PartialCopy(), place: this.fetcher.placeOf(share) };
      this.#byShare.set(labelOf(share), fetched);
    }
    return fetched;
  }

  /** Tells whether none of the answers is stale. It rejects only in an outage. */
  async fetch(lacked: readonly Need[], timeoutMs: number): Promise<boolean> {
    const needs = lacked.flatMap((need) => (this.#gapAt(need) ? this.#allGapsWith(need) : batchesOf(need)));
    const expected = needs.map(labelOfNeed).filter((label) => this.#likely.delete(label) || this.#early.has(label));
    if (expected.length > 0) this.#askEarly(timeoutMs);
    const answers = await Promise.all(
      needs.map((need) => this.#early.get(labelOfNeed(need)) ?? this.#ask(need, timeoutMs)),
    );
    for (const need of needs) this.#early.delete(labelOfNeed(need));
    for (const [need, answer] of this.#arrivedEarly.splice(0)) {
      // A setback counts only if the run does read that object.
      if (!(answer instanceof Error) && this.#holds(answer) && this.#early.delete(labelOfNeed(need)))
        this.#take(need, answer);
    }
    return this.#takeAll(needs, answers);
  }

  /** Takes those of a run that has lost. Its objects are asked for together, or the snapshot would be old before this run got any further. */
  expectReadsOf(former: Extracts | undefined): this {
    for (const [need] of former ? former.#answered : [])
      if (need.selection.limit === 1 && need.selection !== NOTHING) this.#likely.set(labelOfNeed(need), need);
    return this;
  }

  /**
   * A page that has grown ends earlier when it is renewed, which leaves a gap before the next. Only the gaps are asked for, and all at once,
   * as whole pages or later answers would be stale again.
   */
  #allGapsWith(need: Need): Need[] {
    const { share } = need;
    const unfinished = this.#pagesLike(need).flatMap((page) => {
      const missing = this.of(share).copy.missingOf(page);
      return missing ? { share, selection: { ...page, ...missing } } : [];
    });
    const gaps = [need, ...unfinished].flatMap((rest) => this.#gapAt(rest) ?? []);
    return [...new Map(gaps.map((gap) => [labelOfNeed(gap), gap])).values()];
  }

  /** Returns the need up to the next page that goes on with it, if there is one. */
  #gapAt(need: Need): Need | undefined {
    let gap = need.selection;
    for (const { from, to } of this.#pagesLike(need)) {
      if (!gap.backwards && gap.from < from && from < gap.to && gap.to <= to) gap = { ...gap, to: from };
      if (gap.backwards && from <= gap.from && gap.from < to && to < gap.to) gap = { ...gap, from: to };
    }
    return gap === need.selection ? undefined : { ...need, selection: gap };
  }

  /** If the need has no limit, returns the others without one that have been answered for its share, in its direction. */
  #pagesLike({ share, selection: { limit, backwards } }: Need): Selection[] {
    if (limit !== Infinity) return [];
    return this.#answered
      .filter(([{ selection }]) => selection.limit === limit && selection.backwards === backwards)
      .filter(([page]) => page.share.name === share.name && page.share.generation === share.generation)
      .map(([page]) => page.selection);
  }

  #askEarly(timeoutMs: number): void {
    for (const [label, need] of this.#likely) {
      if (this.#early.size >= MOST_EARLY_REQUESTS) return;
      const asked = this.#ask(need, timeoutMs);
      this.#likely.delete(label);
      this.#early.set(label, asked);
      asked.then((answer) => this.#arrivedEarly.push([need, answer])).catch(() => {});
    }
  }

  #takeAll(needs: readonly Need[], answers: (Incoming<'fetched'> | Error)[]): boolean {
    const ends = answers.flatMap((answer) => (answer instanceof Error ? [] : [answer.extract.through]));
    if (this.latest && this.#answered.length === 0 && ends.length > 0) this.time = Math.min(...ends);
    this.#newest = Math.max(this.#newest, ...ends);
    return answers.map((answer, i) => this.#take(needs[i]!, answer)).every(Boolean);
  }

  /**
   * Asks for everything again, all at once. A leader answers requests that come together from one state, however busy their keys are,
   * unless the answers are too large for that. So every second try keeps the newest answers, in the hope that the others have not changed.
   * Several shares may have several leaders, so further tries then name a time that will come only after each has its question.
   */
  async renew(timeoutMs: number): Promise<boolean> {
    const keeps = this.#isWhollyRenewed;
    this.#isWhollyRenewed = !keeps;
    const former = this.#answered.splice(0);
    this.time = keeps ? former.reduce((newest, [, { extract }]) => Math.max(newest, extract.since), 0) : this.#newest;
    if (!keeps) {
      const lateMicros = this.#renewedFor && this.#byShare.size > 1 ? Math.max(0, this.time - this.#renewedFor) : 0;
      this.time += Math.min(Math.floor(1.5 * lateMicros), MOST_NOTICE_MICROS);
      this.#renewedFor = this.time;
    }
    this.#byShare.clear();
    const answers = former.map(async ([need, answer]) =>
      keeps && this.#holds(answer) ? answer : this.#ask(need, timeoutMs),
    );
    const needs = former.map(([need]) => need);
    const allHold = this.#takeAll(needs, await Promise.all(answers));
    if (allHold) {
      // What is stale from now on starts the tries anew. Keeping its answer would cost each further busy key a round trip.
      this.#renewedFor = 0;
      this.#isWhollyRenewed = false;
    }
    return allHold;
  }

  #holds({ extract: { since, through } }: Incoming<'fetched'>): boolean {
    return since <= this.time && this.time <= through;
  }

  #ask(need: Need, timeoutMs: number): Promise<Incoming<'fetched'> | Error> {
    return this.fetcher.fetch(need, this.time, this.latest, timeoutMs).catch((failure: Error) => {
      if (isOutage(failure)) throw failure;
      return failure;
    });
  }

  #take(need: Need, answer: Incoming<'fetched'> | Error): boolean {
    const fetched = this.of(need.share);
    if (answer instanceof Error) {
      fetched.setback = answer;
      return true;
    }
    this.#answered.push([need, answer]);
    fetched.place = answer;
    if (need.selection === NOTHING) return true;
    const holds = this.#holds(answer);
    const { range, objects, sample } = answer.extract;
    const keys = need.selection.keys?.filter((key) => contains(range, key));
    if (holds) fetched.copy.add(range, objects, sample, keys);
    else fetched.setback = keys ?? [range.to === successor(range.from) ? range.from : range];
    return holds;
  }
}
