import { encode, type ToGateway } from '../wire/to-gateway.js';
import type { Session, SessionListener } from './session.js';

/**
 * Repeats the words on leases to the gateways that the main one does not hear. If the servers are split, only those can reach some of the
 * leaders, while a move to one would cost the process its other shares and leases. Nothing that they say is used.
 */
export class FarSide {
  readonly #sessions = new Map<string, Session>();
  readonly #dialledSinceProbe = new Set<string>();
  #urls: readonly string[] = [];
  #probes = 0;

  constructor(
    private readonly dial: (url: string, listener: SessionListener) => Session | undefined,
    private readonly hello: () => Uint8Array,
  ) {}

  setGateways(urls: readonly string[]): void {
    this.#urls = urls;
    for (const url of this.#sessions.keys()) if (!urls.includes(url)) this.#drop(url);
  }

  /** A word that finds no session starts one for the next. So a process without leases starts none. */
  repeat(word: ToGateway): void {
    for (const url of this.#urls) if (!this.#sessions.has(url) && !this.#dialledSinceProbe.has(url)) this.#begin(url);
    this.send(word);
  }

  send(message: ToGateway): void {
    for (const session of this.#sessions.values()) if (session.isWelcomed) session.send(encode(message));
  }

  probe(): void {
    this.#dialledSinceProbe.clear();
    for (const session of this.#sessions.values()) if (session.isWelcomed) session.giveReceipt();
    this.send({ kind: 'probe', number: ++this.#probes });
  }

  tick(patienceTicks: number): void {
    for (const [url, session] of this.#sessions) if (++session.silentTicks >= patienceTicks) this.#drop(url);
  }

  #begin(url: string): void {
    this.#dialledSinceProbe.add(url);
    const drop = () => this.#drop(url);
    const session: Session | undefined = this.dial(url, {
      hello: this.hello,
      onMessage: (message) => {
        if (message.kind === 'goodbye' || message.kind === 'closing') return drop();
        session!.isWelcomed ||= message.kind === 'welcome';
        if (session!.isSignOfLife(message)) session!.silentTicks = 0;
      },
      onBroken: drop,
      onCrashed: drop,
    });
    if (session) this.#sessions.set(url, session);
  }

  #drop(url: string): void {
    this.#sessions.get(url)?.close();
    this.#sessions.delete(url);
  }
}
