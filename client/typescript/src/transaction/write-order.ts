import { entryOf } from '../kernel/maps.js';
import { describeKey } from '../values/collection-keys.js';
import { type Waiting, WaitForecast } from './wait-forecast.js';

/**
 * How a call writes an entry or a field. Calls with different modes never pass each other.
 *
 * - `commutes`: it adds or computes. On an entry, this also stands for an update, whose fields have marks of their own.
 * - `overwrites`: it leaves nothing of what was there.
 * - `guarded`: it sets fields on a condition, which must be judged after the earlier updates of any field.
 * - `alone`: it has read the entry, so it can only go alone.
 */
export type Mode = 'commutes' | 'overwrites' | 'guarded' | 'alone';

/** By the names of entries and fields. */
export type Marks = Map<string, Mode>;

/** A wave of so many calls is bulk traffic, which further calls join at once. Smaller waves take turns, and so stay in order. */
const OPEN_WAVE = 8;

/** One call's standing. */
export interface Place {
  readonly number: number;
  readonly onMoved: () => void;
  marks: Marks;
  /** What its last whole run has written, or all its runs once one has picked other entries. */
  written?: Marks;
  picksOtherEntries?: boolean;
  linesAwaited: number;
  isSent: boolean;
  /** The time of the last commit that it has waited for. */
  after: number;
}

interface Line {
  readonly wave: Map<Place, Mode>;
  /** In the order of their numbers. */
  waiting: Map<Place, Mode>;
  waveMode: Mode;
  highestNumber: number;
  /** Few lines last until a sweep, which makes it. */
  forecast?: WaitForecast;
}

/**
 * Makes overlapping writes of one entry end as the last that was started (journal/decisions/client/order-of-writes.md).
 *
 * Each entry or field that calls write has a line, in the order in which the calls began. Those at its front form the *wave*, and may be
 * sent. The others wait until the wave has committed or ended. A wave is one call, or any number that commute, or any number whose writes
 * a later call in the line overwrites anyway. So a backlog of blind writes takes two round trips, however long it is.
 *
 * A call also waits for the first whole runs of earlier calls, whose writes are unknown until then. It waits only for earlier calls, and
 * holds nothing else meanwhile, so there is no deadlock.
 */
export class WriteOrder {
  readonly #lines = new Map<string, Line>();
  /** Oldest first. */
  readonly #unrun = new Set<Place>();
  readonly #awaitingRuns = new Set<Place>();
  #lastNumber = 0;

  begin(onMoved: () => void): Place {
    const [number, firstLossMs] = [++this.#lastNumber, performance.now()];
    const place = { number, firstLossMs, onMoved, marks: new Map(), linesAwaited: 0, isSent: false, after: 0 };
    this.#unrun.add(place);
    return place;
  }

  /** Tells whether the call may be sent. If not, it is told when that may have changed. */
  isClear(place: Place): boolean {
    if (place.marks.size === 0) return true;
    if (this.#firstUnrun >= place.number) return place.linesAwaited === 0;
    this.#awaitingRuns.add(place);
    return false;
  }

  /**
   * Takes the writes of a whole run. A call that picks other entries when it runs again, as a move picks any empty slot, keeps its place
   * only at those that it has written each time. Else such calls would queue for each other's slots, and hardly any would commit.
   */
  onWholeRun(place: Place, marks: Marks): void {
    const { written = marks } = place;
    place.picksOtherEntries ||= [...written.keys()].some((name) => !marks.has(name));
    place.written = place.picksOtherEntries ? new Map([...marks].filter(([name]) => written.has(name))) : marks;
    this.declare(place, place.written);
  }

  /** Takes what the call is now known to write. It keeps its place in the lines that it was in. */
  declare(place: Place, marks: Marks = new Map(), commitTime = 0): void {
    this.mark(place, marks, commitTime);
    this.stopAwaitingRunOf(place);
  }

  /** Takes what the call may write, which need not be all. */
  mark(place: Place, marks: Marks, commitTime = 0): void {
    const former = place.marks;
    place.marks = marks;
    for (const [name, mode] of former) {
      if (marks.get(name) === mode) continue;
      const line = this.#lines.get(name)!;
      if (line.waiting.delete(place)) place.linesAwaited--;
      line.wave.delete(place);
    }
    for (const [name, mode] of marks) if (former.get(name) !== mode) this.#insert(place, name, mode);
    for (const name of new Set([...former.keys(), ...marks.keys()])) this.#advance(name, commitTime);
    this.#awaitingRuns.delete(place);
  }

  awaitsRunOf(place: Place): boolean {
    return this.#unrun.has(place);
  }

  /** Lets later calls pass it, except at its marks. */
  stopAwaitingRunOf(place: Place): void {
    if (!this.#unrun.delete(place)) return;
    for (const waiting of this.#awaitingRuns) {
      if (waiting.number > this.#firstUnrun) continue;
      this.#awaitingRuns.delete(waiting);
      waiting.onMoved();
    }
  }

  /** Returns after how long to try again, if a line in which it waits refuses the call. */
  retryAfterMsIfRefused(place: Place, call: Waiting): number | undefined {
    const name = this.#awaitedAlone(place);
    return name === undefined
      ? undefined
      : (this.#lines.get(name)!.forecast ??= new WaitForecast()).retryAfterMsIfRefused(call);
  }

  /** Names the entry of that line for people. */
  awaitedKeyOf(place: Place): string | undefined {
    const name = this.#awaitedAlone(place);
    return name && describeKey(name.slice(name.indexOf('*') + 1));
  }

  #awaitedAlone(place: Place): string | undefined {
    return [...place.marks.keys()].find((name) => this.#lines.get(name)!.waiting.get(place) === 'alone');
  }

  get #firstUnrun(): number {
    return this.#unrun.values().next().value?.number ?? Infinity;
  }

  #insert(place: Place, name: string, mode: Mode): void {
    const line = entryOf(this.#lines, name, () => ({
      wave: new Map(),
      waiting: new Map(),
      waveMode: mode,
      highestNumber: 0,
    }));
    const isLate = place.number < line.highestNumber;
    line.highestNumber = Math.max(line.highestNumber, place.number);
    if (!isLate) return this.#enqueue(line, place, mode);
    if (
      mode === 'commutes' &&
      line.waveMode === mode &&
      [...line.waiting.keys()].every(({ number }) => number > place.number)
    )
      return void line.wave.set(place, mode);
    // An earlier call has turned out to write the entry too. The later ones wait for it, unless they have been sent.
    const later = [...line.wave].filter(([other]) => other.number > place.number);
    if (later.some(([other]) => other.isSent)) {
      line.wave.set(place, mode);
      if (line.waveMode !== mode) line.waveMode = 'alone';
      return;
    }
    for (const [other, itsMode] of later) {
      line.wave.delete(other);
      this.#enqueue(line, other, itsMode);
    }
    this.#enqueue(line, place, mode);
    line.waiting = new Map([...line.waiting].sort(([one], [other]) => one.number - other.number));
  }

  #enqueue(line: Line, place: Place, mode: Mode): void {
    line.waiting.set(place, mode);
    place.linesAwaited++;
  }

  /** Lets those join the wave who may, or begins the next. */
  #advance(name: string, commitTime: number): void {
    const line = this.#lines.get(name)!;
    const { wave, waiting } = line;
    if (wave.size + waiting.size === 0) return void this.#lines.delete(name);
    const isOpen = wave.size === 0 || wave.size >= OPEN_WAVE;
    const covers = waiting.values();
    covers.next();
    for (const [place, mode] of waiting) {
      const isCovered = covers.next().value === mode;
      const mayJoin = mode === line.waveMode && (mode === 'commutes' || (mode !== 'alone' && isOpen && isCovered));
      if (wave.size > 0 && !mayJoin) return;
      line.forecast?.onServed();
      waiting.delete(place);
      wave.set(place, (line.waveMode = mode));
      place.after = Math.max(place.after, commitTime);
      if (--place.linesAwaited === 0) place.onMoved();
    }
  }
}
