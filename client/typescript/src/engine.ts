import { Connection, type ConnectionListener } from './connection/connection.js';
import { after } from './connection/moment.js';
import { Requests } from './connection/requests.js';
import type { SocketOpener } from './connection/socket.js';
import type { Tokens } from './connection/tokens.js';
import { errorFor, refusalFor } from './errors.js';
import { LeaseKeeper } from './lease-keeper.js';
import type { ShortcutAnswer } from './shortcut/shortcut.js';
import { type ShortcutListener, type ShortcutPolicy, Shortcuts } from './shortcut/shortcuts.js';
import { Calls } from './transaction/calls.js';
import { Ids } from './transaction/ids.js';
import { Intake } from './view/intake.js';
import { type Hold, Openings } from './view/openings.js';
import { Outages } from './view/outages.js';
import { Views } from './view/views.js';
import { Listeners } from './watch/listeners.js';
import type { TransactionId } from './wire/id.js';
import type { ResumePoint } from './wire/resume-point.js';
import type { Incoming, ToProcess } from './wire/to-process.js';

/** Puts the parts of a client together, and passes on to each what concerns it. */
export class Engine implements ConnectionListener, ShortcutListener {
  readonly views = new Views();
  readonly ids = new Ids();
  readonly viewListeners = new Listeners();
  readonly tickListeners = new Listeners();
  /** They are called at once, while the latest snapshot still has the share. */
  readonly beforeDeletion = new Set<() => void>();
  readonly connection: Connection;
  readonly requests: Requests;
  readonly leases: LeaseKeeper;
  readonly openings: Openings;
  readonly calls: Calls;

  readonly #intake: Intake;
  readonly #outages: Outages;
  readonly #shortcuts: Shortcuts;
  #resumedShares: number[] = [];
  #endConnecting: ((failure?: Error) => void) | undefined;

  constructor(urls: readonly string[], openSocket: SocketOpener, tokens: Tokens, shortcutPolicy: ShortcutPolicy) {
    this.connection = new Connection(urls, openSocket, tokens, this, shortcutPolicy === 'toAnyGateway');
    this.requests = new Requests(this.connection);
    this.leases = new LeaseKeeper(this.connection, this.requests);
    this.openings = new Openings(this.connection, this.requests, this.views, () => this.#intake.tellMainSession());
    this.#intake = new Intake(
      this.views,
      this.connection,
      () => this.openings.isAsking,
      () => this.#onView(),
    );
    this.#outages = new Outages(this.connection, this.views, this.openings);
    this.#shortcuts = new Shortcuts(shortcutPolicy, urls, openSocket, tokens, this.connection, this.#intake, this);
    this.calls = new Calls(this.connection, this.#shortcuts, this.requests, this.views, this.ids, (share) =>
      this.#onDeleted({ kind: 'deleted', shares: [share] }),
    );
  }

  /** Resolves at the first welcome. */
  connect(timeoutMs: number): Promise<void> {
    return new Promise((resolve, reject) => {
      const timer = after(timeoutMs, () => this.#endConnecting?.(this.connection.timeoutError('Connecting')));
      this.#endConnecting = (failure) => {
        clearTimeout(timer);
        this.#endConnecting = undefined;
        if (!failure) return resolve();
        this.connection.close(failure.message);
        reject(failure);
      };
      this.connection.start();
    });
  }

  releaseShare(hold: Hold): void {
    this.openings.release(hold);
    this.#onView();
  }

  heldShares(): { view: number; shares: number[] } {
    return { view: this.views.receivedTime, shares: this.views.wantedShares };
  }

  holdings(): { view: number; shares: number[] } {
    this.#resumedShares = this.views.wantedShares;
    return { view: this.views.receivedTime, shares: this.#resumedShares };
  }

  canHandOver(): boolean {
    return this.#intake.mayGetAhead;
  }

  onSuccessor(view: number, shares: number[]): void {
    this.#resumedShares = shares;
    this.views.downloads.returnToOffer();
    this.#intake.onSuccessor(view);
  }

  resumePoints(roomBytes: number): ResumePoint[] {
    return this.views.downloads.points(roomBytes);
  }

  onMessage(message: ToProcess): void {
    if ('time' in message) this.ids.onLoggedTime(message.time);
    if (message.kind === 'committed' || (message.kind === 'fetched' && this.calls.count > 0)) this.#outages.onServed();
    switch (message.kind) {
      case 'welcome':
        return this.#onWelcome(message);
      case 'goodbye':
        return this.#onGoodbye(message);
      case 'fragment':
        return this.openings.onDownloading();
      case 'framePart':
        this.openings.onDownloading();
        return this.#intake.onMainPart(message);
      case 'progress':
        return this.openings.onProgress(message);
      case 'frameEnd':
        this.openings.onDownloaded();
        return this.#intake.onMainFrameEnd(message);
      case 'opened':
        this.#intake.onOpened();
        return this.requests.onReply(message);
      case 'deleted':
        return this.#onDeleted(message);
      case 'groups':
        return this.#shortcuts.onGroups(message, this.views.sessionShares().values());
      case 'moved':
        return this.#onMoved(message);
      case 'pulse':
        this.leases.doWhatIsDue();
        return this.#outages.onPulse(message);
      case 'holdBack':
        return this.calls.admission.holdBack();
      case 'switched':
        return this.#onVersion(message.version);
      case 'commitLimit':
        this.calls.commitLimit = message.bytes;
        return;
      case 'hotKey':
        return this.#shortcuts.onHint(message);
      case 'queues':
        return this.#shortcuts.onQueues(message);
      case 'excerpt':
        return this.#shortcuts.onExcerpt(message);
      case 'turnIsNext':
        return this.#shortcuts.onTurnIsNext(message);
      case 'newLeader':
        return this.#shortcuts.onLeaderNamed(message);
      case 'turnGrantedAt':
        return this.#shortcuts.onEarlyGrant(message);
      case 'turnGranted':
        this.#shortcuts.dropEarlyGrant(message.id);
        return this.calls.onMessage(message);
      case 'committed':
      case 'denied':
      case 'refused':
        return this.calls.onMessage(message);
      case 'bookmarks':
      case 'closing':
      case 'referral':
      case 'gateways':
      case 'fallbacks':
      case 'outOfTouch':
      case 'packetPart':
      case 'askReceipt':
      case 'forms':
      case 'formUse':
        return;
      default:
        return this.requests.onReply(message);
    }
  }

  #onMoved({ share, group }: { share: number; group: number }): void {
    const inSession = new Set(this.views.sessionShares().values());
    const { movedTo } = this.calls;
    for (const known of movedTo.keys()) if (!inSession.has(known)) movedTo.delete(known);
    movedTo.set(share, group);
    this.#shortcuts.onGroups({ kind: 'groups', shares: [share], groups: [group] }, inSession);
  }

  onShortcutAnswer(answer: ShortcutAnswer): void {
    if (answer.kind === 'refused') this.calls.onRefusedByShortcut(answer);
    else this.onMessage(answer);
  }

  onShortcutLost(id: TransactionId): void {
    this.calls.onShortcutLost(id);
  }

  awaitsUrgentAnswer(): boolean {
    return this.calls.awaitsUrgentAnswer();
  }

  onMovingAsAsked(): void {
    this.openings.onMovingAsAsked();
  }

  onNewLeader(group: number): void {
    this.#shortcuts.onNewLeader(group);
  }

  onSessionLost(): void {
    this.openings.onDownloadLost();
    this.#shortcuts.closeAll();
    this.#intake.onSessionLost();
  }

  onTick(): void {
    if (this.connection.state === 'closed') this.#shortcuts.closeAll();
    this.requests.onTick();
    this.views.downloads.forgetOld();
    this.openings.advance();
    this.calls.onTick();
    this.leases.doWhatIsDue();
    this.tickListeners.notify();
  }

  #onVersion(version: number): void {
    this.requests.version = version;
    this.calls.onVersion(version);
  }

  #onWelcome({ owner, commitLimit, version = 0 }: Incoming<'welcome'>): void {
    this.#onVersion(version);
    this.calls.commitLimit = commitLimit;
    this.ids.onWelcome(owner);
    const held = new Set(this.views.wantedShares);
    for (const share of this.#resumedShares) {
      if (!held.has(share)) this.connection.send({ kind: 'close', share });
    }
    this.openings.narrowings.onWelcome();
    this.#outages.onWelcome();
    // The gateway can speak for a lease during an upload only if it has heard of it before.
    this.leases.onWelcome();
    this.requests.onWelcome();
    this.openings.advance();
    this.calls.onWelcome();
    this.#endConnecting?.();
  }

  /** Only the first connect gives up. Once it has worked, a new token or another gateway may make it work again. */
  #onGoodbye({ problem }: Incoming<'goodbye'>): void {
    if (refusalFor(problem).reason === 'denied' || problem.code === 'wrongVersion')
      this.#endConnecting?.(errorFor(problem));
  }

  #onDeleted({ shares, through }: Incoming<'deleted'>): void {
    for (const callback of this.beforeDeletion) callback();
    this.views.beforeDeletion(shares, through);
    for (const id of shares) {
      const share = this.views.identityOf(id);
      if (share) this.openings.onDeleted(share);
    }
    this.#onView();
  }

  #onView(): void {
    this.ids.onLoggedTime(this.views.receivedTime);
    this.#shortcuts.onView();
    this.calls.onView();
    this.openings.advance();
    this.viewListeners.notify();
  }
}
