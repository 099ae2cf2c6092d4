import type { Connection } from '../connection/connection.js';
import { isInBrowser, type SocketOpener, urlOf } from '../connection/socket.js';
import type { Tokens } from '../connection/tokens.js';
import { contains } from '../kernel/keys.js';
import type { Intake } from '../view/intake.js';
import type { Attempt } from '../wire/attempt.js';
import type { TransactionId } from '../wire/id.js';
import type { ToGateway } from '../wire/to-gateway.js';
import type { Incoming } from '../wire/to-process.js';
import type { Bookmark } from '../wire/bookmark.js';
import { HotKeys, type ShareKey } from './hot-keys.js';
import { KeysWithQueues } from './queues.js';
import { type AskTurn, type KeepUp, Shortcut, type ShortcutAnswer, type Surroundings, TICK_MS } from './shortcut.js';

const MAX_SHORTCUTS = 3;
const MAX_FOLLOWERS = 2;
/** A new leader takes some requests to find its hot keys, so for this long a grant without a hint says nothing. */
const NEW_LEADER_MS = 1000;
/** An address that has failed is left alone for this long, or up to twice as long. */
const REST_MS = 2000;

/**
 * Where a process that contends for a hot object may open further connections, to the servers of the object's replicas:
 *
 * - `toAnyGateway`: to whichever addresses those advertise. The main session, too, goes to other gateways if the given ones fail.
 * - `toGivenGateways`: only to those whose addresses `connect` was given.
 * - `never`: nowhere. Nor does it ask for a turn on a hot object before it has lost on it.
 */
export type ShortcutPolicy = 'toAnyGateway' | 'toGivenGateways' | 'never';

/** A browser can seldom reach the addresses that a cluster advertises, and it logs every WebSocket that fails. */
export function defaultShortcutPolicy(): ShortcutPolicy {
  // So `toAnyGateway` is off by default in a browser. It makes a turn on a hot object three or four hops long in place of six;
  // the time that this gains was not measured (journal/decisions/typescript/typescript-shortcuts.md). Turn it on if
  // pages can reach every server.
  return isInBrowser() ? 'toGivenGateways' : 'toAnyGateway';
}

/** The rest of the client, as its shortcuts see it. */
export interface ShortcutListener {
  onShortcutAnswer(answer: ShortcutAnswer): void;
  /** A transaction's turn or attempt has been lost with a shortcut, and the main session must take it over. */
  onShortcutLost(id: TransactionId): void;
}

/**
 * Keeps a `Shortcut` to each server that leads a hot key, and chooses the way for turns and their attempts. It also keeps one
 * to each follower that a hint names. Those carry no transaction, but bring the view for a turn, and are there when the leader changes.
 *
 * A shortcut lives no longer than the main session, and is replaced when the process's shares in its group change. It is dialled in
 * the background, and nothing ever waits for one.
 */
export class Shortcuts implements Surroundings {
  readonly hotKeys = new HotKeys();
  readonly queues = new KeysWithQueues();

  readonly #byGateway = new Map<string, Shortcut>();
  readonly #restsUntilMs = new Map<string, number>();
  /** The group of each share, as the gateway last told it. */
  readonly #groupOf = new Map<number, number>();
  readonly #earlyGrants = new Map<TransactionId, Incoming<'turnGrantedAt'>>();
  /** Whether the followers have been asked for the write before the next turn. */
  #followersAwaitWrite = false;
  #leaderIsNewUntilMs = -Infinity;
  #namedLeader = { gateway: '', isNewUntilMs: 0 };
  #excerptsAwaited = 0;
  #ticker: ReturnType<typeof setInterval> | undefined;

  constructor(
    private readonly policy: ShortcutPolicy,
    private readonly givenUrls: readonly string[],
    private readonly openSocket: SocketOpener,
    readonly tokens: Tokens,
    readonly connection: Connection,
    readonly intake: Intake,
    private readonly listener: ShortcutListener,
  ) {}

  onHint(hint: Incoming<'hotKey'>): void {
    if (this.policy === 'never') return;
    this.hotKeys.remember(hint);
    this.#ticker ??= setInterval(() => this.#tick(), TICK_MS);
    this.#dialIfMissing(hint.gateway);
  }

  /** See `HotKeys.onGranted`. */
  onGranted(key: ShareKey, hintCountAtAsking: number): void {
    if (performance.now() >= this.#leaderIsNewUntilMs) this.hotKeys.onGranted(key, hintCountAtAsking);
  }

  onQueues(news: Incoming<'queues'>): void {
    if (this.policy !== 'never') this.queues.take(news);
  }

  /** Has the followers send the write that the turn is likely to wait for, as soon as they know of it. */
  onTurnIsNext({ awaited }: Incoming<'turnIsNext'>): void {
    this.#followersAwaitWrite = awaited !== undefined;
    if (awaited) this.#askFollowers({ kind: 'keepUp', through: 0, awaited });
  }

  /** Keeps a grant until some session has brought its view. */
  onEarlyGrant(early: Incoming<'turnGrantedAt'>): void {
    this.#earlyGrants.set(early.id, early);
    if (!this.#followersAwaitWrite && early.view > this.intake.received)
      this.#askFollowers({ kind: 'keepUp', through: early.view });
    this.onView();
  }

  /** Hears of a grant whose view has come. */
  dropEarlyGrant(id: TransactionId): void {
    this.#earlyGrants.delete(id);
    this.#followersAwaitWrite = false;
  }

  #askFollowers(request: KeepUp): void {
    for (const follower of this.hotKeys.followers) {
      const shortcut = this.#readyAt(follower);
      if (shortcut) shortcut.keepUp(request);
      else if (this.#isMainGateway(follower)) this.connection.send(request);
    }
  }

  #isMainGateway(gateway: string): boolean {
    return this.connection.isUp && new URL(this.connection.url!).host === gateway;
  }

  isIdleAtFollower({ carried, gateway }: Shortcut): boolean {
    return carried.size === 0 && this.hotKeys.followers.includes(gateway);
  }

  /**
   * An attempt may rest on what a follower has brought. And a follower's gateway that has been given the new leader's bookmark sends
   * nothing of the old era, so its shortcut outlasts an election.
   */
  get bookmarksToShare(): Bookmark[] {
    return this.hotKeys.followers.length === 0 ? [] : this.connection.bookmarks.all;
  }

  /** Takes the groups of some shares that are joining, and forgets those of the shares that have been closed. */
  onGroups({ shares, groups }: Incoming<'groups'>, sessionShares: Iterable<number>): void {
    const kept = new Set(sessionShares);
    for (const share of this.#groupOf.keys()) if (!kept.has(share)) this.#groupOf.delete(share);
    groups.forEach((group, i) => this.#groupOf.set(shares[i]!, group));
  }

  /** Returns a hot key that the attempt reads and writes. Without a turn it would almost surely lose there. */
  hotKeyOf({ parts }: Attempt): ShareKey | undefined {
    if (this.hotKeys.isEmpty) return undefined;
    return this.hotKeys.all.find(({ share, key }) => {
      const part = parts.find((one) => one.share === share);
      return part?.writes.some((write) => write.key === key) && part.reads.some((span) => contains(span, key));
    });
  }

  /** Returns such a key, or else one with a queue. */
  keyThatNeedsATurn(attempt: Attempt): ShareKey | undefined {
    return this.hotKeyOf(attempt) ?? this.queues.keyOf(attempt);
  }

  /** Asks for a turn, by the shortcut of the key that it is mainly about if that is ready, and else by the main session. */
  ask(request: AskTurn, key: ShareKey | undefined): void {
    this.stopCarrying(request.id);
    const shortcut = key && this.#readyFor(key, request.claims);
    if (shortcut) shortcut.ask(request);
    else this.connection.send(request);
  }

  /** Tells whether a request that has gone by the main session could go by a shortcut now. */
  couldTakeOver(id: TransactionId, key: ShareKey, claims: AskTurn['claims']): boolean {
    return !!this.#readyFor(key, claims) && ![...this.#byGateway.values()].some(({ carried }) => carried.has(id));
  }

  /** Only hot keys go this way. The frames of a share's other turns would fill the leader's lane as soon as they had to wait. */
  #readyFor(key: ShareKey, claims: AskTurn['claims']): Shortcut | undefined {
    const shortcut = this.#readyAt(this.hotKeys.gatewayOf(key) ?? '');
    return shortcut && claims.every(({ share }) => shortcut.shares.includes(share)) ? shortcut : undefined;
  }

  #readyAt(gateway: string): Shortcut | undefined {
    const shortcut = this.#byGateway.get(gateway);
    return shortcut?.isReady && !shortcut.isOutdated && this.intake.takesEntriesAhead ? shortcut : undefined;
  }

  /** Sends a message about a transaction the way that its turn was asked for. */
  send(id: TransactionId, message: ToGateway | Uint8Array): void {
    this.#earlyGrants.delete(id);
    for (const shortcut of this.#byGateway.values()) {
      if (!shortcut.carried.has(id)) continue;
      shortcut.dropWaitsOf(id);
      return shortcut.send(message);
    }
    this.connection.send(message);
  }

  /** Has whatever follows about the transaction go by the main session. */
  stopCarrying(id: TransactionId): void {
    for (const shortcut of this.#byGateway.values()) {
      shortcut.carried.delete(id);
      shortcut.dropWaitsOf(id);
    }
  }

  /** Hears that the received view may have moved. */
  onView(): void {
    for (const shortcut of this.#byGateway.values()) shortcut.onView();
    for (const { view, ...early } of this.#earlyGrants.values()) {
      if (view <= this.intake.received && this.#earlyGrants.delete(early.id))
        this.onAnswer({ ...early, kind: 'turnGranted' });
    }
  }

  get awaitsExcerpt(): boolean {
    return this.#excerptsAwaited > 0;
  }

  askForExcerpt(): void {
    this.#excerptsAwaited++;
    this.connection.send({ kind: 'askExcerpt', view: this.intake.received });
  }

  onExcerpt({ runs }: Incoming<'excerpt'>): void {
    this.#excerptsAwaited = Math.max(0, this.#excerptsAwaited - 1);
    this.intake.onRuns(runs);
    for (const shortcut of this.#byGateway.values()) shortcut.onExcerpt();
  }

  /** Ends every shortcut, as the main session has ended. Those still wanted are made anew in the next. */
  closeAll(): void {
    for (const shortcut of this.#byGateway.values()) shortcut.close();
    this.#byGateway.clear();
    this.#earlyGrants.clear();
    this.#excerptsAwaited = 0;
    if (this.connection.state === 'closed') this.#stopTicking();
  }

  onAnswer(answer: ShortcutAnswer): void {
    this.listener.onShortcutAnswer(answer);
  }

  onFailed(shortcut: Shortcut): void {
    this.#rest(shortcut.gateway);
    this.#close(shortcut);
  }

  /** Ends a shortcut for a reason that is no fault of its address, such as an election or the move of a share. */
  closeUntilNextTick(shortcut: Shortcut): void {
    this.#restsUntilMs.set(shortcut.gateway, performance.now());
    this.#close(shortcut);
  }

  /** Ends the shortcuts to the group's former leader. It may be dead, and their transactions would wait for its silence to show. */
  onNewLeader(group: number): void {
    this.#leaderIsNewUntilMs = performance.now() + NEW_LEADER_MS;
    for (const shortcut of this.#byGateway.values()) {
      const hasWon =
        shortcut.gateway === this.#namedLeader.gateway && performance.now() < this.#namedLeader.isNewUntilMs;
      if (hasWon || this.isIdleAtFollower(shortcut)) continue;
      if (shortcut.shares.some((share) => this.#groupOf.get(share) === group)) this.closeUntilNextTick(shortcut);
    }
  }

  /** Takes a shortcut's news of an election, which may come before the main session's or after it. */
  onLeaderNamed(news: Incoming<'newLeader'>): void {
    this.#leaderIsNewUntilMs = performance.now() + NEW_LEADER_MS;
    this.#namedLeader = { gateway: news.gateway, isNewUntilMs: this.#leaderIsNewUntilMs };
    this.hotKeys.follow(news);
  }

  #rest(gateway: string): void {
    this.#restsUntilMs.set(gateway, performance.now() + REST_MS * (1 + Math.random()));
  }

  #close(shortcut: Shortcut): void {
    if (this.#byGateway.get(shortcut.gateway) !== shortcut) return;
    this.#byGateway.delete(shortcut.gateway);
    shortcut.close();
    for (const id of shortcut.carried) this.listener.onShortcutLost(id);
    // The main gateway knows nothing of such a commit, and its frame would wait for the beat.
    if (shortcut.latestCommit > this.intake.received)
      this.connection.send({ kind: 'hurry', time: shortcut.latestCommit });
  }

  #tick(): void {
    this.hotKeys.forgetOld();
    for (const [gateway, untilMs] of this.#restsUntilMs) {
      if (untilMs <= performance.now()) this.#restsUntilMs.delete(gateway);
    }
    for (const shortcut of this.#byGateway.values()) {
      const shares = this.#sharesFor(shortcut.gateway);
      const suits = String(shortcut.shares) === String(shares);
      // Its grant would wait for the main session. A queue that has lasted a tick leaves time to replace it.
      const wouldStallItsQueue =
        shortcut.isOutdated && shortcut.carriesOnlyRequests && shares.some((share) => !shortcut.shares.includes(share));
      shortcut.isOutdated = !suits;
      if (suits || (shortcut.carried.size > 0 && !wouldStallItsQueue)) shortcut.tick();
      else this.#close(shortcut);
    }
    const leaders = this.hotKeys.all.map((hint) => hint.gateway);
    for (const gateway of new Set([...leaders, ...this.hotKeys.followers])) this.#dialIfMissing(gateway);
    if (this.hotKeys.isEmpty && this.#byGateway.size === 0) this.#stopTicking();
  }

  #stopTicking(): void {
    clearInterval(this.#ticker);
    this.#ticker = undefined;
  }

  #dialIfMissing(gateway: string): void {
    if (gateway === '' || this.#byGateway.has(gateway) || this.#restsUntilMs.has(gateway)) return;
    const most = MAX_SHORTCUTS + Math.min(MAX_FOLLOWERS, this.hotKeys.followers.length);
    if (this.#byGateway.size >= most || !this.connection.isUp || !this.intake.takesEntriesAhead) return;
    try {
      const url = this.#urlOf(gateway);
      const shares = url === undefined ? [] : this.#sharesFor(gateway);
      if (shares.length > 0) this.#byGateway.set(gateway, new Shortcut(gateway, shares, this.openSocket(url!), this));
    } catch {
      this.#rest(gateway);
    }
  }

  /** An advertised address has no scheme. It takes the main session's, so a token that went inside TLS never goes without. */
  #urlOf(gateway: string): string | undefined {
    const main = new URL(this.connection.url!);
    const advertised = new URL(urlOf(`${main.protocol}//${gateway}`));
    if (advertised.host === main.host) return undefined;
    const given = this.givenUrls.find((url) => new URL(url).host === advertised.host);
    return given ?? (this.policy === 'toAnyGateway' ? advertised.href : undefined);
  }

  /** A group's shares all lag alike, so an excerpt from the main session would never bring any of them far enough. */
  #sharesFor(gateway: string): number[] {
    const hot = this.hotKeys.sharesAt(gateway);
    const open = this.intake.openShares;
    const groups = hot.filter((share) => open.includes(share)).map((share) => this.#groupOf.get(share));
    const isBeside = (share: number) => this.#groupOf.has(share) && groups.includes(this.#groupOf.get(share));
    return open.filter((share) => hot.includes(share) || isBeside(share));
  }
}
