import { MalformedError } from '../kernel/reader.js';
import { Writer } from '../kernel/writer.js';
import { decodePacket, type ToProcess } from '../wire/to-process.js';
import type { Socket } from './socket.js';

const FULL_PACKET_BYTES = 256 << 10;

export interface SessionListener {
  /** Returns the session's first message. */
  hello(): Uint8Array;
  onMessage(message: ToProcess): void;
  onBroken(why: string): void;
}

/** One WebSocket to one gateway. What is sent in one task travels in one packet. After `close`, nothing is heard of it. */
export class Session {
  isWelcomed = false;
  silentTicks = 0;
  ageTicks = 0;

  #outbox = new Writer();
  #isClosed = false;

  constructor(
    readonly url: string,
    private readonly socket: Socket,
    private readonly listener: SessionListener,
  ) {
    socket.binaryType = 'arraybuffer';
    socket.addEventListener('open', () => this.#isClosed || this.send(listener.hello()));
    socket.addEventListener('message', ({ data }) => this.#onPacket(new Uint8Array(data as ArrayBuffer)));
    socket.addEventListener('error', () => this.#break('it could not be reached'));
    socket.addEventListener('close', () => this.#break('it closed the connection'));
  }

  send(message: Uint8Array): void {
    if (message.length >= FULL_PACKET_BYTES) this.#flush();
    if (this.#outbox.size === 0) queueMicrotask(() => this.#flush());
    this.#outbox.raw(message);
    if (this.#outbox.size >= FULL_PACKET_BYTES) this.#flush();
  }

  close(): void {
    this.#isClosed = true;
    if (this.socket.terminate) this.socket.terminate();
    else this.socket.close();
  }

  #flush(): void {
    if (this.#isClosed || this.#outbox.size === 0) return;
    const packet = this.#outbox.finish();
    this.#outbox = new Writer();
    this.socket.send(packet);
  }

  #onPacket(packet: Uint8Array): void {
    try {
      for (const message of decodePacket(packet)) {
        if (!this.#isClosed) this.listener.onMessage(message);
      }
    } catch (failure) {
      // Whatever the cause, the rest of the packet is lost, and a frame with a gap must never end.
      this.#break(`what it sent could not be used (${failure})`);
      if (!(failure instanceof MalformedError)) throw failure;
    }
  }

  #break(why: string): void {
    if (!this.#isClosed) this.listener.onBroken(why);
  }
}
