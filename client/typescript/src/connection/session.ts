import { MalformedError } from '../kernel/reader.js';
import { Writer } from '../kernel/writer.js';
import { encode } from '../wire/to-gateway.js';
import { decodePacket, type Incoming, type ToProcess } from '../wire/to-process.js';
import { describeFailure, type Socket } from './socket.js';

const FULL_PACKET_BYTES = 256 << 10;
/** Frames come every 20 ms, so watchers that take much longer than this cannot be told of each. */
const SLOW_WATCHERS_MS = 8;
const GATHERING_MS = 5;

/** Only Node has it. A browser needs none, as its sockets do not depend on the page's thread. */
type Immediates = { setImmediate?: (task: () => void) => unknown };

export interface SessionListener {
  /** Returns the session's first message. */
  hello(): Uint8Array;
  onMessage(message: ToProcess): void;
  onBroken(why: string): void;
  /** Hears that handling a message has failed for another reason than its bytes, and may have been left half done. */
  onCrashed(failure: unknown): void;
}

/**
 * One WebSocket to one gateway. What is sent in one task travels in one packet. After `close`, nothing is heard of it.
 *
 * A browser gives each packet a task of its own, and so would have a page render each frame, however far behind it is. So after a
 * slow render the packets that have queued up are gathered, and handled in one task.
 */
export class Session {
  isWelcomed = false;
  silentTicks = 0;
  /** Since any packet came, which need not be a sign of life. */
  unheardTicks = 0;
  heardAtMs = 0;
  ageTicks = 0;

  #outbox = new Writer();
  #isClosed = false;
  #bytesRead = 0;
  #fragments: Writer | undefined;
  #packetParts: Writer | undefined;
  #frameStartTick: number | undefined;
  #gathering: { packets: Uint8Array[]; untilMs: number; timer: ReturnType<typeof setTimeout> } | undefined;

  constructor(
    readonly url: string,
    private readonly socket: Socket,
    /** A new one gets all further news, also the rest of a packet that is being read. */
    public listener: SessionListener,
  ) {
    socket.binaryType = 'arraybuffer';
    socket.addEventListener('open', () => this.#isClosed || this.send(listener.hello()));
    socket.addEventListener('message', ({ data }) => this.#onPacket(new Uint8Array(data as ArrayBuffer)));
    socket.addEventListener('error', (event) => this.#onEnd(describeFailure(event)));
    socket.addEventListener('close', () => this.#onEnd('it closed the connection'));
  }

  send(message: Uint8Array): void {
    if (message.length >= FULL_PACKET_BYTES) this.flush();
    if (this.#outbox.size === 0) queueMicrotask(() => this.flush());
    this.#outbox.raw(message);
    if (this.#outbox.size >= FULL_PACKET_BYTES) this.flush();
  }

  /** The gateway sends frames only a little ahead of these, so that its replies do not queue behind them on a slow link. */
  giveReceipt(): void {
    this.send(encode({ kind: 'receipt', bytes: this.#bytesRead }));
  }

  /** Frames alone prove nothing, as they keep coming for a while when only the way to the gateway is cut. */
  isSignOfLife({ kind }: ToProcess): boolean {
    if (kind === 'frameEnd') this.#frameStartTick = undefined;
    if (kind === 'frameEnd' || kind === 'progress' || kind === 'bookmarks') return false;
    if (kind !== 'framePart' && kind !== 'fragment') return true;
    // Pulses queue behind a frame that is large for its link.
    return this.ageTicks > (this.#frameStartTick ??= this.ageTicks) + 1;
  }

  close(): void {
    this.#isClosed = true;
    if (this.socket.terminate) this.socket.terminate();
    else this.socket.close();
  }

  /** Sends what is waiting at once, and not at the end of the task. */
  flush(): void {
    if (this.#isClosed || this.#outbox.size === 0) return;
    const packet = this.#outbox.finish();
    this.#outbox = new Writer();
    this.socket.send(packet);
  }

  /**
   * Flushes, and returns what to wait for if the packet cannot leave before the event loop has turned. Over TLS, Node ends each write
   * only then, and keeps any further one back.
   */
  flushBeforeSilence(): Promise<void> | undefined {
    const isBusy = (this.socket.bufferedAmount ?? 0) > 0;
    this.flush();
    const { setImmediate } = globalThis as Immediates;
    return isBusy && setImmediate ? new Promise((resume) => setImmediate(resume)) : undefined;
  }

  #onPacket(packet: Uint8Array): void {
    this.unheardTicks = 0;
    this.heardAtMs = performance.now();
    if (!this.#gathering) return this.#handleAll([packet]);
    this.#gathering.packets.push(packet);
    // The timers of a hidden page are late.
    if (performance.now() >= this.#gathering.untilMs) this.#endGathering();
  }

  #onEnd(why: string): void {
    this.#endGathering();
    this.#break(why);
  }

  #handleAll(packets: readonly Uint8Array[]): void {
    for (const packet of packets) this.#handle(packet);
    const handledMs = performance.now();
    // Watchers run in a microtask, and React renders in one that they queue.
    queueMicrotask(() =>
      queueMicrotask(() => {
        const nowMs = performance.now();
        if (this.#isClosed || nowMs - handledMs < SLOW_WATCHERS_MS) return;
        this.#gathering ??= {
          packets: [],
          untilMs: nowMs + GATHERING_MS,
          timer: setTimeout(() => this.#endGathering(), GATHERING_MS),
        };
      }),
    );
  }

  #endGathering(): void {
    if (!this.#gathering) return;
    const { packets, timer } = this.#gathering;
    this.#gathering = undefined;
    clearTimeout(timer);
    this.#handleAll(packets);
  }

  #handle(packet: Uint8Array): void {
    this.#bytesRead += packet.length;
    try {
      this.#deliver(packet);
    } catch (failure) {
      // Whatever the cause, the rest of the packet is lost, and a frame with a gap must never end.
      if (failure instanceof MalformedError) this.#break(`what it sent could not be used (${failure})`);
      else this.listener.onCrashed(failure);
    }
  }

  #deliver(packet: Uint8Array): void {
    for (const message of decodePacket(packet)) {
      if (message.kind === 'askReceipt') this.giveReceipt();
      else if (message.kind === 'packetPart') this.#takePart(message);
      else if (!this.#isClosed) this.listener.onMessage(this.#whole(message));
    }
  }

  /** A part is passed on only as a sign of life, since pulses queue behind it. */
  #takePart(part: Incoming<'packetPart'>): void {
    const joined = (this.#packetParts ?? new Writer()).raw(part.data);
    this.#packetParts = part.isLast ? undefined : joined;
    if (this.isWelcomed && !this.#isClosed) this.listener.onMessage(part);
    if (part.isLast) this.#deliver(joined.finish());
  }

  /** A fragment is passed on only to show progress. Its bytes come again in the next frame part. */
  #whole(message: ToProcess): ToProcess {
    if (message.kind === 'fragment') (this.#fragments ??= new Writer()).raw(message.data);
    if (message.kind !== 'framePart' || !this.#fragments) return message;
    const data = this.#fragments.raw(message.section.data).finish();
    this.#fragments = undefined;
    return { ...message, section: { ...message.section, data } };
  }

  #break(why: string): void {
    if (!this.#isClosed) this.listener.onBroken(why);
  }
}
