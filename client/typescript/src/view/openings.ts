import type { Connection } from '../connection/connection.js';
import { after, Moment } from '../connection/moment.js';
import type { Requests } from '../connection/requests.js';
import { NoSuchShareError, RefusedError } from '../errors.js';
import { KeyRanges } from '../kernel/key-ranges.js';
import { entryOf } from '../kernel/maps.js';
import { MalformedError } from '../kernel/reader.js';
import { refused } from '../outcomes.js';
import type { Incoming } from '../wire/to-process.js';
import { Narrowings } from './narrowings.js';
import type { ShareCopy } from './share-copy.js';
import type { ShareAside, Views } from './views.js';
import type { ShareIdentity } from './share-identity.js';

/** A session's first message names every open share beside the token, and has only 16 KiB for them. */
const MAX_OPEN_SHARES = 2000;
/** An open's own frame may queue behind the one under way, and behind those that begin while the gateway fetches the share. */
const FRAMES_AHEAD = 3;
/** A frame that takes less is not worth counting among those. */
const LONG_FRAME_MS = 250;
/** A gateway that is short of memory ends slow downloads until it is their turn. So much of their time does not count. */
const SENT_AWAY_MS = 60_000;
/** A download may start again when the process moves as its gateway has asked. The time that is lost in so many moves does not count. */
const EXCUSED_MOVES = 3;

/** What one handle has of a share. */
export interface Hold {
  readonly identity: ShareIdentity;
  readonly ranges: KeyRanges;
}

interface Opening {
  readonly ranges: KeyRanges;
  readonly names: readonly string[];
  /** The names as they were given. Each gets a handle, also if it is repeated. */
  readonly asked: readonly string[];
  readonly create: boolean;
  readonly began: Moment;
  /** The names that the gateway has not been asked for since it began. Their copies are current only in a view that is fresher. */
  readonly perhapsStale: Set<string>;
  /** How long after its beginning it fails. Frames that it has had to wait for add to that. */
  allowedMs: number;
  readonly timeoutMs: number;
  readonly fewestKeysLeft: Map<string, number>;
  framesAheadLeft: number;
  movesLeft: number;
  sentAwayLeftMs: number;
  hasLostItsCopy: boolean;
  /** Takes a failure, or else the shares that were asked for. */
  end(result: Error | Hold[]): void;
}

/**
 * Opens and closes shares.
 *
 * The gateway is asked for a name only while it neither has that share in the session nor is already being asked.
 * Otherwise an answer could cross a close, and the two ends would disagree on whether the share is open.
 */
export class Openings {
  readonly narrowings: Narrowings;
  /** No range is dropped while there are any. They cannot be told of that, so their own copies would keep what has gone. */
  readonly watchers = new Set<object>();
  readonly #waiting = new Set<Opening>();
  readonly #waitingByName = new Map<string, Set<Opening>>();
  readonly #askedFor = new Set<string>();
  /** The handles on each share that have been given out and not closed. */
  readonly #users = new Map<string, Set<Hold>>();
  #downloadBegan: Moment | undefined;

  constructor(
    private readonly connection: Connection,
    private readonly requests: Requests,
    private readonly views: Views,
    private readonly beforeAsking: () => void,
  ) {
    this.narrowings = new Narrowings(connection);
    views.onReplaced = ({ name, ranges }) => this.narrowings.set(name, ranges);
    views.isWatched = () => this.watchers.size > 0;
    views.isOfUse = (shown) =>
      [...shown].some((name) => this.#users.has(name)) ||
      [...this.#waiting].some(({ names }) => names.every((name) => shown.has(name)));
  }

  /** Whether the gateway has been asked for shares, and has not answered. */
  get isAsking(): boolean {
    return this.#askedFor.size > 0;
  }

  /**
   * Resolves once the latest snapshot has all the shares, with every commit that was confirmed before the call. The time in which its
   * copies arrive does not count, unless they are lost on the way.
   */
  open(names: readonly string[], ranges: KeyRanges, create: boolean, timeoutMs: number): Promise<Hold[]> {
    return new Promise((resolve, reject) => {
      const end = (result: Error | Hold[]) => {
        clearTimeout(timer);
        if (!this.#stopWaiting(opening)) return;
        if (!(result instanceof Error)) return resolve(result);
        this.#closeUnwanted(names);
        reject(result);
      };
      const opening: Opening = {
        ...{ names: [...new Set(names)], asked: names, create, began: new Moment(), perhapsStale: new Set(names), end },
        ...{ allowedMs: timeoutMs, framesAheadLeft: FRAMES_AHEAD, sentAwayLeftMs: SENT_AWAY_MS, hasLostItsCopy: false },
        ...{ movesLeft: EXCUSED_MOVES, timeoutMs, fewestKeysLeft: new Map(), ranges },
      };
      const expire = () => {
        const isExcused = this.#downloadBegan && (opening.framesAheadLeft > 0 || this.#isArriving(opening));
        const leftMs = opening.allowedMs + (isExcused ? this.#frameMs(opening) : 0) - opening.began.elapsedMs();
        if (leftMs >= 1) timer = after(isExcused ? LONG_FRAME_MS : leftMs, expire);
        else end(this.#timeoutErrorOf(opening));
      };
      let timer = after(timeoutMs, expire);
      this.#waiting.add(opening);
      for (const name of opening.names) entryOf(this.#waitingByName, name, () => new Set()).add(opening);
      this.#advance(opening);
      if (opening.perhapsStale.size > 0) this.connection.probeEarly();
    });
  }

  #stopWaiting(opening: Opening): boolean {
    if (!this.#waiting.delete(opening)) return false;
    for (const name of opening.names) {
      const others = this.#waitingByName.get(name)!;
      others.delete(opening);
      if (others.size === 0) this.#waitingByName.delete(name);
    }
    return true;
  }

  /** Takes one more handle on ranges that another handle has, however old its copy is, and also if it is unavailable. */
  holdAgain(name: string, ranges: KeyRanges): Hold | undefined {
    const other = [...(this.#users.get(name) ?? [])].find((hold) => hold.ranges.covers(ranges));
    return other && this.#hold(other.identity, ranges);
  }

  #hold(identity: ShareIdentity, ranges: KeyRanges): Hold {
    const hold = { identity, ranges };
    this.#users.set(identity.name, (this.#users.get(identity.name) ?? new Set<Hold>()).add(hold));
    return hold;
  }

  isAskingFor(share: number): boolean {
    return this.#askedFor.has(this.views.identityOf(share)!.name);
  }

  /** Hears that shares may be within reach again. */
  onPulse(): void {
    for (const opening of this.#waiting) this.#askForMoreRanges(opening);
  }

  /** Hears that some of a frame has come. */
  onDownloading(): void {
    if (this.#waiting.size > 0) this.#downloadBegan ??= new Moment();
  }

  /** An open's deadline starts again whenever one of its shares is nearer its end than ever. One that only starts over runs out of time. */
  onProgress({ point, keysLeft }: Incoming<'progress'>): void {
    const name = this.views.keepDownload(point);
    if (name === undefined) return;
    for (const opening of this.#waitingByName.get(name) ?? []) {
      if (keysLeft >= (opening.fewestKeysLeft.get(name) ?? Infinity)) continue;
      opening.fewestKeysLeft.set(name, keysLeft);
      opening.allowedMs = Math.max(opening.allowedMs, opening.began.elapsedMs() + opening.timeoutMs);
    }
  }

  /** Hears that the frame is whole, before it is kept. An open takes as long as its data needs on the link. */
  onDownloaded(): void {
    for (const opening of this.#waiting) {
      const frameMs = this.#frameMs(opening);
      if (this.#isArriving(opening)) {
        opening.allowedMs += frameMs;
      } else if (frameMs >= LONG_FRAME_MS && opening.framesAheadLeft > 0) {
        opening.framesAheadLeft--;
        opening.allowedMs += frameMs;
      }
    }
    this.#downloadBegan = undefined;
  }

  /** Hears that the session is about to be given up at its gateway's wish, which says nothing against the link. */
  onMovingAsAsked(): void {
    if (!this.#downloadBegan) return;
    for (const opening of this.#waiting) {
      if (opening.movesLeft-- > 0) opening.allowedMs += this.#frameMs(opening);
    }
  }

  /** Hears that the session is lost. If the link has broken, the time since its last progress counts. */
  onDownloadLost(): void {
    for (const opening of this.#waiting) {
      opening.hasLostItsCopy ||= this.#isArriving(opening);
      const excusedMs = this.connection.wasSentAway ? Math.min(this.#frameMs(opening), opening.sentAwayLeftMs) : 0;
      opening.sentAwayLeftMs -= excusedMs;
      opening.allowedMs += excusedMs;
    }
    this.#downloadBegan = undefined;
  }

  #isArriving({ names }: Opening): boolean {
    return names.some((name) => this.views.isJoining(name));
  }

  #frameMs({ began }: Opening): number {
    return Math.min(this.#downloadBegan?.elapsedMs() ?? 0, began.elapsedMs());
  }

  #timeoutErrorOf({ asked, hasLostItsCopy }: Opening): Error {
    const setback = hasLostItsCopy ? 'The session was lost while the copy was arriving. ' : '';
    return this.connection.timeoutError(`Opening '${asked.join("', '")}'`, setback);
  }

  /** Gives up one handle, and closes the share if that was the last and no open awaits it. */
  release(hold: Hold): void {
    const { name, isDeleted } = hold.identity;
    if (isDeleted) return;
    const users = this.#users.get(name)!;
    users.delete(hold);
    if (users.size === 0) this.#users.delete(name);
    this.#closeUnwanted([name]);
  }

  /** Closes a share, whoever is using it. */
  onDeleted(identity: ShareIdentity): void {
    identity.isDeleted = true;
    this.#close(identity.name);
  }

  #close(name: string): void {
    this.#users.delete(name);
    const share = this.views.sessionShares().get(name);
    if (share !== undefined) this.views.drop(share, name);
    // A close must not cross the answer to an open. Whoever has asked for the share closes it afterwards.
    if (!this.#askedFor.has(name)) this.#sendClose(name, share);
  }

  #sendClose(name: string, share: number | undefined): void {
    if (share !== undefined) this.connection.send({ kind: 'close', share });
    this.narrowings.set(name, KeyRanges.ALL);
  }

  /** Ends the openings whose shares have all arrived, and asks for what the others lack. */
  advance(): void {
    for (const opening of this.#waiting) this.#advance(opening);
  }

  #advance(opening: Opening): void {
    if (this.connection.state === 'closed') return opening.end(new RefusedError(this.connection.refusal()));
    if (opening.names.every((name) => this.#keeps(name, opening.ranges))) {
      if (opening.perhapsStale.size > 0 && !this.views.latest.freshAt.isAfter(opening.began)) return;
      return opening.end(
        opening.asked.map((name) => this.#hold(this.views.latest.copyOf(name).identity, opening.ranges)),
      );
    }
    this.#askForMoreRanges(opening);
    const inSession = this.views.sessionShares();
    const lacking = opening.names.filter((name) => !inSession.has(name) && !this.#askedFor.has(name));
    if (inSession.size + this.#askedFor.size + lacking.length > MAX_OPEN_SHARES) {
      opening.end(new RefusedError(refused('tooLarge', `At most ${MAX_OPEN_SHARES} shares can be open at once.`)));
    } else if (lacking.length > 0) {
      this.#ask(lacking, opening);
    }
  }

  /** Tells whether the latest snapshot has the ranges of a share, and no copy that lacks them is about to follow. */
  #keeps(name: string, ranges: KeyRanges): boolean {
    const shown = this.views.latest.copies.get(name);
    if (!shown?.ranges.covers(ranges)) return false;
    return shown.ranges.isAll || Boolean(this.#settledCopyOf(name)?.ranges.covers(ranges));
  }

  #settledCopyOf(name: string): ShareCopy | undefined {
    const shown = this.views.latest.copies.get(name);
    return shown && !this.#askedFor.has(name) ? this.views.settledCopy(shown.id) : undefined;
  }

  /** Asks for a new copy of each share that lacks some of the opening's ranges. */
  #askForMoreRanges(opening: Opening): void {
    for (const name of opening.names) {
      const copy = this.#settledCopyOf(name);
      if (!copy || copy.ranges.covers(opening.ranges) || this.connection.isUnavailable(copy.id)) continue;
      const askers = this.#waitingByName.get(name) ?? [];
      const wanted = KeyRanges.union([...askers, ...(this.#users.get(name) ?? [])].map(({ ranges }) => ranges));
      // The old copy must stay current until the new one is whole.
      const both = KeyRanges.union([wanted, copy.ranges]);
      this.narrowings.set(name, both);
      const isWanted = () => this.#waiting.has(opening) && !this.connection.isUnavailable(copy.id);
      this.#reopen([{ copy, view: 0 }], isWanted, (_, failure) => {
        if (!failure) return this.views.replace(copy, both, wanted);
        this.narrowings.set(name, copy.ranges);
        if (isWanted()) opening.end(failure);
      });
    }
  }

  /**
   * Asks for some shares that are aside, unless they are being asked for. If a group is lost again meanwhile, the request is
   * not repeated. The next pulse tells which shares are worth another.
   */
  askBack(aside: readonly ShareAside[]): void {
    const shares = aside.filter(({ copy }) => !this.#askedFor.has(copy.name));
    if (shares.length === 0) return;
    this.#reopen(
      shares,
      () => false,
      (copy, failure) => failure ?? this.views.rejoin(copy),
    );
  }

  #reopen(
    shares: readonly ShareAside[],
    isWanted: () => boolean,
    ifStillOpen: (copy: ShareCopy, failure?: Error) => unknown,
  ): void {
    // It asks by id, so that no later share of the same name can take the place of one that has been deleted.
    const [ids, views] = [shares.map(({ copy }) => copy.id), shares.map(({ view }) => view)];
    const onEnd = (reply: Incoming<'opened'> | Error) => {
      const open = this.views.sessionShares();
      for (const { copy } of shares) {
        this.#askedFor.delete(copy.name);
        // A share that has been closed meanwhile has lost its copy, so whoever wants it again must open it anew.
        if (!open.has(copy.name)) this.#sendClose(copy.name, copy.id);
        else ifStillOpen(copy, reply instanceof Error ? reply : undefined);
      }
      this.advance();
    };
    this.beforeAsking();
    for (const { copy } of shares) this.#askedFor.add(copy.name);
    this.requests.send({ kind: 'reopen', shares: ids, views }, onEnd, isWanted);
  }

  #ask(names: string[], opening: Opening): void {
    this.beforeAsking();
    for (const name of names) this.#askedFor.add(name);
    for (const name of names) this.narrowings.set(name, opening.ranges);
    for (const name of names) this.#waitingByName.get(name)?.forEach(({ perhapsStale }) => perhapsStale.delete(name));
    const onEnd = (reply: Incoming<'opened'> | Error) => {
      for (const name of names) this.#askedFor.delete(name);
      if (reply instanceof Error) {
        // Somebody has deleted the share since this call created it, and one call creates it only once.
        const isOvertaken = opening.create && reply instanceof NoSuchShareError;
        opening.end(isOvertaken ? new RefusedError(refused('unavailable', reply.message)) : reply);
        return this.advance();
      }
      if (reply.shares.length !== names.length || reply.generations.length !== names.length)
        throw new MalformedError('other shares are opened than were asked for');
      names.forEach((name, i) => this.views.join(reply.shares[i]!, name, reply.generations[i]!, opening.ranges));
      this.#closeUnwanted(names);
    };
    // A request that outlived its call would keep shortcuts from moving the view for as long as the group is down.
    this.requests.send({ kind: 'open', names, create: opening.create }, onEnd, () => this.#waiting.has(opening));
  }

  #closeUnwanted(names: readonly string[]): void {
    for (const name of names) {
      if (!this.#users.has(name) && !this.#waitingByName.has(name)) this.#close(name);
    }
  }
}
