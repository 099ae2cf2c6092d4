import { onTestFinished, vi } from 'vitest';
import { Hawser, type Socket, type TransactionId } from '../../src/index.js';
import { writeFields } from '../../src/kernel/fields.js';
import { Reader } from '../../src/kernel/reader.js';
import { Writer } from '../../src/kernel/writer.js';
import { type Change, writeWrite } from '../../src/kernel/writes.js';
import { encodeObject } from '../../src/values/objects.js';
import { writeId } from '../../src/wire/id.js';
import * as optionals from '../../src/wire/optional-fields.js';
import { readSent, type Sent, type SentOf } from './scripted-cluster.js';

export const SOME_ID = '00000000-0000000000000007-0000000000000001';

const slotKey = (slot: string) => `slots\x01${slot}`;
const DOUBT_KEY = '\xff\0some';

export const putSlot = (slot: string, value: string): Change => ({
  kind: 'put',
  key: slotKey(slot),
  object: encodeObject(value),
});
export const endDoubt: Change = { kind: 'delete', key: DOUBT_KEY };

export const doubtOn = (slot: string, ...otherShares: number[]): Change => doubtOf(SOME_ID, slot, ...otherShares);

export function doubtOf(id: TransactionId, slot: string, ...otherShares: number[]): Change {
  const out = writeId(new Writer(), id).varint(1).byte(0).key(slotKey(slot)).varint(otherShares.length);
  for (const share of otherShares) out.varint(share);
  const doubt = out.finish();
  return { kind: 'put', key: DOUBT_KEY, object: writeFields(new Map([['doubt', doubt]])) };
}

/** A gateway that says only what a test tells it to, in fake time, for the orders of events that a real one makes rare. */
export class ScriptedGateway {
  /** What the process has sent in the current session. */
  packets: Uint8Array[] = [];
  bytesSent = 0;
  /** Whether sockets act as Node's do over TLS: a packet that follows another in one turn of the event loop leaves at its end. */
  finishesWritesLater = false;
  readonly #dialled: string[] = [];
  #listeners = new Map<string, (event: { data: unknown }) => void>();

  /** Connects a process that has the empty shares `yard` (1) and `ship` (2) open at time 100. */
  static async start(addresses = ['gateway:1']) {
    vi.useFakeTimers();
    const gateway = new ScriptedGateway();
    const connecting = Hawser.connect(addresses, {
      openSocket: (url) => {
        gateway.#dialled.push(url);
        return gateway.#accept();
      },
    });
    await gateway.welcome();
    const hawser = await connecting;
    onTestFinished(() => {
      hawser.close();
      vi.useRealTimers();
    });
    const opening = hawser.open(['yard', 'ship']);
    await gateway.#say(new Writer().byte(4).varint(1).varint(2).varint(1).varint(2).varint(2).varint(0).varint(0));
    await gateway.endFrame(100);
    const shares = await opening;
    const [yard, ship] = shares.map((share) => share.map<string>('slots'));
    return { gateway, hawser, shares, yard: yard!, ship: ship! };
  }

  /** Connects to a gateway that answers as release 0.3.0 does, and returns why that failed within a second. */
  static async failureAtOldRelease(): Promise<unknown> {
    vi.useFakeTimers();
    onTestFinished(() => void vi.useRealTimers());
    const gateway = new ScriptedGateway();
    let failure: unknown;
    Hawser.connect(['old:1'], { openSocket: () => gateway.#accept() }).catch((error) => (failure = error));
    await vi.advanceTimersByTimeAsync(0);
    await gateway.#say(new Writer().byte(2).byte(0).string('unknown kind of message 120'));
    await vi.advanceTimersByTimeAsync(1000);
    return failure;
  }

  /** The view that the process asked to resume from. */
  get resumedView(): number {
    return this.sent('hello')[0]!.view;
  }

  /** Returns the messages of one kind that the process has sent in the current session. */
  sent<Kind extends Sent['kind']>(kind: Kind): SentOf<Kind>[] {
    const all = this.packets.flatMap((packet) => new Reader(packet).all(readSent));
    return all.filter((message): message is SentOf<Kind> => message.kind === kind);
  }

  /** The number of the last probe that the process has sent. */
  get lastProbe(): number {
    return this.sent('probe').at(-1)!.number;
  }

  /** Waits for the process to dial, and lets it in. */
  async welcome(cluster = 42n, commitLimit = 32 << 20, gateways: string[] = []): Promise<void> {
    await vi.advanceTimersByTimeAsync(100);
    this.#listeners.get('open')!({ data: undefined });
    await vi.advanceTimersByTimeAsync(0);
    const start = new Writer().byte(1).i64(cluster).varint(0).varint(50);
    await this.#say(start.list(gateways, (out, host) => out.string(host)).varint(commitLimit));
  }

  /** Waits for the process to dial, and refuses it as one of another cluster. */
  async refuseAsForeign(): Promise<void> {
    await vi.advanceTimersByTimeAsync(100);
    this.#listeners.get('open')!({ data: undefined });
    await vi.advanceTimersByTimeAsync(0);
    await this.#say(new Writer().byte(2).byte(2).string('This is another cluster.'));
  }

  /** Breaks every link until the process dials this host. */
  async breakLinksUntil(host: string): Promise<void> {
    do {
      const count = this.#dialled.length;
      this.breakLink();
      while (this.#dialled.length === count) await vi.advanceTimersByTimeAsync(10);
    } while (!this.#dialled.at(-1)!.includes(host));
  }

  /** The cluster that the process named in its last hello. */
  get namedCluster(): bigint {
    return this.sent('hello')[0]!.cluster;
  }

  breakLink(): void {
    this.#listeners.get('close')!({ data: undefined });
  }

  entry(share: number, time: number, ...changes: Change[]): Promise<void> {
    return this.entryOf(SOME_ID, share, time, ...changes);
  }

  entryOf(id: TransactionId, share: number, time: number, ...changes: Change[]): Promise<void> {
    const entry = writeId(new Writer().varint(time), id).bytes(backToBack(changes));
    return this.#say(new Writer().byte(6).varint(share).byte(0).bytes(entry.finish()));
  }

  freshCopy(share: number, ...changes: Change[]): Promise<void> {
    return this.#say(new Writer().byte(6).varint(share).byte(2).bytes(backToBack(changes)));
  }

  netChange(share: number, ...changes: Change[]): Promise<void> {
    return this.#say(new Writer().byte(6).varint(share).byte(1).bytes(backToBack(changes)));
  }

  resumedCopy(share: number, ...changes: Change[]): Promise<void> {
    return this.#say(new Writer().byte(6).varint(share).byte(3).bytes(backToBack(changes)));
  }

  /** Gives a resume point, whose position is the number of keys that are left. */
  progress(share: number, keysLeft: number): Promise<void> {
    return this.#say(new Writer().byte(42).varint(keysLeft).varint(share).bytes(Uint8Array.of(keysLeft)));
  }

  /** Sends an entry in fragments, with a pause after each. */
  async entrySlowly(share: number, time: number, fragments: number, gapMs: number, change: Change): Promise<void> {
    const entry = writeId(new Writer().varint(time), SOME_ID)
      .bytes(backToBack([change]))
      .finish();
    for (let i = 0; i < fragments; i++) {
      await this.#say(new Writer().byte(27).bytes(entry.subarray(i, i + 1)));
      await vi.advanceTimersByTimeAsync(gapMs);
    }
    await this.#say(new Writer().byte(6).varint(share).byte(0).bytes(entry.subarray(fragments)));
  }

  /** Answers a request for a list in a packet that comes in parts, with a pause after each. */
  async namesSlowly(request: number, names: string[], partBytes: number, gapMs: number): Promise<void> {
    const packet = new Writer()
      .byte(5)
      .varint(request)
      .list(names, (out, name) => out.string(name))
      .finish();
    for (let start = 0; start < packet.length; start += partBytes) {
      const end = start + partBytes;
      await this.#say(
        new Writer()
          .byte(60)
          .byte(end >= packet.length ? 1 : 0)
          .bytes(packet.subarray(start, end)),
      );
      await vi.advanceTimersByTimeAsync(gapMs);
    }
  }

  opened(request: number, share: number, generation = 0): Promise<void> {
    return this.#say(new Writer().byte(4).varint(request).varint(1).varint(share).varint(1).varint(generation));
  }

  ticket(request: number, ticket: Uint8Array): Promise<void> {
    return this.#say(new Writer().byte(50).varint(request).bytes(ticket));
  }

  /** Answers that a share is empty, and has been so all along. */
  fetchedNothing(request: number, share: number): Promise<void> {
    const place = new Writer().byte(90).varint(request).varint(share).varint(0).varint(0);
    const none = new Uint8Array();
    return this.#say(place.varint(0).varint(1_000).bytes(none).bytes(Uint8Array.of(0xff)).bytes(none).bytes(none));
  }

  located(request: number, share: number): Promise<void> {
    return this.#say(new Writer().byte(31).varint(request).varint(share).varint(1).varint(1));
  }

  /** Answers a request to resolve an id. Without a time, it wrote nothing. */
  resolved(request: number, time = 0, attempt = time > 0 ? 1 : 0): Promise<void> {
    return this.#say(
      new Writer()
        .byte(12)
        .varint(request)
        .byte(time > 0 ? 0 : 1)
        .varint(time)
        .varint(attempt)
        .varint(0),
    );
  }

  refuseRequest(request: number): Promise<void> {
    return this.#say(new Writer().byte(3).varint(request).byte(8).string('Not now.'));
  }

  forbidRequest(request: number): Promise<void> {
    return this.#say(new Writer().byte(3).varint(request).byte(4).string('Not you.'));
  }

  done(request: number): Promise<void> {
    return this.#say(new Writer().byte(32).varint(request));
  }

  /** With a time, it says that the frames through that have had the share's last commits. */
  deleted(share: number, through?: number): Promise<void> {
    const out = new Writer();
    optionals.write(out, [[1, through === undefined ? undefined : (value) => value.varint(through)]]);
    return this.#say(out.byte(33).varint(1).varint(share));
  }

  /** Ends a frame, and says in the same packet that a share has been deleted. */
  endFrameAndDelete(view: number, share: number, probe = 0): Promise<void> {
    return this.#say(new Writer().byte(7).varint(view).varint(probe).byte(33).varint(1).varint(share));
  }

  bookmark(group: number, era: bigint, index: number): Promise<void> {
    return this.#say(
      new Writer()
        .byte(40)
        .varint(1)
        .varint(group)
        .i64(era)
        .varint(index)
        .i64(era + BigInt(index)),
    );
  }

  sendAway(): Promise<void> {
    return this.#say(new Writer().byte(2).byte(9).string('The link is too slow.'));
  }

  /** Says that it is about to stop. */
  giveNotice(): Promise<void> {
    return this.#say(new Writer().byte(18));
  }

  limitCommits(bytes: number): Promise<void> {
    return this.#say(new Writer().byte(71).varint(bytes));
  }

  holdBack(): Promise<void> {
    return this.#say(new Writer().byte(62));
  }

  askReceipt(): Promise<void> {
    return this.#say(new Writer().byte(26));
  }

  endFrame(view: number, probe = 0): Promise<void> {
    return this.#say(new Writer().byte(7).varint(view).varint(probe));
  }

  commit(id: TransactionId, time: number, attempt = 1): Promise<void> {
    return this.#say(writeId(new Writer().byte(8), id).varint(attempt).varint(time).varint(0));
  }

  /** Commits them all, and ends the frame that holds them, in one packet. */
  commitAll(ids: readonly TransactionId[], time: number): Promise<void> {
    const out = new Writer();
    for (const id of ids) writeId(out.byte(8), id).varint(1).varint(time).varint(0);
    return this.#say(out.byte(7).varint(time).varint(0));
  }

  /** Says that an attempt has lost on a slot of the yard. The reason is as on the wire, where 0 is a conflict. */
  deny(id: TransactionId, slot: string, rank: number, reason = 0, attempt = 1, share = 1): Promise<void> {
    return this.denyKey(id, slotKey(slot), rank, reason, attempt, share);
  }

  denyKey(id: TransactionId, key: Change['key'], rank: number, reason = 0, attempt = 1, share = 1): Promise<void> {
    return this.#say(
      writeId(new Writer().byte(9), id).varint(attempt).varint(rank).byte(reason).varint(share).key(key),
    );
  }

  /** Denies a guard, with the object that the leader has found, if it tells that. */
  denyGuard(id: TransactionId, slot: string, attempt: number, found?: Uint8Array): Promise<void> {
    const out = writeId(new Writer().byte(9), id).varint(attempt).varint(7).byte(5).varint(1).key(slotKey(slot));
    return this.#say(found ? out.bool(true).bool(true).bytes(found) : out.bool(false));
  }

  grant(id: TransactionId, rank: number, turn = 1, limitMicros = 1_000_000): Promise<void> {
    return this.#say(writeId(new Writer().byte(11), id).varint(turn).varint(rank).varint(limitMicros));
  }

  refuse(id: TransactionId, code = 8): Promise<void> {
    return this.#say(writeId(new Writer().byte(10), id).varint(1).byte(code).string('No leader.'));
  }

  /** Shows that the gateway is alive, and answers no probe. */
  pulse(...unavailable: number[]): Promise<void> {
    return this.pulseFor(0, ...unavailable);
  }

  /** Tells the cluster's time, in answer to the probe. */
  pulseAt(time: number, probe: number): Promise<void> {
    return this.#say(new Writer().byte(13).varint(probe).varint(time).varint(0));
  }

  pulseFor(probe: number, ...unavailable: number[]): Promise<void> {
    return this.#say(
      new Writer()
        .byte(13)
        .varint(probe)
        .varint(50)
        .list(unavailable, (out, share) => out.varint(share)),
    );
  }

  async #say(message: Writer): Promise<void> {
    this.bytesSent += message.size;
    this.#listeners.get('message')!({ data: message.finish().buffer });
    await vi.advanceTimersByTimeAsync(0);
  }

  #accept(): Socket {
    const [listeners, packets] = [(this.#listeners = new Map()), (this.packets = [] as Uint8Array[])];
    let unfinished: Uint8Array[] = [];
    const send = (packet: Uint8Array) => {
      if (this.finishesWritesLater && unfinished.push(packet) > 1) return;
      packets.push(packet);
      if (unfinished.length === 0) return;
      setImmediate(() => {
        packets.push(...unfinished.slice(1));
        unfinished = [];
      });
    };
    return {
      binaryType: '',
      get bufferedAmount() {
        return unfinished.reduce((bytes, packet) => bytes + packet.length, 0);
      },
      addEventListener: (type: string, listener: unknown) => void listeners.set(type, listener),
      send,
      close: () => {},
    };
  }
}

function backToBack(changes: Change[]): Uint8Array {
  const out = new Writer();
  for (const change of changes) writeWrite(out, change);
  return out.finish();
}
