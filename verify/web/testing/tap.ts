import type { Page, WebSocketRoute } from 'playwright-core';
import { Reader } from '../../../client/typescript/src/kernel/reader.js';
import type { Change } from '../../../client/typescript/src/kernel/writes.js';
import { readToProcess, type ToProcess } from '../../../client/typescript/src/wire/messages.js';
import { encode } from '../../../client/typescript/src/wire/to-gateway.js';
import { wire } from '../../../client/typescript/test/support/scripted-cluster.js';

const FRAME_KINDS = ['fragment', 'framePart', 'progress', 'frameEnd'];

/** What all the sockets of a page have in common. */
interface Script {
  readonly forgeries: Uint8Array[];
  lastOpened: number[];
  stopsFramesAt?: string;
  dropsFrames: boolean;
}

/**
 * Sits between a page and its real gateway, to bring about at a chosen moment what a real cluster makes rare. A page may have several
 * sockets, and may replace one at any moment, so whatever the tap is told holds for all of them, and for those to come.
 */
export class Tap {
  readonly #script: Script = { forgeries: [], lastOpened: [], dropsFrames: false };
  readonly #links: Link[] = [];

  /** Must come before the page is loaded. */
  static async on(page: Page): Promise<Tap> {
    const tap = new Tap();
    await page.routeWebSocket('**/hawser', (socket) => void tap.#links.push(new Link(socket, tap.#script)));
    return tap;
  }

  /** The ids of the shares that the page has last opened, in the order in which it named them. */
  get lastOpened(): readonly number[] {
    return this.#script.lastOpened;
  }

  /** Adds a change to the next frame of each session, and to the first of each later one, which may bring a fresh copy. */
  forge(share: number, change: Change): void {
    this.#script.forgeries.push(wire.part(share, wire.entry(1, change)).finish());
  }

  /** Once the page has sent something with the text in it, it gets verdicts and pulses, but no frames. */
  stopFramesAt(text: string): void {
    this.#script.stopsFramesAt = text;
  }

  /** Ends the sessions, so that the next one brings what the page has missed. */
  async heal(): Promise<void> {
    delete this.#script.stopsFramesAt;
    this.#script.dropsFrames = false;
    await Promise.all(this.#links.splice(0).map((link) => link.close()));
  }
}

class Link {
  #packetParts: Uint8Array[] = [];
  #hasGap = false;
  #forgeriesSent = 0;
  readonly #bytes = { sent: 0, forged: 0 };
  /** The receipts that the page may give for more than its gateway has sent, each with the one that the gateway must get. */
  readonly #receipts: [given: Uint8Array, meant: Uint8Array][] = [];

  constructor(
    private readonly socket: WebSocketRoute,
    private readonly script: Script,
  ) {
    const gateway = socket.connectToServer();
    socket.onMessage((packet) => {
      script.dropsFrames ||= script.stopsFramesAt !== undefined && packet.includes(script.stopsFramesAt);
      gateway.send(this.#withTrueReceipts(packet as Buffer));
    });
    gateway.onMessage((packet) => this.#say(Buffer.concat(this.#edit(packet as Buffer))));
  }

  close(): Promise<void> {
    return this.socket.close();
  }

  #edit(packet: Uint8Array): Uint8Array[] {
    return new Reader(packet)
      .all((input) => {
        const start = input.position;
        const message = readToProcess(input);
        return this.#editMessage(message, packet.subarray(start, input.position));
      })
      .flat();
  }

  #editMessage(message: ToProcess, bytes: Uint8Array): Uint8Array[] {
    if (message.kind === 'packetPart') {
      this.#packetParts.push(message.data);
      return message.isLast ? this.#edit(Buffer.concat(this.#packetParts.splice(0))) : [];
    }
    if (message.kind === 'opened') this.script.lastOpened = message.shares;
    if (!FRAME_KINDS.includes(message.kind)) return [bytes];
    if ((this.#hasGap ||= this.script.dropsFrames)) return [];
    if (message.kind !== 'frameEnd') return [bytes];
    const forgeries = this.script.forgeries.slice(this.#forgeriesSent);
    this.#forgeriesSent += forgeries.length;
    for (const part of forgeries) this.#bytes.forged += part.length;
    return [...forgeries, bytes];
  }

  #say(packet: Buffer): void {
    if (packet.length === 0) return;
    const receiptFor = (bytes: number) => encode({ kind: 'receipt', bytes });
    this.#bytes.sent += packet.length;
    const { sent, forged } = this.#bytes;
    if (forged > 0) this.#receipts.push([receiptFor(sent), receiptFor(sent - forged)]);
    this.socket.send(packet);
  }

  #withTrueReceipts(packet: Buffer): Buffer {
    for (const [given, meant] of this.#receipts) {
      for (let at; (at = packet.indexOf(given)) >= 0;)
        packet = Buffer.concat([packet.subarray(0, at), meant, packet.subarray(at + given.length)]);
    }
    return packet;
  }
}
