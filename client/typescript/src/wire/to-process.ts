import type { Key } from '../kernel/keys.js';
import { MalformedError, Reader } from '../kernel/reader.js';
import { type Bookmark, readBookmark } from './bookmark.js';
import {
  type ConsumerEntry,
  type HistoryPosition,
  type ListedShare,
  readConsumer,
  readListedShare,
  readPosition,
} from './history.js';
import { readId, type TransactionId } from './id.js';
import { readResumePoint, type ResumePoint } from './resume-point.js';

const PROBLEMS = [
  'malformed',
  'wrongVersion',
  'wrongCluster',
  'unauthenticated',
  'forbidden',
  'noSuchShare',
  'invalid',
  'overloaded',
  'unavailable',
  'tryElsewhere',
] as const;
const DENIALS = [
  'conflict',
  'blocked',
  'inDoubt',
  'snapshotTooOld',
  'abandoned',
  'guardFailed',
  'objectTooLarge',
  'fenced',
  'idUnusable',
  'impossibleTime',
  'tooMuchWork',
  'clusterFull',
  'moved',
  'shareDeleted',
  'outOfBounds',
  'readOnly',
  'duplicate',
] as const;
const CONTENTS = ['entries', 'netChange', 'freshCopy', 'resumedCopy'] as const;
const RESOLUTIONS = ['committed', 'nothingWritten', 'expired'] as const;

export interface Problem {
  readonly code: (typeof PROBLEMS)[number];
  readonly text: string;
}

export interface Denial {
  readonly reason: (typeof DENIALS)[number];
  /** 0 if the reason concerns no key. */
  readonly share: number;
  readonly key: Key;
  /** What a failed guard met under its key, unless that was too large to send or has been forgotten. */
  readonly found?: { readonly object: Uint8Array | undefined };
}

export type ToProcess =
  | {
      kind: 'welcome';
      cluster: bigint;
      owner: bigint;
      time: number;
      gateways: string[];
      commitLimit: number;
      version?: number;
    }
  | { kind: 'commitLimit'; bytes: number }
  | { kind: 'switched'; version: number }
  | { kind: 'bookmarks'; bookmarks: Bookmark[] }
  | { kind: 'goodbye'; problem: Problem }
  | { kind: 'failed'; request: number; problem: Problem }
  | { kind: 'opened'; request: number; shares: number[]; generations: number[] }
  | { kind: 'located'; request: number; share: number; group: number; leader: number }
  | { kind: 'done'; request: number }
  | { kind: 'hits'; request: number; hits: { share: string; generation: number; key: Key; object: Uint8Array }[] }
  | {
      kind: 'fetched';
      request: number;
      share: number;
      generation: number;
      movedTo: number;
      since: number;
      through: number;
      range: { from: Key; to: Key };
      objects: Uint8Array;
      sample: Key;
    }
  | {
      kind: 'consumers';
      request: number;
      history: bigint;
      time: number;
      consumers: ConsumerEntry[];
      lagsMicros: number[];
    }
  | { kind: 'feedPage'; request: number; through: HistoryPosition; names: Map<number, string>; records: Uint8Array }
  | { kind: 'notRetained'; request: number; wholeAfter: number }
  | { kind: 'timeFound'; request: number; time: number; laterAfter?: number }
  | {
      kind: 'present';
      request: number;
      history: bigint;
      earliest: number;
      latest: number;
      version: bigint;
      shares: ListedShare[];
      /** The gateway's when it was asked, or 0 before version 8. */
      timeOfDayMicros: bigint;
    }
  | { kind: 'ticket'; request: number; ticket: Uint8Array }
  | { kind: 'deleted'; shares: number[] }
  | { kind: 'shareNames'; request: number; names: string[] }
  | { kind: 'framePart'; share: number; content: (typeof CONTENTS)[number]; data: Uint8Array }
  | { kind: 'groups'; shares: number[]; groups: number[] }
  | { kind: 'moved'; share: number; group: number }
  | { kind: 'fragment'; data: Uint8Array }
  | { kind: 'progress'; keysLeft: number; point: ResumePoint }
  | { kind: 'packetPart'; isLast: boolean; data: Uint8Array }
  | { kind: 'outOfTouch'; gateways: string[] }
  | { kind: 'holdBack' }
  | { kind: 'askReceipt' }
  | { kind: 'turnIsNext' }
  | { kind: 'excerpt'; runs: { share: number; through: number; entries: Uint8Array }[] }
  | { kind: 'frameEnd'; view: number; probe: number }
  | { kind: 'committed'; id: TransactionId; number: number; time: number; returned: Uint8Array }
  | { kind: 'denied'; id: TransactionId; number: number; rank: bigint; denial: Denial }
  | { kind: 'refused'; id: TransactionId; number: number; problem: Problem }
  | { kind: 'turnGranted'; id: TransactionId; turn: number; rank: bigint; limitMicros: number }
  | {
      kind: 'resolved';
      request: number;
      resolution: (typeof RESOLUTIONS)[number];
      time: number;
      attempt: number;
      returned: Uint8Array;
    }
  | { kind: 'pulse'; probe: number; time: number; unavailable: number[] }
  | { kind: 'adminReply'; request: number; json: string }
  | { kind: 'closing' }
  | { kind: 'fallbacks'; gateways: string[] }
  | { kind: 'referral'; gateways: string[] }
  | { kind: 'gateways'; gateways: string[] }
  | { kind: 'adopted'; request: number }
  | { kind: 'hotKey'; share: number; key: Key; gateway: string };

/** The messages of some kinds. */
export type Incoming<Kind extends ToProcess['kind']> = Extract<ToProcess, { kind: Kind }>;

export function decodePacket(packet: Uint8Array): ToProcess[] {
  return new Reader(packet).all(readMessage);
}

const readInt = (input: Reader) => input.varint();
const readString = (input: Reader) => input.string();
const readProblem = (input: Reader): Problem => ({ code: input.oneOf(PROBLEMS), text: input.string() });
function readDenial(input: Reader): Denial {
  const denial = { reason: input.oneOf(DENIALS), share: input.varint(), key: input.key() };
  if ((denial.reason !== 'guardFailed' && denial.reason !== 'duplicate') || input.byte() === 0) return denial;
  return { ...denial, found: { object: input.byte() === 0 ? undefined : input.bytes() } };
}

function readMessage(input: Reader): ToProcess {
  const kind = input.byte();
  switch (kind) {
    case 1:
    case 120:
      return {
        kind: 'welcome',
        ...(kind === 120 && { version: input.varint() }),
        cluster: input.i64(),
        owner: input.bigVarint(),
        time: input.varint(),
        gateways: input.list(readString),
        commitLimit: input.varint(),
      };
    case 71:
      return { kind: 'commitLimit', bytes: input.varint() };
    case 173:
      return { kind: 'switched', version: input.varint() };
    case 2:
      return { kind: 'goodbye', problem: readProblem(input) };
    case 3:
      return { kind: 'failed', request: input.varint(), problem: readProblem(input) };
    case 4:
      return { kind: 'opened', request: input.varint(), shares: input.list(readInt), generations: input.list(readInt) };
    case 80:
      return {
        kind: 'consumers',
        request: input.varint(),
        history: input.i64(),
        time: input.varint(),
        consumers: input.list(readConsumer),
        lagsMicros: input.list((lag) => lag.varint()),
      };
    case 81:
      return {
        kind: 'feedPage',
        request: input.varint(),
        through: readPosition(input),
        names: new Map(input.list(() => [input.varint(), input.string()] as const)),
        records: input.bytes(),
      };
    case 82:
      return { kind: 'notRetained', request: input.varint(), wholeAfter: input.varint() };
    case 84:
      return { kind: 'timeFound', request: input.varint(), time: input.varint() };
    case 170:
      return { kind: 'timeFound', request: input.varint(), time: input.varint(), laterAfter: input.varint() };
    case 85:
      return {
        kind: 'present',
        request: input.varint(),
        history: input.i64(),
        earliest: input.varint(),
        latest: input.varint(),
        version: input.bigVarint(),
        shares: input.list(readListedShare),
        timeOfDayMicros: input.i64(),
      };
    case 31:
      return {
        kind: 'located',
        request: input.varint(),
        share: input.varint(),
        group: input.varint(),
        leader: input.varint(),
      };
    case 91:
      return {
        kind: 'hits',
        request: input.varint(),
        hits: input.list((hit) => ({
          share: hit.string(),
          generation: hit.varint(),
          key: hit.key(),
          object: hit.bytes(),
        })),
      };
    case 90:
      return {
        kind: 'fetched',
        request: input.varint(),
        share: input.varint(),
        generation: input.varint(),
        movedTo: input.varint(),
        since: input.varint(),
        through: input.varint(),
        range: { from: input.key(), to: input.key() },
        objects: input.bytes(),
        sample: input.key(),
      };
    case 32:
      return { kind: 'done', request: input.varint() };
    case 50:
      return { kind: 'ticket', request: input.varint(), ticket: input.bytes().slice() };
    case 33:
      return { kind: 'deleted', shares: input.list(readInt) };
    case 5:
      return { kind: 'shareNames', request: input.varint(), names: input.list(readString) };
    case 6:
      return { kind: 'framePart', share: input.varint(), content: input.oneOf(CONTENTS), data: input.bytes() };
    case 26:
      return { kind: 'askReceipt' };
    case 27:
      return { kind: 'fragment', data: input.bytes() };
    case 42:
      return { kind: 'progress', keysLeft: input.varint(), point: readResumePoint(input) };
    case 60:
      return { kind: 'packetPart', isLast: input.oneOf([false, true]), data: input.bytes() };
    case 61:
      return { kind: 'outOfTouch', gateways: input.list(readString) };
    case 62:
      return { kind: 'holdBack' };
    case 7:
      return { kind: 'frameEnd', view: input.varint(), probe: input.varint() };
    case 8:
      return {
        kind: 'committed',
        id: readId(input),
        number: input.varint(),
        time: input.varint(),
        returned: input.bytes(),
      };
    case 9:
      return {
        kind: 'denied',
        id: readId(input),
        number: input.varint(),
        rank: input.bigVarint(),
        denial: readDenial(input),
      };
    case 10:
      return { kind: 'refused', id: readId(input), number: input.varint(), problem: readProblem(input) };
    case 11:
      return {
        kind: 'turnGranted',
        id: readId(input),
        turn: input.varint(),
        rank: input.bigVarint(),
        limitMicros: input.varint(),
      };
    case 12:
      return {
        kind: 'resolved',
        request: input.varint(),
        resolution: input.oneOf(RESOLUTIONS),
        time: input.varint(),
        attempt: input.varint(),
        returned: input.bytes(),
      };
    case 13:
      return { kind: 'pulse', probe: input.varint(), time: input.varint(), unavailable: input.list(readInt) };
    case 14:
      return { kind: 'adminReply', request: input.varint(), json: input.string() };
    case 18:
      return { kind: 'closing' };
    case 30:
      return { kind: 'fallbacks', gateways: input.list(readString) };
    case 19:
      return { kind: 'referral', gateways: input.list(readString) };
    case 15:
      return { kind: 'gateways', gateways: input.list(readString) };
    case 16:
      return { kind: 'hotKey', share: input.varint(), key: input.key(), gateway: readString(input) };
    case 22:
      return { kind: 'groups', shares: input.list(readInt), groups: input.list(readInt) };
    case 34:
      return { kind: 'moved', share: readInt(input), group: readInt(input) };
    case 20:
      return { kind: 'turnIsNext' };
    case 21:
      return {
        kind: 'excerpt',
        runs: input.list(() => ({ share: input.varint(), through: input.varint(), entries: input.bytes() })),
      };
    case 17:
      return { kind: 'adopted', request: input.varint() };
    case 40:
      return { kind: 'bookmarks', bookmarks: input.list(readBookmark) };
    default:
      throw new MalformedError(`${kind} is no kind of message`);
  }
}
