import type { Page, WebSocketRoute } from 'playwright-core';
import type { Change } from '../../../client/typescript/src/kernel/writes.js';
import { encode } from '../../../client/typescript/src/wire/to-gateway.js';
import { decodePacket } from '../../../client/typescript/src/wire/to-process.js';
import { wire } from '../../../client/typescript/test/support/scripted-cluster.js';

const FRAME_KINDS = ['fragment', 'framePart', 'frameEnd'];

/** Sits between a page and its real gateway, to bring about at a chosen moment what a real cluster makes rare. */
export class Tap {
  #socket: WebSocketRoute | undefined;
  #lastOpened: number[] = [];
  #stopsFramesAt: string | undefined;
  #dropsFrames = false;
  #bytes = { sent: 0, forged: 0 };
  /** The receipts that the page may give for more than its gateway has sent, each with the one that the gateway must get. */
  #receipts: [given: Uint8Array, meant: Uint8Array][] = [];

  /** Must come before the page is loaded. */
  static async on(page: Page): Promise<Tap> {
    const tap = new Tap();
    await page.routeWebSocket('**/hawser', (socket) => tap.#accept(socket));
    return tap;
  }

  /** The ids of the shares that the page has last opened, in the order in which it named them. */
  get lastOpened(): readonly number[] {
    return this.#lastOpened;
  }

  /** Adds a change to the page's next frame. */
  forge(share: number, change: Change): void {
    const part = wire.part(share, wire.entry(1, change));
    this.#bytes.forged += part.size;
    this.#say(part.finish());
  }

  /** Once the page has sent something with the text in it, it gets verdicts and pulses, but no frames. */
  stopFramesAt(text: string): void {
    this.#stopsFramesAt = text;
  }

  /** Ends the session, so that the next one brings what the page has missed. */
  async heal(): Promise<void> {
    this.#stopsFramesAt = undefined;
    await this.#socket?.close();
  }

  #accept(socket: WebSocketRoute): void {
    const gateway = socket.connectToServer();
    [this.#socket, this.#bytes, this.#receipts] = [socket, { sent: 0, forged: 0 }, []];
    this.#dropsFrames &&= this.#stopsFramesAt !== undefined;
    socket.onMessage((packet) => {
      this.#dropsFrames ||= this.#stopsFramesAt !== undefined && packet.includes(this.#stopsFramesAt);
      gateway.send(this.#withTrueReceipts(packet as Buffer));
    });
    gateway.onMessage((packet) => socket === this.#socket && this.#pass(packet as Buffer));
  }

  #pass(packet: Buffer): void {
    const messages = decodePacket(packet);
    for (const message of messages) if (message.kind === 'opened') this.#lastOpened = message.shares;
    if (!this.#dropsFrames || messages.every(({ kind }) => !FRAME_KINDS.includes(kind))) return this.#say(packet);
    for (const message of messages)
      if (message.kind === 'committed')
        this.#say(wire.committed({ id: message.id, number: message.attempt }, message.time).finish());
  }

  #say(packet: Uint8Array): void {
    const receiptFor = (bytes: number) => encode({ kind: 'receipt', bytes });
    const { sent, forged } = (this.#bytes = { ...this.#bytes, sent: this.#bytes.sent + packet.length });
    if (forged > 0) this.#receipts.push([receiptFor(sent), receiptFor(sent - forged)]);
    this.#socket!.send(Buffer.from(packet));
  }

  #withTrueReceipts(packet: Buffer): Buffer {
    for (const [given, meant] of this.#receipts) {
      for (let at; (at = packet.indexOf(given)) >= 0;)
        packet = Buffer.concat([packet.subarray(0, at), meant, packet.subarray(at + given.length)]);
    }
    return packet;
  }
}
