import type { Requests } from '../connection/requests.js';
import { entryOf } from '../kernel/maps.js';
import { Numbered } from '../kernel/numbered.js';
import { entryName, keyIn, marksOf, shareIn } from '../safety/write-marks.js';
import { type Link, type Place, WriteOrder } from '../safety/write-order.js';
import { TUNING } from '../tuning.js';
import { describeKey } from '../values/collection-keys.js';
import type { Attempt } from '../wire/attempt.js';
import type { TransactionId } from '../wire/id.js';
import type { Draft } from './draft.js';
import { type Waiting, WaitForecast } from './wait-forecast.js';

/** One call's standing. */
export interface Member {
  readonly place: Place;
  readonly onMoved: () => void;
  /** The time of the last commit that it has waited for. */
  after: number;
  /** Whether it waits for the runs of earlier calls, and until when. */
  awaitsRuns: boolean;
  patientUntilMs: number;
}

/**
 * Has calls wait as the `WriteOrder` demands, and wakes them.
 *
 * A call also waits for the first whole runs of earlier calls, whose writes are unknown until then, unless those have met an outage. That only spares
 * them a refusal. It waits only for earlier calls, and holds nothing else meanwhile, so there is no deadlock.
 */
export class OrderWaits {
  readonly #order = new WriteOrder();
  readonly #unrun = new Numbered<Place>();
  readonly #waiters = new Map<Place, Set<Member>>();
  /** By entry or field. Few lines last until a sweep, which makes these. */
  readonly #forecasts = new Map<string, WaitForecast>();
  /** The calls that have ended as unknown, and whose ids are not being resolved. */
  readonly #unresolved = new Map<Place, { member: Member; id: TransactionId; sinceMs: number }>();

  constructor(private readonly requests: Requests) {}

  begin(onMoved: () => void): Member {
    const place = this.#order.begin(onMoved);
    this.#unrun.add(place);
    return { place, onMoved, after: 0, awaitsRuns: true, patientUntilMs: Infinity };
  }

  /** Tells whether the call need not wait. If it must, it is told when that may have changed. */
  isClear(member: Member): boolean {
    const { place } = member;
    const earlier = place.seats.length > 0 && (this.#awaitedRunOf(member) ?? this.#order.blockerOf(place)?.place);
    if (earlier) entryOf(this.#waiters, earlier, () => new Set()).add(member);
    return !earlier;
  }

  /** Lets the call pass the runs of earlier ones, once it has spent half of its remaining time on those. */
  reviewEarlierRuns(member: Member, leftMs: number): void {
    if (!this.#awaitedRunOf(member)) return;
    const nowMs = performance.now();
    member.patientUntilMs = Math.min(member.patientUntilMs, nowMs + leftMs / 2);
    member.awaitsRuns = nowMs < member.patientUntilMs;
  }

  #awaitedRunOf({ place, awaitsRuns }: Member): Place | undefined {
    return awaitsRuns ? this.#unrun.before(place.number) : undefined;
  }

  isOvertaken({ place }: Member): boolean {
    return this.#order.isOvertaken(place);
  }

  linksOf({ place }: Member): Link[] {
    return this.#order.linksOf(place);
  }

  /** Later calls may follow a link at once. */
  beforeSending(member: Member, { id, number }: Attempt, links: readonly Link[]): void {
    this.#order.beforeSending(member.place, id, number, links);
    if (links.length > 0) this.stopAwaitingRunOf(member);
  }

  afterAttempt({ place }: Member, hasFailed: boolean): void {
    this.#order.afterAttempt(place, hasFailed);
  }

  /** A link that reads, has conditions or may span groups can be denied again and again with no fault, and so has only its first tries. */
  onWholeRun(member: Member, { shareWriters }: Draft, hasChains: boolean, isEarlyTry: boolean): void {
    const marks = marksOf(
      shareWriters.map((writer) => [
        writer.base.name,
        writer.toPart(),
        (key) => writer.hasRead(key),
        (key) => writer.hasFound(key),
      ]),
    );
    this.#order.onWholeRun(
      member.place,
      marks,
      hasChains && (isEarlyTry || (marks.isBlind && shareWriters.length === 1)),
    );
    this.stopAwaitingRunOf(member);
  }

  onRunCutShort({ place }: Member, { remoteWriters, inDoubt }: Draft): void {
    const entries = remoteWriters.flatMap(({ need, aim, base }) => {
      const keys = need ? [aim, need.selection.limit === 1 ? need.selection.from : undefined] : [];
      return keys.flatMap((key) => (key === undefined ? [] : entryName(base.name, key)));
    });
    if (inDoubt) entries.push(entryName(inDoubt.base.name, inDoubt.doubtful!));
    this.#order.onRunStoppedAt(place, entries);
  }

  awaitsRunOf({ place }: Member): boolean {
    return this.#unrun.has(place);
  }

  stopAwaitingRunOf({ place }: Member, commitTime = 0): void {
    this.#unrun.delete(place);
    const waiters = this.#waiters.get(place) ?? [];
    this.#waiters.delete(place);
    for (const waiter of waiters) {
      waiter.after = Math.max(waiter.after, commitTime);
      waiter.onMoved();
    }
  }

  /** Lets later calls pass it, except in these shares. */
  keepOnlyIn(member: Member, shares: ReadonlySet<string>): void {
    this.#order.keepOnly(member.place, (name) => shares.has(shareIn(name)));
    this.stopAwaitingRunOf(member);
  }

  /** Is for a call that has asked to go later, or none of whose attempts can commit any more. */
  giveWay(member: Member, commitTime = 0): void {
    const { modes } = member.place.marks;
    this.#order.giveWay(member.place);
    for (const name of this.#forecasts.size > 0 ? modes.keys() : []) {
      if (!this.#order.hasWriterOf(name)) this.#forecasts.delete(name);
      else if (commitTime > 0) this.#forecasts.get(name)?.onServed();
    }
    this.stopAwaitingRunOf(member, commitTime);
  }

  /**
   * The call may still commit, so it keeps its place until its id has been resolved. That is done once a later call waits for it, or else
   * after a while, since it takes an answer from every group and one of those may be lost by the time that it is needed.
   */
  endAsUnknown(member: Member, { id, shareWriters }: Draft): void {
    const isFound = (name: string) =>
      shareWriters.some((writer) => writer.base.name === shareIn(name) && writer.hasFound(keyIn(name)));
    this.#order.endAsUnknown(member.place, isFound);
    this.stopAwaitingRunOf(member);
    if (member.place.seats.length > 0) this.#unresolved.set(member.place, { member, id, sinceMs: performance.now() });
  }

  onTick(): void {
    const isDue = ([place, { sinceMs }]: [Place, { sinceMs: number }]) =>
      this.#waiters.has(place) || performance.now() - sinceMs > TUNING.slowSpellMs;
    if (![...this.#unresolved].some(isDue)) return;
    const due = [...this.#unresolved.values()];
    this.#unresolved.clear();
    for (const { member, id } of due) {
      this.requests.send({ kind: 'resolve', id }, (reply) => {
        if (reply instanceof Error) this.#unresolved.set(member.place, { member, id, sinceMs: performance.now() });
        else this.giveWay(member, reply.resolution === 'committed' ? reply.time : 0);
      });
    }
  }

  /** Returns after how long to try again, if the line in which it waits refuses the call. */
  retryAfterMsIfRefused({ place }: Member, call: Waiting): number | undefined {
    const blocker = mayGoTogether(place) ? undefined : this.#order.blockerOf(place);
    return blocker && entryOf(this.#forecasts, blocker.name, () => new WaitForecast(1)).retryAfterMsIfRefused(call);
  }

  /** Returns the share of that line. */
  awaitedShareOf({ place }: Member): string | undefined {
    const blocker = mayGoTogether(place) ? undefined : this.#order.blockerOf(place);
    return blocker && shareIn(blocker.name);
  }

  /** Names the entry of that line for people. */
  awaitedKeyOf({ place }: Member): string | undefined {
    const blocker = this.#order.blockerOf(place);
    return blocker && describeKey(keyIn(blocker.name));
  }
}

const mayGoTogether = ({ marks, mayBeLink }: Place): boolean =>
  marks.isBlind || (mayBeLink && marks.suitsChain === true);
