import { encode, type ToGateway } from '../wire/to-gateway.js';
import type { Incoming, ToProcess } from '../wire/to-process.js';
import type { Addresses } from './addresses.js';
import type { Session, SessionListener } from './session.js';

const LOOK_AROUND_MS = 450;
// A tick is a quarter of a second. The numbers are those of the Java client.
const CANDIDATES_AT_ONCE = 3;
const CANDIDATE_SILENT_TICKS = 12;
const PREPARE_TICKS = 40;
const FIRST_HOP_TICKS = 8;
const LONGEST_HOP_TICKS = 120;
const HOP_GROWTH = 3;
const REFERRAL_REST_TICKS = 240;
const FREE_REFERRALS = 3;
/** A process whose shares another gateway would take long to copy waits out a silence of so long. */
const DEAR_LOOK_AROUND_MS = 1000;
/** A gateway's stop must not be held up, so only so many of a candidate's pulses are let pass for an answer. */
const MOST_PULSES_AFTER_NOTICE = 4;
/** So many ids leave a hello room for any usual token. */
export const MAX_NAMED_SHARES = 2048;
/** A share that joins meanwhile spoils a successor's hello. After so many, the process moves with a break. */
const MOST_SUCCESSORS = 3;
/** Once the process's addresses have led so often to the same wrong gateway, they probably lead to none of those that are sought. */
const MOST_MEETINGS = 4;
const RESTS_AFTER_SEEKING_IN_VAIN = 10;

const REASONS = {
  silence: 'it does not answer, and another does',
  noWelcome: 'it does not welcome the process, and another does',
  /** The process has no session, and is about to refuse commits. Any answer shows that it is not cut off. */
  lastChance: 'it stays silent, and another answers',
  outOfTouch: 'it is cut off, and another is not',
  sharesOutOfReach: 'it cannot reach some of the open shares',
  /** Only requests have failed, such as opens. A gateway that this one does not hear may serve them, and the open shares too. */
  unserved: 'it cannot serve a request, and another may',
  /** The last gateway may only have stalled. It then has the shares long before this one has copied them. */
  stillCopying: 'it has yet to copy the shares, and the last one has them',
  notice: 'it is about to stop',
  referral: 'another suits this process better',
};

type Reason = keyof typeof REASONS;

const isAsked = ({ reason }: Search) => reason === 'notice' || reason === 'referral';
/** Whether all candidates are asked at once, and the first to welcome the process gets it. */
const isRace = (reason: Reason) => reason === 'noWelcome' || reason === 'lastChance';
const drawTicks = (leastTicks: number) => Math.floor((1 + Math.random()) * leastTicks);

/** A move without a break: an ordinary session begins beside the present one, and takes over with its welcome. */
export interface Succession {
  readonly hello: Uint8Array;
  /** Makes the session the main one, or returns false if the process has other shares than the hello. */
  complete(successor: Session, welcome: Incoming<'welcome'>): boolean;
}

/** The connection, as its route chooser sees it. */
export interface Traveller {
  /** Returns nothing if the address cannot even be dialled. */
  dial(url: string, listener: SessionListener): Session | undefined;
  /** Returns a hello that starts no frames. The gateway gets ready for the shares that it names. */
  candidateHello(shares: readonly number[]): Uint8Array;
  heldShares(): readonly number[];
  unavailableShares(): ReadonlySet<number>;
  /** How much longer than on a fast network it takes to be welcomed. */
  dialTicks(): number;
  expectRoundTrip(ms: number): void;
  awaitsUrgentAnswer(): boolean;
  send(message: ToGateway): void;
  /** Returns nothing unless all shares are current. */
  succession(): Succession | undefined;
  /** Notes that a candidate has answered, and tells whether the present dial still keeps its head start. */
  onAnswerOf(url: string): boolean;
  switchTo(url: string, why: string, wasAsked: boolean): void;
}

interface Search {
  readonly reason: Reason;
  readonly unasked: string[];
  readonly candidates: Set<Session>;
  /** The gateways to be found behind the given addresses, or none if any will do. */
  readonly sought: readonly string[];
  readonly meetingsByGateway: Map<string, number>;
  ticks: number;
  probes: number;
  probedAtMs: number;
  roundTripMs: number;
  betterPulses: number;
  pulsesLetPass: number;
  successorsWelcomed: number;
  leavingUntilTicks: number;
  /** Whether the candidate is told only of the shares that are out of reach. A gateway that reaches none of them declines. */
  onlyAsks: boolean;
  succession?: Succession | undefined;
}

/**
 * Decides when a process leaves a gateway with which it still has a session. Whatever the reason, it does the same: it starts a
 * candidate session at another gateway, and switches once that has shown that it would do better. Until then the present session goes on.
 */
export class RouteChooser {
  /** Whether the gateway has said that another would take many seconds to copy the shares. */
  isDearToMove = false;
  readonly #searches = new Map<Reason, Search>();
  /** The gateway that sent the latest frame, if the process is dear to move and has not been asked to leave it. */
  #fedBy: string | undefined;
  #answerTimer: ReturnType<typeof setTimeout> | undefined;
  #silenceTimer: ReturnType<typeof setTimeout> | undefined;
  #ticks = 0;
  #trustsUntilTick = 0;
  #refusedShares = 0;
  #declinesUntilTick = 0;
  #freeReferrals = 0;
  #hopTicks = FIRST_HOP_TICKS;
  #ticksToHop = 0;
  #healthyTicks = 0;
  /** The gateways that the present one does not hear, while it cannot serve the process in full. */
  #outOfTouch: string[] = [];
  #ticksToScout = 0;
  #scoutRestTicks = 0;

  constructor(
    private readonly addresses: Addresses,
    private readonly traveller: Traveller,
  ) {}

  /** Whether new attempts must wait for the next session, so that those under way are the last that this one has to answer. */
  get isLeaving(): boolean {
    const search = this.#searches.get('notice');
    return search !== undefined && search.ticks < search.leavingUntilTicks;
  }

  /** The calls that are held back must not wait for the next pulse. Many may end together, so they are looked at once. */
  onCallEnded(): void {
    if (!this.isLeaving || this.#answerTimer !== undefined) return;
    this.#answerTimer = setTimeout(() => {
      this.#answerTimer = undefined;
      const search = this.#searches.get('notice');
      const [candidate] = search?.candidates ?? [];
      if (search && candidate && this.isLeaving && !this.traveller.awaitsUrgentAnswer())
        this.#switchTo(search, candidate);
    });
  }

  onHeard(): void {
    this.#end('silence');
    this.#end('noWelcome');
    this.#end('lastChance');
  }

  /**
   * Asks the next few addresses at once, if the present one is slow to answer. They have less time than it, so their number is drawn.
   * Else every pass might hurry the same gateways.
   */
  onManySilent(present: Session): void {
    if (present.silentTicks !== 2) return;
    const length = 2 * CANDIDATES_AT_ONCE - Math.round(Math.random());
    const urls = new Set(Array.from({ length }, () => this.addresses.next()));
    urls.delete(present.url);
    this.#begin('noWelcome', [...urls]);
  }

  /** The best gateway may be out of reach for good, so it gets only a head start on the one that is known to answer. */
  onAnotherHasAnswered(present: Session, url: string): void {
    if (present.silentTicks === 2 && present.url !== url) this.#begin('noWelcome', [url]);
  }

  /** A server that loses power does not close its links. So a patient dial gets a candidate whenever an impatient one would have ended. */
  onHelloMayBeLost(present: Session, askedBefore: number): void {
    const urls = [...this.addresses.allBut(present.url), present.url];
    this.#begin('noWelcome', [urls[askedBefore % urls.length]!]);
  }

  /** Asks the next few at once, as any minority of them may be silent too. */
  onLastChance(present: Session): void {
    this.#begin('lastChance', this.addresses.allBut(present.url).slice(0, CANDIDATES_AT_ONCE));
  }

  onOutOfTouch(hosts: readonly string[]): void {
    this.#outOfTouch = this.addresses.known(hosts);
    if (this.#outOfTouch.length > 0) return;
    this.#end('outOfTouch');
    this.#end('unserved');
    this.#ticksToScout = this.#scoutRestTicks = 0;
  }

  onFrame(present: Session): void {
    this.#fedBy = this.isDearToMove ? present.url : undefined;
    this.#end('stillCopying');
  }

  onNotice(present: Session): void {
    this.#end('referral');
    this.#begin('notice', this.addresses.allBut(present.url));
  }

  onReferral({ gateways, urgent, sought }: Incoming<'referral'>, present: Session): void {
    if (!urgent && this.#ticks < this.#declinesUntilTick) this.#begin('referral', []);
    else if (sought) this.#begin('referral', [this.addresses.givenAfter(present.url)], gateways);
    else this.#begin('referral', this.addresses.given(gateways));
  }

  onSessionEnded(): void {
    clearTimeout(this.#silenceTimer);
    this.#ticksToHop = this.#ticksToScout = this.#scoutRestTicks = 0;
    this.#outOfTouch = [];
    for (const reason of [...this.#searches.keys()]) this.#end(reason);
  }

  /** Counts a tick of a session that has been welcomed. */
  tick(present: Session): void {
    this.#ticks++;
    for (const search of [...this.#searches.values()]) this.#tickSearch(search);
    if (this.#outOfTouch.length > 0 && !this.#searches.has('outOfTouch')) this.#scoutIfDue();
    if (
      this.#fedBy &&
      this.#fedBy !== present.url &&
      present.ageTicks <= PREPARE_TICKS &&
      !this.#searches.has('stillCopying')
    )
      this.#begin('stillCopying', [this.#fedBy]);
    const others = this.addresses.allBut(present.url);
    if (others.length === 0) return;
    const isSilent = () => present.unheardTicks >= 1 + this.traveller.dialTicks() / 2;
    if (!isSilent() || this.#ticks < this.#trustsUntilTick) return;
    const lookAround = () => {
      if (!isSilent()) return;
      // Candidates must not add much to an overload.
      this.#trustsUntilTick = this.#ticks + PREPARE_TICKS;
      this.#begin('silence', others.slice(0, CANDIDATES_AT_ONCE));
    };
    // The process may itself have been blocked. So a first probe gets its time, and a second timer lets it read what has come.
    const leastMs = present.unheardTicks === 1 ? LOOK_AROUND_MS / 2 : 0;
    clearTimeout(this.#silenceTimer);
    this.#silenceTimer = setTimeout(
      () => (this.#silenceTimer = setTimeout(lookAround)),
      Math.max(
        leastMs,
        present.heardAtMs + (this.isDearToMove ? DEAR_LOOK_AROUND_MS : LOOK_AROUND_MS) - performance.now(),
      ),
    );
  }

  /** A pulse comes once a tick. By the next tick its news is old, and a group that has just come back would be asked about. */
  onPulse(present: Session, pulse: Incoming<'pulse'>): void {
    this.#refusedShares = pulse.refusedShares ?? 0;
    if (this.traveller.unavailableShares().size > 0) {
      const [other] = this.addresses.allBut(present.url);
      return other === undefined ? undefined : this.#onShareOutOfReach(other);
    }
    this.#end('sharesOutOfReach');
    this.#ticksToHop = 0;
    if (++this.#healthyTicks >= LONGEST_HOP_TICKS) this.#hopTicks = FIRST_HOP_TICKS;
  }

  /** If a group is down or overloaded, all its processes get here together. So they ask at random times, and ever more rarely. */
  #onShareOutOfReach(url: string): void {
    this.#healthyTicks = 0;
    this.#ticksToHop ||= drawTicks(this.#hopTicks);
    if (--this.#ticksToHop > 0) return;
    // The next time, another is asked.
    this.addresses.passOver(url);
    this.#hopTo(url);
  }

  #hopTo(url: string): void {
    this.#hopTicks = Math.min(HOP_GROWTH * this.#hopTicks, LONGEST_HOP_TICKS);
    this.#begin('sharesOutOfReach', [url]);
  }

  /** If a group is down, the gateways that are out of touch are mostly dead. So asking them all, and often, loads no server that works. */
  #scoutIfDue(): void {
    this.#ticksToScout ||= drawTicks(FIRST_HOP_TICKS);
    if (--this.#ticksToScout === 0) this.#begin('outOfTouch', [...this.#outOfTouch]);
  }

  /** It may lack other shares that the process has. It then has copied some in vain, so the next try comes later, and at another. */
  #onScouted(url: string): void {
    this.#end('outOfTouch');
    this.#outOfTouch = [...this.#outOfTouch.filter((other) => other !== url), url];
    this.#ticksToHop = PREPARE_TICKS + drawTicks(this.#hopTicks);
    this.#scoutRestTicks = Math.min(this.#scoutRestTicks, LONGEST_HOP_TICKS) + PREPARE_TICKS;
    this.#ticksToScout = this.#scoutRestTicks + drawTicks(FIRST_HOP_TICKS);
    if (this.traveller.unavailableShares().size > 0) this.#hopTo(url);
    else if (this.traveller.heldShares().length <= MAX_NAMED_SHARES) this.#begin('unserved', [url]);
  }

  #begin(reason: Reason, unasked: string[], sought: readonly string[] = []): void {
    this.#end(reason);
    // Most likely the group is down, and every gateway would copy its neighbour's healthy shares in vain.
    const onlyAsks = reason === 'sharesOutOfReach' && this.#outOfReach().length < this.traveller.heldShares().length;
    const counts = {
      ticks: 0,
      probes: 0,
      betterPulses: 0,
      pulsesLetPass: 0,
      successorsWelcomed: 0,
      leavingUntilTicks: 0,
    };
    const search = {
      reason,
      unasked,
      candidates: new Set<Session>(),
      sought,
      meetingsByGateway: new Map<string, number>(),
      onlyAsks,
      probedAtMs: 0,
      roundTripMs: 0,
      ...counts,
    };
    this.#searches.set(reason, search);
    this.#askNext(search);
  }

  #end(reason: Reason): void {
    this.#searches.get(reason)?.candidates.forEach((candidate) => candidate.close());
    this.#searches.delete(reason);
  }

  #askNext(search: Search): void {
    const url = search.unasked.shift();
    if (url === undefined) return search.candidates.size === 0 ? this.#giveUp(search) : undefined;
    const candidate: Session | undefined = this.traveller.dial(url, {
      hello: () => search.succession?.hello ?? this.traveller.candidateHello(this.#namedIn(search)),
      onMessage: (message) => this.#onMessage(search, candidate!, message),
      onBroken: () => this.#drop(search, candidate!),
      // Nothing that a candidate says reaches the copies.
      onCrashed: () => this.#drop(search, candidate!),
    });
    if (candidate) search.candidates.add(candidate);
    if (!candidate || (isRace(search.reason) && search.unasked.length > 0)) this.#askNext(search);
  }

  #namedIn({ reason, onlyAsks }: Search): readonly number[] {
    if (reason === 'silence' || isRace(reason)) return [];
    return onlyAsks || reason === 'outOfTouch' ? this.#outOfReach() : this.traveller.heldShares();
  }

  #outOfReach(): number[] {
    return this.traveller.heldShares().filter((share) => this.traveller.unavailableShares().has(share));
  }

  #tickSearch(search: Search): void {
    // A gateway that is stopping sets the limit itself, and those that are out of touch are each asked once.
    if (++search.ticks >= PREPARE_TICKS && search.reason !== 'notice' && search.reason !== 'outOfTouch')
      return this.#giveUp(search);
    for (const candidate of [...search.candidates]) {
      if (++candidate.silentTicks >= CANDIDATE_SILENT_TICKS + this.traveller.dialTicks()) this.#drop(search, candidate);
      else if (candidate.isWelcomed) this.#probe(search, candidate);
    }
    // The next gateway may be as silent.
    if (['silence', 'outOfTouch'].includes(search.reason) && search.unasked.length > 0) this.#askNext(search);
  }

  #onMessage(search: Search, candidate: Session, message: ToProcess): void {
    candidate.silentTicks = 0;
    if (message.kind === 'pulse' && message.probe === search.probes)
      search.roundTripMs = performance.now() - search.probedAtMs;
    if (message.kind === 'goodbye' || message.kind === 'closing') {
      this.#drop(search, candidate);
    } else if (message.kind === 'welcome') {
      candidate.isWelcomed = true;
      const met = message.gateway ?? '';
      if (search.sought.length > 0 && !search.sought.includes(met)) this.#seekFurther(search, candidate, met);
      else if (search.succession) this.#succeed(search, search.succession, candidate, message);
      else this.#onWelcome(search, candidate);
    } else if (message.kind === 'pulse' && this.#isReady(search, message)) {
      const succession = isAsked(search) ? this.traveller.succession() : undefined;
      if (succession) {
        search.meetingsByGateway.clear();
        search.unasked.unshift(candidate.url);
        return this.#drop(search, candidate, succession);
      }
      if (this.#waitsForAnswer(search)) return;
      if (!search.onlyAsks) return this.#switchTo(search, candidate);
      search.onlyAsks = false;
      search.unasked.unshift(candidate.url);
      this.#drop(search, candidate);
    }
  }

  #seekFurther(search: Search, candidate: Session, met: string): void {
    const meetings = (search.meetingsByGateway.get(met) ?? 0) + 1;
    search.meetingsByGateway.set(met, meetings);
    if (meetings >= MOST_MEETINGS) {
      this.#declinesUntilTick = this.#ticks + RESTS_AFTER_SEEKING_IN_VAIN * REFERRAL_REST_TICKS;
    } else {
      search.unasked.push(this.addresses.givenAfter(candidate.url));
    }
    this.#drop(search, candidate, search.succession && this.traveller.succession());
  }

  #onWelcome(search: Search, candidate: Session): void {
    if (search.reason === 'lastChance' && this.traveller.onAnswerOf(candidate.url)) this.#end('lastChance');
    else if (search.reason === 'silence' || isRace(search.reason)) this.#switchTo(search, candidate);
    else if (search.reason !== 'outOfTouch') this.#probe(search, candidate);
    else if (this.traveller.heldShares().length === 0) this.#switchTo(search, candidate);
    else this.#onScouted(candidate.url);
  }

  #isReady(search: Search, pulse: Incoming<'pulse'>): boolean {
    // A gateway is better if fewer of the shares take no commits there, or else if fewer cannot even be watched.
    const moreUnavailable = pulse.unavailable.length - this.traveller.unavailableShares().size;
    const worseBy = moreUnavailable + (pulse.refusedShares ?? 0) - this.#refusedShares || moreUnavailable;
    if (search.reason !== 'sharesOutOfReach' && search.reason !== 'stillCopying') return worseBy <= 0;
    const isBetter = search.reason === 'stillCopying' ? pulse.unavailable.length === 0 : worseBy < 0;
    // When a group comes back, the candidate may only be the first to say so. And one that has just woken may have yet to learn that
    // it has lost its place in the feed.
    search.betterPulses = isBetter ? search.betterPulses + 1 : 0;
    return search.betterPulses > 1;
  }

  /** The present gateway works, and to leave it now would throw away an answer that there is no time to ask for again. */
  #waitsForAnswer(search: Search): boolean {
    if (!isAsked(search)) return false;
    if (!this.traveller.awaitsUrgentAnswer()) return false;
    // No gap has come by itself, so one is made. It lasts until the next pulse, or a little longer if none comes.
    if (search.reason === 'notice' && ++search.pulsesLetPass > 1) search.leavingUntilTicks = search.ticks + 3;
    return search.pulsesLetPass <= MOST_PULSES_AFTER_NOTICE;
  }

  #probe(search: Search, candidate: Session): void {
    search.probedAtMs = performance.now();
    candidate.send(encode({ kind: 'probe', number: ++search.probes }));
  }

  #drop(search: Search, candidate: Session, succession?: Succession): void {
    search.succession = succession;
    candidate.close();
    search.candidates.delete(candidate);
    search.leavingUntilTicks = 0;
    this.#askNext(search);
  }

  #succeed(search: Search, succession: Succession, candidate: Session, welcome: Incoming<'welcome'>): void {
    search.candidates.delete(candidate);
    if (search.successorsWelcomed++ === 0) this.#noteMove(search);
    else this.traveller.expectRoundTrip(search.roundTripMs);
    if (succession.complete(candidate, welcome)) return;
    candidate.close();
    const newer = search.successorsWelcomed < MOST_SUCCESSORS ? this.traveller.succession() : undefined;
    if (!newer) return this.traveller.switchTo(candidate.url, REASONS[search.reason], true);
    search.unasked.unshift(candidate.url);
    this.#drop(search, candidate, newer);
  }

  #switchTo(search: Search, candidate: Session): void {
    if (isAsked(search)) this.#noteMove(search);
    this.traveller.switchTo(candidate.url, REASONS[search.reason], isAsked(search));
  }

  #noteMove({ reason, roundTripMs }: Search): void {
    this.#fedBy = undefined;
    // A gateway may seem well to its peers and yet drive its processes away. They go back only so often.
    if (
      reason === 'referral' &&
      !(this.traveller.heldShares().length === 0 && ++this.#freeReferrals <= FREE_REFERRALS)
    ) {
      this.#declinesUntilTick = this.#ticks + REFERRAL_REST_TICKS;
    }
    this.traveller.expectRoundTrip(roundTripMs);
  }

  #giveUp({ reason }: Search): void {
    this.#end(reason);
    if (reason === 'notice') this.traveller.send({ kind: 'leave' });
    if (reason === 'referral') this.traveller.send({ kind: 'stay' });
  }
}
