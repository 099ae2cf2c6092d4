import { entryOf } from '../kernel/maps.js';
import { Numbered } from '../kernel/numbered.js';
import { commutes, entryIn, type Marks, marksOfRerun, type Mode, NO_MARKS } from './write-marks.js';

/** One call's standing. Only the `WriteOrder` changes it. */
export class Place {
  marks = NO_MARKS;
  seats: Seat[] = [];
  /** Those of its first whole run, once there has been one. */
  firstMarks: Marks | undefined;
  mayBeOvertaken = true;
  /** Where it has taken a seat after a later call was sent. */
  joinedLate: Set<string> | undefined;
  next: Place | undefined;

  constructor(
    readonly number: number,
    /** Is told when it has got a cover, and so may be free to go. */
    readonly onCovered: () => void,
  ) {}
}

interface Seat {
  readonly number: number;
  readonly place: Place;
  readonly line: Line;
  readonly mode: Mode;
  readonly isLoose: boolean;
}

class Line {
  readonly all = new Numbered<Seat>();
  readonly notCommuting = new Numbered<Seat>();
  /** The seats that nothing may pass, even under a cover. */
  readonly notLoose = new Numbered<Seat>();
  /** The seats that commute, but not with the one before them. */
  readonly firstOfAlike = new Numbered<Seat>();
  /** The highest numbers among the calls that have been sent, and among those of them that do not commute with the last. */
  lastSent = 0;
  lastUnlike = 0;
  lastMode: Mode | undefined;

  constructor(readonly name: string) {}

  add(seat: Seat): void {
    this.all.add(seat);
    if (!commutes(seat.mode)) this.notCommuting.add(seat);
    if (!seat.isLoose) this.notLoose.add(seat);
    this.#regroup(seat);
    this.#regroup(this.all.after(seat.number));
  }

  delete(seat: Seat): void {
    for (const seats of [this.all, this.notCommuting, this.notLoose, this.firstOfAlike]) seats.delete(seat);
    this.#regroup(this.all.after(seat.number));
  }

  onSent(seat: Seat): void {
    if (!commutesWith(seat, this.lastMode))
      this.lastUnlike = Math.max(this.lastUnlike, Math.min(this.lastSent, seat.number));
    if (seat.number >= this.lastSent) [this.lastSent, this.lastMode] = [seat.number, seat.mode];
  }

  #regroup(seat: Seat | undefined): void {
    if (!seat || !commutes(seat.mode)) return;
    if (commutesWith(seat, this.all.before(seat.number)?.mode)) this.firstOfAlike.delete(seat);
    else this.firstOfAlike.add(seat);
  }
}

/**
 * Makes a connection's overlapping writes of an entry end as the last that was started (journal/decisions/client/order-of-writes.md).
 *
 * Calls are numbered as they begin. Once a call's body has run, it has a *seat* in the *line* of each entry and field that it writes, and
 * keeps that until none of its attempts can commit any more. Two seats *clash* unless they commute with each other.
 * There are three rules.
 *
 * 1. A call is not sent while an earlier call has a seat that clashes with its own.
 * 2. A call is never sent once a later one that clashes has been. It is *overtaken*, and must be refused. A line remembers what has been
 *    sent for as long as an earlier call may still join it.
 * 3. Blind overwrites may pass each other while a later one, their *cover*, has yet to be sent. So a backlog takes three round trips at most.
 *
 * Take two calls that clash and both commit. If the earlier was sent first, it had its seat, so by rule 1 it had committed before the later
 * was sent. By rule 2 it was not sent second. So they commit in order, unless rule 3 let them pass, and then they have a later cover. The last
 * call has none, and so commits after all others. How long to wait for a call whose writes are unknown is policy, and no business of this class.
 */
export class WriteOrder {
  readonly #lines = new Map<string, Line>();
  /** The lines that are empty, and that an earlier call may still join, by the last call that was sent there. */
  readonly #remembered = new Map<number, Line[]>();
  /** Neither this call nor any before it needs to know what has been sent. */
  #lastSettled = new Place(0, () => {});
  #lastBegun = this.#lastSettled;

  begin(onCovered: () => void): Place {
    const place = new Place(this.#lastBegun.number + 1, onCovered);
    this.#lastBegun.next = place;
    this.#lastBegun = place;
    return place;
  }

  hasWriterOf(name: string): boolean {
    return this.#lines.get(name)?.all.first !== undefined;
  }

  /** Takes a run that could not read some entries yet. The call may be about to write those, and seats there spare it a refusal. */
  onRunStoppedAt(place: Place, entries: readonly string[]): void {
    if (place.firstMarks || entries.length === 0) return;
    const modes = new Map(place.marks.modes);
    for (const entry of entries) modes.set(entry, 'checks');
    this.#sit(place, { modes, isBlind: false });
  }

  onWholeRun(place: Place, written: Marks): void {
    const { firstMarks, marks } = place;
    this.#sit(place, firstMarks ? marksOfRerun(written, firstMarks, marks) : written);
    place.firstMarks ??= written;
    for (const seat of place.seats)
      if (isPassed(seat) && !(firstMarks && marks.modes.has(seat.line.name)))
        (place.joinedLate ??= new Set()).add(seat.line.name);
  }

  /** Is for a call with no attempt under way. It gives up its other seats until it has run again, at the risk of being overtaken there. */
  keepOnly(place: Place, isKept: (name: string) => boolean): void {
    place.firstMarks = undefined;
    this.#sit(place, { modes: new Map([...place.marks.modes].filter(([name]) => isKept(name))), isBlind: false });
  }

  /** Is for a call that has ended for good, or has asked to go later. It gives up its seats until it has run again, and may then follow later calls. */
  giveWay(place: Place): void {
    place.firstMarks = undefined;
    this.#settle(place);
    this.#sit(place, NO_MARKS);
  }

  /**
   * Hears that the call will send nothing more, though what it has sent may still commit. It needs no seat at an entry that it has found, since a
   * later write there makes it lose. It does where it has found none, since a delete leaves that read standing.
   */
  endAsUnknown(place: Place, isFound: (name: string) => boolean): void {
    this.#settle(place);
    this.#sit(place, { ...place.marks, modes: new Map([...place.marks.modes].filter(([name]) => !isFound(name))) });
  }

  #settle(place: Place): void {
    place.mayBeOvertaken = false;
    for (let { next } = this.#lastSettled; next && !next.mayBeOvertaken; { next } = next) {
      this.#lastSettled.next = undefined;
      this.#lastSettled = next;
      const due = this.#remembered.get(next.number + 1) ?? [];
      this.#remembered.delete(next.number + 1);
      for (const line of due) this.#dropIfEmpty(line);
    }
  }

  /** Returns an earlier call that it must wait for, and the entry or field at which. */
  blockerOf({ seats }: Place): { place: Place; name: string } | undefined {
    for (const seat of seats) {
      const { all, firstOfAlike, notLoose, name } = seat.line;
      const earlier = commutes(seat.mode)
        ? all.before(firstOfAlike.before(seat.number + 1)!.number)
        : (this.#isCovered(seat) ? notLoose : all).before(seat.number);
      if (earlier) return { place: earlier.place, name };
    }
    return undefined;
  }

  isOvertaken({ seats, mayBeOvertaken, joinedLate }: Place): boolean {
    const isUncovered = (seat: Seat) => isPassed(seat) && !this.#hasCoverAfter(seat, seat.line.lastSent);
    return mayBeOvertaken && seats.some((seat) => joinedLate?.has(seat.line.name) || isUncovered(seat));
  }

  /** Must be called before each attempt that writes is handed to any link. */
  beforeSending(place: Place): void {
    if (this.blockerOf(place) || this.isOvertaken(place)) throw new Error(`call ${place.number} is sent out of order`);
    for (const seat of place.seats) {
      seat.line.onSent(seat);
      // Nothing passes a write that has gone alone, so that a short backlog stays in order and typed text does not flicker.
      if (!this.#isCovered(seat)) seat.line.notLoose.add(seat);
    }
  }

  #isCovered(seat: Seat): boolean {
    return seat.isLoose && this.#hasCoverAfter(seat, seat.number);
  }

  /** Tells whether the next seat after that number overwrites this one. */
  #hasCoverAfter({ line, mode }: Seat, number: number): boolean {
    const cover = line.all.after(number);
    if (commutes(mode) || !cover?.isLoose) return false;
    // A call in between that reads the entry would see the fields in any order.
    const entry = entryIn(line.name);
    const reader = entry === line.name ? undefined : this.#lines.get(entry)!.notCommuting.after(number);
    return !reader || reader.number > cover.number;
  }

  #sit(place: Place, marks: Marks): void {
    if (areAlike(marks, place.marks)) return;
    const { number, seats: former } = place;
    for (const seat of former) seat.line.delete(seat);
    place.marks = marks;
    place.seats = Array.from(marks.modes, ([name, mode]) => {
      const line = entryOf(this.#lines, name, () => new Line(name));
      const seat = { number, place, line, mode, isLoose: marks.isBlind && mode === 'overwrites' };
      line.add(seat);
      return seat;
    });
    for (const { line } of former) this.#dropIfEmpty(line);
    for (const { line, isLoose } of place.seats) if (isLoose) line.all.before(number)?.place.onCovered();
  }

  #dropIfEmpty(line: Line): void {
    if (line.all.first || this.#lines.get(line.name) !== line) return;
    if (line.lastSent <= this.#lastSettled.number + 1) this.#lines.delete(line.name);
    else entryOf(this.#remembered, line.lastSent, () => []).push(line);
  }
}

const commutesWith = ({ mode }: Seat, other: Mode | undefined): boolean => mode === other && commutes(mode);

const isPassed = (seat: Seat): boolean =>
  (commutesWith(seat, seat.line.lastMode) ? seat.line.lastUnlike : seat.line.lastSent) > seat.number;

const areAlike = (one: Marks, other: Marks): boolean =>
  one.isBlind === other.isBlind &&
  one.modes.size === other.modes.size &&
  [...one.modes].every(([name, mode]) => other.modes.get(name) === mode);
