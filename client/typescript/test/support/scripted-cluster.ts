import { expect, vi } from 'vitest';
import type { Socket, TransactionId } from '../../src/index.js';
import { readBookmark } from '../../src/wire/bookmark.js';
import { Reader } from '../../src/kernel/reader.js';
import { Writer } from '../../src/kernel/writer.js';
import { type Change, readChange, writeWrite } from '../../src/kernel/writes.js';
import { readSpan } from '../../src/wire/attempt.js';
import { readId, writeId } from '../../src/wire/id.js';
import { readResumePoint } from '../../src/wire/resume-point.js';
import { SOME_ID } from './scripted-gateway.js';

export const pass = (ms: number) => vi.advanceTimersByTimeAsync(ms);

export type Sent = ReturnType<typeof readSent>;
export type SentOf<Kind extends Sent['kind']> = Extract<Sent, { kind: Kind }>;

/** One of several gateways in fake time. It welcomes and answers probes by itself, and says all else only when a test tells it to. */
export class ScriptedServer {
  /** What it has been sent, and a test has not taken. */
  sent: Sent[] = [];
  dials = 0;
  isLinked = false;
  isAnswering = true;
  answersExcerptsEmpty = true;
  unavailable: number[] = [];
  lastProbe = 0;

  #emit: (type: string, data?: unknown) => void = () => {};

  accept(): Socket {
    const listeners = new Map<string, (event: { data: unknown }) => void>();
    const emit = (this.#emit = (type: string, data?: unknown) => listeners.get(type)!({ data }));
    this.dials++;
    this.isLinked = true;
    queueMicrotask(() => emit('open'));
    return {
      binaryType: '',
      addEventListener: (type: string, listener: unknown) => void listeners.set(type, listener as () => void),
      send: (packet) => new Reader(packet).all(readSent).forEach((message) => this.#onSent(message)),
      close: () => void (this.isLinked &&= this.#emit !== emit),
    };
  }

  /** Sends the messages in one packet, and lets the process do what follows from them. */
  async say(...messages: Writer[]): Promise<void> {
    this.#deliver(messages);
    await pass(0);
  }

  takeAll<Kind extends Sent['kind']>(kind: Kind): SentOf<Kind>[] {
    const found = this.sent.filter((message) => message.kind === kind);
    this.sent = this.sent.filter((message) => message.kind !== kind);
    return found as SentOf<Kind>[];
  }

  /** Takes the one message of a kind that it has been sent. */
  take<Kind extends Sent['kind']>(kind: Kind): SentOf<Kind> {
    const found = this.takeAll(kind);
    expect(found, `messages of the kind '${kind}'`).toHaveLength(1);
    return found[0]!;
  }

  #deliver(messages: Writer[]): void {
    this.#emit('message', messages.reduce((out, one) => out.raw(one.finish()), new Writer()).finish().buffer);
  }

  #onSent(message: Sent): void {
    this.sent.push(message);
    const reply = (answer: Writer) => queueMicrotask(() => this.isAnswering && this.#deliver([answer]));
    if (message.kind === 'hello')
      reply(
        new Writer()
          .byte(1)
          .i64(42n)
          .varint(0)
          .varint(50)
          .varint(0)
          .varint(32 << 20),
      );
    if (message.kind === 'askExcerpt' && this.answersExcerptsEmpty) reply(new Writer().byte(21).varint(0));
    if (message.kind === 'probe') {
      this.lastProbe = message.number;
      reply(new Writer().byte(13).varint(message.number).varint(50).list(this.unavailable, writeInt));
    }
  }
}

const writeInt = (out: Writer, value: number) => out.varint(value);
const readInt = (input: Reader) => input.varint();

function bytesOf(change: Change): Uint8Array {
  const out = new Writer();
  writeWrite(out, change);
  return out.finish();
}

type Named = { id: TransactionId; number: number };

/** The messages that a gateway sends, as docs/wire-format.md lays them out. */
export const wire = {
  goodbye: (code: number) => new Writer().byte(2).byte(code).string('Goodbye.'),
  opened: (request: number, shares: number[]) =>
    new Writer()
      .byte(4)
      .varint(request)
      .list(shares, writeInt)
      .list(
        shares.map(() => 0),
        writeInt,
      ),
  deleted: (shares: number[]) => new Writer().byte(33).list(shares, writeInt),
  entry: (time: number, change: Change) => writeId(new Writer().varint(time), SOME_ID).bytes(bytesOf(change)),
  part: (share: number, entry: Writer) => new Writer().byte(6).varint(share).byte(0).bytes(entry.finish()),
  netChange: (share: number, change: Change) => new Writer().byte(6).varint(share).byte(1).bytes(bytesOf(change)),
  emptyCopy: (share: number) => new Writer().byte(6).varint(share).byte(2).varint(0),
  end: (view: number, probe = 0) => new Writer().byte(7).varint(view).varint(probe),
  committed: ({ id, number }: Named, time: number) =>
    writeId(new Writer().byte(8), id).varint(number).varint(time).varint(0),
  refused: ({ id, number }: Named, code: number) =>
    writeId(new Writer().byte(10), id).varint(number).byte(code).string('No'),
  granted: ({ id, number }: Named) => writeId(new Writer().byte(11), id).varint(number).varint(7).varint(1_000_000),
  grantedAt: ({ id, number }: Named, view: number) =>
    writeId(new Writer().byte(140), id).varint(number).varint(7).varint(1_000_000).varint(view),
  hotKey: (share: number, key: string, gateway: string) => new Writer().byte(16).varint(share).key(key).string(gateway),
  moved: (share: number, group: number) => new Writer().byte(34).varint(share).varint(group),
  lostOn: ({ id, number }: Named, share: number, key: string) =>
    writeId(new Writer().byte(9), id).varint(number).varint(7).byte(0).varint(share).key(key),
  deniedAsMoved: ({ id, number }: Named) =>
    writeId(new Writer().byte(9), id).varint(number).varint(7).byte(12).varint(0).key(''),
  bookmark: (era: bigint, index: number) => new Writer().byte(40).varint(1).varint(1).i64(era).varint(index).i64(-era),
  newLeader: (share: number, gateway: string) =>
    new Writer().byte(141).varint(1).varint(share).string(gateway).varint(0),
  closing: () => new Writer().byte(18),
  turnIsNext: () => new Writer().byte(20),
  /** A filter of one byte that has either every key or none. */
  queues: (share: number, hasAll: boolean) =>
    new Writer()
      .byte(142)
      .varint(share)
      .varint(1)
      .byte(hasAll ? 255 : 0),
  excerpt(share: number, through: number, entries: Writer[]) {
    const bytes = entries.reduce((out, entry) => out.raw(entry.finish()), new Writer()).finish();
    return new Writer().byte(21).varint(1).varint(share).varint(through).bytes(bytes);
  },
  groups: (shares: number[], groups: number[]) => new Writer().byte(22).list(shares, writeInt).list(groups, writeInt),
};

export function readSent(input: Reader) {
  let kind = input.byte();
  if (kind === 120) {
    input.varint(); // The newest version that the process speaks.
    kind = input.byte();
  }
  switch (kind) {
    case 40:
    case 41:
      return { kind: 'bookmarks', bookmarks: input.list(readBookmark) } as const;
    case 42:
      return { kind: 'resumePoints', points: input.list(readResumePoint) } as const;
    case 1:
    case 13:
    case 111: {
      const [, cluster, token, view] = [input.varint(), input.i64(), input.string(), input.varint()];
      return { kind: 'hello', isShortcut: kind !== 1, cluster, token, view, shares: input.list(readInt) } as const;
    }
    case 2:
      return {
        kind: 'open',
        request: input.varint(),
        names: input.list(() => input.string()),
        create: input.byte(),
      } as const;
    case 29:
      return {
        kind: 'reopen',
        request: input.varint(),
        shares: input.list(readInt),
        views: input.list(readInt),
      } as const;
    case 51:
      return { kind: 'keep', request: input.varint(), names: input.list(() => input.string()) } as const;
    case 3:
      return { kind: 'close', share: input.varint() } as const;
    case 5:
    case 34: {
      const [id, first] = [readId(input), input.varint()];
      const head = { id, number: first || input.varint(), rank: input.varint(), snapshot: input.varint() };
      const acknowledgement = first ? { heardThrough: input.varint() } : { delivered: readDelivered(input) };
      const parts = input.list(() => {
        const [share, reads] = [input.varint(), input.list(readSpan)];
        const guards = input.list(() => {
          expect(input.byte(), 'the kind of a guard that only declares types').toBe(231);
          const [key, from, to] = [input.key(), input.key(), input.key()];
          return { kind: 'sampledTypes', key, range: { from, to }, types: input.bytes() } as const;
        });
        return { share, reads, guards, writes: input.list(readChange) };
      });
      return {
        kind: 'submit',
        ...head,
        acknowledgement,
        parts,
        groups: kind === 34 ? input.list(readInt) : [],
      } as const;
    }
    case 6: {
      const head = { id: readId(input), number: input.varint(), rank: input.varint() };
      const terms = {
        leaseMicros: input.varint(),
        longMicros: input.varint(),
        patienceMicros: input.varint(),
        label: input.string(),
      };
      const claims = input.list(() => [input.varint(), readSpan(input), input.byte()]);
      return { kind: 'askTurn', ...head, ...terms, claims } as const;
    }
    case 110: {
      const head = { id: readId(input), number: input.varint() };
      return { kind: 'askTurnIfDenied', ...head, leaseMicros: input.varint(), patienceMicros: input.varint() } as const;
    }
    case 201:
      return { kind: 'timeLeft', id: readId(input), number: input.varint(), micros: input.varint() } as const;
    case 7:
      return { kind: 'endTurn', id: readId(input) } as const;
    case 8:
      return { kind: 'resolve', request: input.varint(), id: readId(input) } as const;
    case 71:
      return {
        kind: 'resolve',
        request: input.varint(),
        id: readId(input),
        attempt: { number: input.varint(), fingerprint: input.bytes() },
      } as const;
    case 9:
      return { kind: 'probe', number: input.varint() } as const;
    case 10:
      return { kind: 'renew', token: input.string() } as const;
    case 14:
      return { kind: 'have', view: input.varint() } as const;
    case 18:
      return { kind: 'askExcerpt', view: input.varint() } as const;
    case 19:
      return { kind: 'hurry', time: input.varint() } as const;
    case 255:
      return { kind: 'optionalFields', fields: input.bytes() } as const;
    case 140:
      return { kind: 'keepUp', through: input.varint() } as const;
    case 20:
      return { kind: 'waited', id: readId(input), micros: input.varint() } as const;
    case 21:
      return { kind: 'acknowledge', id: readId(input), delivered: readDelivered(input) } as const;
    case 24:
      return { kind: 'mayMove', gateways: input.list(() => input.string()) } as const;
    case 26:
      return { kind: 'receipt', bytes: input.varint() } as const;
    case 43:
      return { kind: 'mayFallSilent', micros: input.varint() } as const;
    case 90: {
      const head = { request: input.varint(), share: input.string(), generation: input.varint() - 1 };
      const moment = { time: input.varint(), latest: input.byte() === 1 };
      const selection = { from: input.key(), to: input.key(), limit: input.varint(), backwards: input.byte() === 1 };
      return { kind: 'fetch', ...head, ...moment, selection } as const;
    }
    case 92:
      return { kind: 'narrow', share: input.string(), ranges: input.list(() => [input.key(), input.key()]) } as const;
    case 35:
      return { kind: 'overloaded' } as const;
    default:
      throw new Error(`A scripted server does not expect a message of kind ${kind}.`);
  }
}

function readDelivered(input: Reader) {
  return Array.from({ length: input.byte() - 1 }, () => {
    const from = input.varint();
    return { from, to: from + input.varint() };
  });
}
