import { entryOf } from '../kernel/maps.js';
import { Numbered } from '../kernel/numbered.js';
import type { TransactionId } from '../wire/id.js';
import { commutes, type Marks, marksOfRerun, type Mode, NO_MARKS, shareIn } from './write-marks.js';

interface AttemptName {
  readonly id: TransactionId;
  readonly number: number;
  readonly place: number;
}

/** What a link of a chain names in a share: the link before it, or nothing. */
export interface Link {
  readonly share: string;
  readonly earlier: AttemptName | undefined;
}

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
  /** Whether its attempt can carry the guards of a link. */
  mayBeLink = false;
  /** Its attempt, while that is under way as a link. */
  asLink: AttemptName | undefined;
  /** What its last attempt has named. If that is denied, another behind the same would be too. */
  followed: readonly AttemptName[] = [];

  constructor(
    readonly number: number,
    /** Is told when it may have become free to be a link. */
    readonly onFollowed: () => void,
  ) {}
}

interface Seat {
  readonly number: number;
  readonly place: Place;
  readonly line: Line;
  readonly mode: Mode;
  readonly suitsChain: boolean;
  /** Whatever has passed it since then is behind it in a chain. */
  hasBeenLink: boolean;
}

class Line {
  readonly all = new Numbered<Seat>();
  /** The seats that commute, but not with the one before them. */
  readonly firstOfAlike = new Numbered<Seat>();
  /** The highest numbers among the calls that have been sent, and among those of them that do not commute with the last. */
  lastSent = 0;
  lastUnlike = 0;
  lastMode: Mode | undefined;

  constructor(readonly name: string) {}

  add(seat: Seat): void {
    this.all.add(seat);
    this.#regroup(seat);
    this.#regroup(this.all.after(seat.number));
  }

  delete(seat: Seat): void {
    this.all.delete(seat);
    this.firstOfAlike.delete(seat);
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
 * 3. A call that has read nothing that it writes need not wait for one that is under way as a link of a *chain*. It becomes the next link: its attempt names that one's,
 *    and a leader passes it only if that has committed. A link that is denied may be sent again, since those behind it are denied too.
 *
 * Take two calls that clash and both commit. If the earlier was sent first, it had its seat. So by rule 1 it had committed before the later
 * was sent, or by rule 3 a chain leads from the later's attempt to its own. By rule 2 it was not sent second. So they commit in order.
 *
 * A call is a link only while a later one waits behind it, so a backlog takes three round trips. How long to wait for a call whose writes are
 * unknown is policy, and no business of this class.
 */
export class WriteOrder {
  readonly #lines = new Map<string, Line>();
  /** The lines that are empty, and that an earlier call may still join, by the last call that was sent there. */
  readonly #remembered = new Map<number, Line[]>();
  /** Neither this call nor any before it needs to know what has been sent. */
  #lastSettled = new Place(0, () => {});
  #lastBegun = this.#lastSettled;

  begin(onFollowed: () => void): Place {
    const place = new Place(this.#lastBegun.number + 1, onFollowed);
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

  onWholeRun(place: Place, written: Marks, mayBeLink: boolean): void {
    place.mayBeLink = mayBeLink;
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
    // It follows only as a link. It may do so in one line, and lead in another.
    let leads: boolean | undefined;
    for (const seat of seats) {
      const { all, firstOfAlike, name } = seat.line;
      const earlier = commutes(seat.mode)
        ? all.before(firstOfAlike.before(seat.number + 1)!.number)
        : all.before(seat.number);
      if (earlier && !(mayFollow(seat, earlier) && (leads ??= seats.some(mayLead))))
        return { place: earlier.place, name };
    }
    return undefined;
  }

  isOvertaken({ seats, mayBeOvertaken, joinedLate }: Place): boolean {
    return (
      mayBeOvertaken && seats.some((seat) => joinedLate?.has(seat.line.name) || (isPassed(seat) && !seat.hasBeenLink))
    );
  }

  /** Returns the guards that its attempt must carry if it is sent now. */
  linksOf(place: Place): Link[] {
    if (!place.seats.some(mayLead)) return [];
    const links = place.seats
      .filter((seat) => seat.suitsChain)
      .map(({ line, number }) => ({ share: shareIn(line.name), earlier: line.all.before(number)?.place.asLink }));
    return [...new Map(links.map((link) => [`${link.earlier?.place} ${link.share}`, link])).values()];
  }

  /** Must be called before each attempt that writes is sent, with the guards that it carries. */
  beforeSending(place: Place, id: TransactionId, number: number, links: readonly Link[]): void {
    if (this.blockerOf(place) || this.isOvertaken(place)) throw new Error(`call ${place.number} is sent out of order`);
    place.asLink = links.length > 0 ? { id, number, place: place.number } : undefined;
    place.followed = links.flatMap(({ earlier }) => earlier ?? []);
    for (const seat of place.seats) {
      seat.line.onSent(seat);
      seat.hasBeenLink ||= links.length > 0 && seat.suitsChain;
    }
  }

  /**
   * Hears that its attempt is no longer under way. If that has failed, the links behind it must fail too, so nothing follows those any more.
   * Else each later call would be sent once in vain, for ever.
   */
  afterAttempt(place: Place, hasFailed: boolean): void {
    const ended = new Set([place]);
    for (const one of ended) {
      const { asLink, seats, number } = one;
      one.asLink = undefined;
      if (!hasFailed || !asLink) continue;
      for (const next of new Set(seats.map(({ line }) => line.all.after(number)?.place)))
        if (next?.followed.includes(asLink)) ended.add(next);
    }
  }

  #sit(place: Place, marks: Marks): void {
    if (areAlike(marks, place.marks)) return;
    const { number, seats: former } = place;
    let linkedIn: Set<Line> | undefined;
    for (const seat of former) {
      seat.line.delete(seat);
      if (seat.hasBeenLink && marks.modes.size > 0) (linkedIn ??= new Set()).add(seat.line);
    }
    place.marks = marks;
    place.seats = Array.from(marks.modes, ([name, mode]) => {
      const line = entryOf(this.#lines, name, () => new Line(name));
      const seat = {
        number,
        place,
        line,
        mode,
        suitsChain: marks.suitsChain === true && !commutes(mode),
        // A seat that commutes with nothing can still be passed only by links.
        hasBeenLink: !commutes(mode) && linkedIn?.has(line) === true,
      };
      line.add(seat);
      return seat;
    });
    for (const { line } of former) this.#dropIfEmpty(line);
    for (const { line, suitsChain } of place.seats) if (suitsChain) line.all.before(number)?.place.onFollowed();
  }

  #dropIfEmpty(line: Line): void {
    if (line.all.first || this.#lines.get(line.name) !== line) return;
    if (line.lastSent <= this.#lastSettled.number + 1) this.#lines.delete(line.name);
    else entryOf(this.#remembered, line.lastSent, () => []).push(line);
  }
}

const commutesWith = ({ mode }: Seat, other: Mode | undefined): boolean => mode === other && commutes(mode);

/** Tells whether the next seat could follow this one in a chain. */
const mayLead = ({ suitsChain, place, line, number }: Seat): boolean =>
  suitsChain && place.mayBeLink && line.all.after(number)?.suitsChain === true;

const mayFollow = (seat: Seat, { hasBeenLink, place: { asLink } }: Seat): boolean =>
  hasBeenLink && asLink !== undefined && seat.suitsChain && !seat.place.followed.includes(asLink);

const isPassed = (seat: Seat): boolean =>
  (commutesWith(seat, seat.line.lastMode) ? seat.line.lastUnlike : seat.line.lastSent) > seat.number;

const areAlike = (one: Marks, other: Marks): boolean =>
  one.isBlind === other.isBlind &&
  one.suitsChain === other.suitsChain &&
  one.modes.size === other.modes.size &&
  [...one.modes].every(([name, mode]) => other.modes.get(name) === mode);
