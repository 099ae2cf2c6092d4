import { Moment } from './moment.js';
import type { Socket, SocketOpener } from './socket.js';

/** A WebSocket is tried so often even if no knock is answered, in case something has begun to stop those alone. */
const UNKNOCKED_GAP_MS = 30_000;

/**
 * Opens a browser's WebSockets. Once about a dozen of those have failed, a browser holds back each new one for seconds, so a page would be
 * slow to come back after an outage. Failed fetches are not counted. So an address that has failed is first sent a `HEAD`, the *knock*, and
 * gets a WebSocket only if that is answered.
 *
 * A page's policy, a proxy or an older gateway may stop every knock. They are relied on only after one has been answered beside a WebSocket.
 */
export function knockingFirst(open: SocketOpener): SocketOpener {
  /** For each address whose last WebSocket did not open, where that has led. An application's opener may have changed it. */
  const failed = new Map<string, string>();
  let knocks: 'untried' | 'trying' | 'answered' = 'untried';
  let triedAt: Moment | undefined;
  let unknockedAt = new Moment();

  function dial(url: string): Socket {
    const socket = open(url);
    const target = socket.url?.replace(/^ws/, 'http');
    if (!target) return socket;
    let hasOpened = false;
    socket.addEventListener('close', () => hasOpened || failed.set(url, target));
    socket.addEventListener('open', () => {
      hasOpened = true;
      failed.delete(url);
      if (knocks !== 'untried' || (triedAt && triedAt.elapsedMs() < UNKNOCKED_GAP_MS)) return;
      [knocks, triedAt] = ['trying', new Moment()];
      void knock(target, AbortSignal.timeout(UNKNOCKED_GAP_MS)).then(
        (isAnswered) => (knocks = isAnswered ? 'answered' : 'untried'),
      );
    });
    return socket;
  }

  return (url) => {
    const target = knocks === 'answered' && unknockedAt.elapsedMs() < UNKNOCKED_GAP_MS && failed.get(url);
    if (target) return new KnockedSocket(target, () => (failed.delete(url), dial(url)));
    unknockedAt = new Moment();
    return dial(url);
  };
}

/** A proxy's error page is no answer, whether its status can be read or not. */
const knock = (target: string, signal: AbortSignal): Promise<boolean> =>
  fetch(target, { method: 'HEAD', cache: 'no-store', redirect: 'error', signal }).then(
    ({ status }) => status === 204,
    () => false,
  );

/** Stands for a WebSocket that is opened once its address has answered a knock. */
class KnockedSocket implements Socket {
  binaryType = '';
  readonly #listeners: [type: string, listener: (event: never) => void][] = [];
  readonly #knocking = new AbortController();
  #socket: Socket | undefined;

  constructor(target: string, dial: () => Socket) {
    knock(target, this.#knocking.signal)
      .then((isAnswered) => {
        if (this.#knocking.signal.aborted) return;
        if (!isAnswered) return this.#fail({});
        this.#socket = dial();
        this.#socket.binaryType = this.binaryType;
        for (const [type, listener] of this.#listeners)
          this.#socket.addEventListener(type as 'open', listener as () => void);
      })
      .catch((failure: unknown) => this.#fail({ message: String(failure) }));
  }

  get bufferedAmount(): number {
    return this.#socket?.bufferedAmount ?? 0;
  }

  addEventListener(type: string, listener: (event: never) => void): void {
    this.#listeners.push([type, listener]);
  }

  send(packet: Uint8Array<ArrayBuffer>): void {
    this.#socket?.send(packet);
  }

  close(): void {
    this.#knocking.abort();
    this.#socket?.close();
  }

  #fail(event: object): void {
    for (const [type, listener] of this.#listeners) if (type === 'error') listener(event as never);
  }
}
