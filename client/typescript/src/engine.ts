import { Connection, type ConnectionListener } from './connection/connection.js';
import { Requests } from './connection/requests.js';
import type { SocketOpener } from './connection/socket.js';
import type { Tokens } from './connection/tokens.js';
import { errorFor, refusalFor } from './errors.js';
import { Calls } from './transaction/calls.js';
import { Ids } from './transaction/ids.js';
import { Openings } from './view/openings.js';
import { Views } from './view/views.js';
import { Listeners } from './watch/listeners.js';
import type { Incoming, ToProcess } from './wire/to-process.js';

/** Puts the parts of a client together, and passes on to each what concerns it. */
export class Engine implements ConnectionListener {
  readonly views = new Views();
  readonly ids = new Ids();
  readonly viewListeners = new Listeners();
  readonly tickListeners = new Listeners();
  readonly connection: Connection;
  readonly requests: Requests;
  readonly openings: Openings;
  readonly calls: Calls;

  #resumedShares: number[] = [];
  #endConnecting: ((failure?: Error) => void) | undefined;

  constructor(urls: readonly string[], openSocket: SocketOpener, tokens: Tokens) {
    this.connection = new Connection(urls, openSocket, tokens, this);
    this.requests = new Requests(this.connection);
    this.openings = new Openings(this.connection, this.requests, this.views);
    this.calls = new Calls(this.connection, this.requests, this.views, this.ids);
  }

  /** Resolves at the first welcome. */
  connect(timeoutMs: number): Promise<void> {
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => this.#endConnecting?.(this.connection.timeoutError('Connecting')), timeoutMs);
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

  releaseShare(name: string): void {
    this.openings.release(name);
    this.#onView();
  }

  holdings(): { view: number; shares: number[] } {
    this.#resumedShares = this.views.receivedShares;
    return { view: this.views.receivedTime, shares: this.#resumedShares };
  }

  onMessage(message: ToProcess): void {
    if ('time' in message) this.ids.onLoggedTime(message.time);
    switch (message.kind) {
      case 'welcome':
        return this.#onWelcome(message);
      case 'goodbye':
        return this.#onGoodbye(message);
      case 'fragment':
        return this.openings.onDownloading();
      case 'framePart':
        this.openings.onDownloading();
        return this.views.onFramePart(message);
      case 'frameEnd':
        this.openings.onDownloadOver();
        this.views.onFrameEnd(message.view, this.connection.probes.sentAt(message.probe));
        this.ids.onLoggedTime(message.view);
        return this.#onView();
      case 'committed':
      case 'denied':
      case 'refused':
      case 'turnGranted':
        return this.calls.onMessage(message);
      case 'closing':
        return this.connection.send({ kind: 'leave' });
      case 'referral':
        // Without a second session to prepare the next gateway, a move could stall the view for seconds.
        return this.connection.send({ kind: 'stay' });
      case 'pulse':
      case 'gateways':
      case 'fallbacks':
      case 'hotKey':
      case 'askReceipt':
      case 'turnIsNext':
      case 'groups':
      case 'excerpt':
        return;
      default:
        return this.requests.onReply(message);
    }
  }

  onSessionLost(): void {
    this.openings.onDownloadOver();
    this.views.dropStaged();
  }

  onTick(): void {
    this.requests.onTick();
    this.openings.advance();
    this.calls.onTick();
    this.tickListeners.notify();
  }

  #onWelcome({ owner }: Incoming<'welcome'>): void {
    this.ids.onWelcome(owner);
    const held = new Set(this.views.receivedShares);
    for (const share of this.#resumedShares) {
      if (!held.has(share)) this.connection.send({ kind: 'close', share });
    }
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

  #onView(): void {
    this.calls.onView();
    this.openings.advance();
    this.viewListeners.notify();
  }
}
