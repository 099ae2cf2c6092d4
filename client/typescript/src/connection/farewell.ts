import { encode, type ToGateway } from '../wire/to-gateway.js';
import type { Session, SessionListener } from './session.js';

const LIMIT_MS = 30_000;
const MOST_DIALS = 8;
/** No other probe gets so high a number. */
const LAST_PROBE = 2 ** 52;

export interface Gateways {
  readonly urls: readonly string[];
  /** How long one may take to welcome a session, and how long it may then be silent. */
  readonly welcomeMs: number;
  readonly silenceMs: number;
  hello(): Uint8Array;
  dial(url: string, listener: SessionListener): Session | undefined;
}

/** One session's try at saying the words. */
interface Try {
  session?: Session | undefined;
  timer?: ReturnType<typeof setTimeout>;
}

/**
 * Gets the last words of a closed connection to a gateway. It keeps the session until its gateway has read all of it, since closing a socket
 * can drop what is on its way. If there is none, or it is lost, the gateways are dialled once, all at the same time.
 */
export class Farewell {
  readonly #tries = new Set<Try>();
  readonly #limit = setTimeout(() => this.#end(), LIMIT_MS);
  readonly #undialled: string[];

  constructor(
    private readonly words: readonly ToGateway[],
    private readonly gateways: Gateways,
  ) {
    this.#undialled = gateways.urls.slice(0, MOST_DIALS);
  }

  /** Takes the connection's session, if that has been welcomed. */
  begin(session: Session | undefined): void {
    if (!session) return this.#dialOrEnd();
    const last = { session };
    session.listener = this.#listenerOf(last);
    this.#allow(last, this.gateways.silenceMs);
    this.#tell(session);
  }

  #listenerOf(one: Try): SessionListener {
    return {
      hello: () => this.gateways.hello(),
      onMessage: (message) => {
        this.#allow(one, this.gateways.silenceMs);
        if (message.kind === 'welcome') this.#tell(one.session!);
        else if (message.kind === 'goodbye') this.#giveUp(one);
        else if (message.kind === 'pulse' && message.probe === LAST_PROBE) this.#end();
      },
      onBroken: () => this.#giveUp(one),
      onCrashed: () => this.#giveUp(one),
    };
  }

  #tell(session: Session): void {
    for (const word of this.words) session.send(encode(word));
    session.send(encode({ kind: 'probe', number: LAST_PROBE }));
    session.flush();
  }

  #allow(one: Try, silenceMs: number): void {
    this.#tries.add(one);
    clearTimeout(one.timer);
    one.timer = setTimeout(() => this.#giveUp(one), silenceMs);
  }

  #giveUp(one: Try): void {
    this.#close(one);
    if (this.#tries.size === 0) this.#dialOrEnd();
  }

  #dialOrEnd(): void {
    for (const url of this.#undialled.splice(0)) {
      const next: Try = {};
      next.session = this.gateways.dial(url, this.#listenerOf(next));
      if (next.session) this.#allow(next, this.gateways.welcomeMs);
    }
    if (this.#tries.size === 0) this.#end();
  }

  #close(one: Try): void {
    this.#tries.delete(one);
    clearTimeout(one.timer);
    one.session?.close();
  }

  #end(): void {
    clearTimeout(this.#limit);
    for (const one of this.#tries) this.#close(one);
  }
}
