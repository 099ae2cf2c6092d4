import type { KeyRange } from '../kernel/keys.js';
import type { Selection } from '../kernel/selection.js';
import { Writer } from '../kernel/writer.js';
import { type Attempt, type Births, type Claim, writeAttempt, writeClaim, writeDelivered } from './attempt.js';
import { type Bookmark, writeBookmark } from './bookmark.js';
import { type HistoryPosition, writePosition } from './history.js';
import { type TransactionId, writeId } from './id.js';
import { type ResumePoint, writeResumePoint } from './resume-point.js';

/** The oldest version that this client speaks, and the newest. */
export const VERSION = 10;
export const NEWEST_VERSION = 11;

/** The messages that get one reply, without the number that pairs them with it. */
export type Question =
  | { kind: 'open'; names: readonly string[]; create: boolean }
  | { kind: 'reopen'; shares: readonly number[]; views: readonly number[] }
  | { kind: 'listShares'; prefix: string }
  | { kind: 'locate'; name: string }
  | { kind: 'find'; index: string; value: Uint8Array }
  /** Without a generation, it means whichever share has the name. */
  | { kind: 'fetch'; share: string; generation?: number; time: number; latest: boolean; selection: Selection }
  | { kind: 'openFeed'; consumer: string; pattern: string; fromNow: boolean }
  | { kind: 'resumeFeed'; consumer: string; pattern: string }
  | { kind: 'createFeed'; consumer: string; pattern: string; fromNow: boolean; serial: number }
  | { kind: 'readFeed'; pattern: string; after: HistoryPosition; maxBytes: number }
  | { kind: 'keepPosition'; consumer: string; serial: number; position: HistoryPosition }
  | { kind: 'listConsumers' }
  | { kind: 'removeConsumer'; consumer: string; serial: number }
  | { kind: 'askPresent'; pattern: string; knownVersion: number }
  | { kind: 'findTime'; timeOfDayMicros: number }
  | { kind: 'keep'; names: readonly string[] }
  | { kind: 'delete'; share: number; absentName?: string }
  | { kind: 'resolve'; id: TransactionId; attempt?: { number: number; fingerprint: Uint8Array } }
  | { kind: 'adopt'; id: TransactionId; adopter: bigint }
  | { kind: 'admin'; command: string; json: string };

/** A second session is a shortcut, or has a gateway copy the shares before the main session moves there. */
const HELLO_KINDS = { ordinary: 1, preloading: 13, shortcut: 111 };

export type ToGateway =
  | (Question & { request: number })
  | {
      kind: 'hello';
      cluster: bigint;
      token: string;
      view: number;
      shares: readonly number[];
      newestVersion?: number;
      role?: keyof typeof HELLO_KINDS;
      bookmarks?: readonly Bookmark[];
      resumePoints?: readonly ResumePoint[];
    }
  | { kind: 'bookmarks'; bookmarks: readonly Bookmark[] }
  | { kind: 'confirm'; ticket: Uint8Array; order: Question & { request: number } }
  | { kind: 'close'; share: number }
  | { kind: 'narrow'; share: string; ranges: readonly KeyRange[] }
  | { kind: 'setAside'; shares: readonly number[] }
  | { kind: 'submit'; attempt: Attempt; groups?: number[]; label?: string }
  | {
      kind: 'askTurn';
      id: TransactionId;
      turn: number;
      rank: bigint;
      leaseMicros: number;
      longMicros: number;
      patienceMicros: number;
      label: string;
      claims: readonly Claim[];
    }
  | { kind: 'askTurnIfDenied'; id: TransactionId; turn: number; leaseMicros: number; patienceMicros: number }
  | { kind: 'endTurn'; id: TransactionId }
  | { kind: 'timeLeft'; id: TransactionId; number: number; micros: number }
  | { kind: 'acknowledge'; id: TransactionId; delivered: readonly Births[] }
  | { kind: 'leave' }
  | { kind: 'mayMove'; gateways: readonly string[] }
  | { kind: 'stay' }
  | { kind: 'overloaded' }
  | { kind: 'mayFallSilent'; micros: number }
  | { kind: 'keepLease'; share: string; token: bigint; ends: boolean }
  | { kind: 'have'; view: number }
  | { kind: 'askExcerpt'; view: number }
  | { kind: 'hurry'; time: number }
  | { kind: 'waited'; id: TransactionId; micros: number }
  | { kind: 'receipt'; bytes: number }
  | { kind: 'probe'; number: number }
  | { kind: 'renew'; token: string };

export function encode(message: ToGateway): Uint8Array {
  return write(new Writer(), message).finish();
}

function write(out: Writer, message: ToGateway): Writer {
  switch (message.kind) {
    case 'bookmarks':
      return out.byte(40).list(message.bookmarks, writeBookmark);
    case 'hello':
      if (message.newestVersion) out.byte(120).varint(message.newestVersion);
      if (message.bookmarks?.length) out.byte(41).list(message.bookmarks, writeBookmark);
      if (message.resumePoints?.length) out.byte(42).list(message.resumePoints, writeResumePoint);
      out
        .byte(HELLO_KINDS[message.role ?? 'ordinary'])
        .varint(VERSION)
        .i64(message.cluster)
        .string(message.token)
        .varint(message.view);
      return out.list(message.shares, (to, share) => to.varint(share));
    case 'open':
      out.byte(2).varint(message.request);
      return out.list(message.names, (to, name) => to.string(name)).bool(message.create);
    case 'narrow':
      return out
        .byte(92)
        .string(message.share)
        .list(message.ranges, (to, range) => to.key(range.from).key(range.to));
    case 'close':
      return out.byte(3).varint(message.share);
    case 'reopen':
      out
        .byte(29)
        .varint(message.request)
        .list(message.shares, (to, share) => to.varint(share));
      return out.list(message.views, (to, view) => to.varint(view));
    case 'setAside':
      return out.byte(28).list(message.shares, (to, share) => to.varint(share));
    case 'listShares':
      return out.byte(4).varint(message.request).string(message.prefix);
    case 'resumeFeed':
      return out.byte(87).varint(message.request).string(message.consumer).string(message.pattern);
    case 'createFeed':
      out.byte(88).varint(message.request).string(message.consumer).string(message.pattern);
      return out.bool(message.fromNow).varint(message.serial);
    case 'openFeed':
      return out
        .byte(80)
        .varint(message.request)
        .string(message.consumer)
        .string(message.pattern)
        .bool(message.fromNow);
    case 'readFeed':
      return writePosition(out.byte(81).varint(message.request).string(message.pattern), message.after).varint(
        message.maxBytes,
      );
    case 'keepPosition':
      return writePosition(
        out.byte(82).varint(message.request).string(message.consumer).varint(message.serial),
        message.position,
      );
    case 'listConsumers':
      return out.byte(83).varint(message.request);
    case 'removeConsumer':
      return out.byte(84).varint(message.request).string(message.consumer).varint(message.serial);
    case 'fetch': {
      const { request, share, generation = -1, time, latest, selection } = message;
      out
        .byte(90)
        .varint(request)
        .string(share)
        .bigVarint(BigInt(generation) + 1n)
        .varint(time)
        .bool(latest);
      out
        .key(selection.from)
        .key(selection.to)
        .varint(Math.min(Math.ceil(selection.limit), 0x7fffffff));
      return selection.keys
        ? out.byte(173).list(selection.keys, (list, key) => list.key(key))
        : out.bool(selection.backwards);
    }
    case 'askPresent':
      return out.byte(85).varint(message.request).string(message.pattern).varint(message.knownVersion);
    case 'find':
      return out.byte(91).varint(message.request).string(message.index).bytes(message.value);
    case 'findTime':
      return out.byte(86).varint(message.request).varint(message.timeOfDayMicros);
    case 'locate':
      return out.byte(32).varint(message.request).string(message.name);
    case 'keep':
      return out
        .byte(51)
        .varint(message.request)
        .list(message.names, (to, name) => to.string(name));
    case 'delete':
      return out
        .byte(33)
        .varint(message.request)
        .varint(message.share)
        .string(message.absentName ?? '');
    case 'confirm':
      return write(out.byte(50).bytes(message.ticket), message.order);
    case 'submit':
      if (message.label) {
        writeAttempt(out.byte(36), message.attempt).list(message.groups ?? [], (to, group) => to.varint(group));
        return out.string(message.label);
      }
      if (!message.groups?.some((group) => group !== 0)) return writeAttempt(out.byte(5), message.attempt);
      return writeAttempt(out.byte(34), message.attempt).list(message.groups, (to, group) => to.varint(group));
    case 'askTurn':
      writeId(out.byte(6), message.id).varint(message.turn).bigVarint(message.rank).varint(message.leaseMicros);
      out.varint(message.longMicros);
      return out.varint(message.patienceMicros).string(message.label).list(message.claims, writeClaim);
    case 'acknowledge':
      return writeDelivered(writeId(out.byte(21), message.id), message.delivered);
    case 'askTurnIfDenied':
      writeId(out.byte(110), message.id).varint(message.turn);
      return out.varint(message.leaseMicros).varint(message.patienceMicros);
    case 'timeLeft':
      return writeId(out.byte(201), message.id).varint(message.number).varint(message.micros);
    case 'endTurn':
      return writeId(out.byte(7), message.id);
    case 'resolve':
      writeId(out.byte(message.attempt ? 71 : 8).varint(message.request), message.id);
      return message.attempt ? out.varint(message.attempt.number).bytes(message.attempt.fingerprint) : out;
    case 'adopt':
      return writeId(out.byte(15).varint(message.request), message.id).i64(message.adopter);
    case 'leave':
      return out.byte(16);
    case 'mayMove':
      return out.byte(24).list(message.gateways, (to, address) => to.string(address));
    case 'stay':
      return out.byte(17);
    case 'overloaded':
      return out.byte(35);
    case 'mayFallSilent':
      return out.byte(43).varint(message.micros);
    case 'keepLease':
      return out.byte(121).string(message.share).i64(message.token).byte(Number(message.ends));
    case 'have':
      return out.byte(14).varint(message.view);
    case 'askExcerpt':
      return out.byte(18).varint(message.view);
    case 'hurry':
      return out.byte(19).varint(message.time);
    case 'waited':
      return writeId(out.byte(20), message.id).varint(message.micros);
    case 'receipt':
      return out.byte(26).varint(message.bytes);
    case 'probe':
      return out.byte(9).varint(message.number);
    case 'renew':
      return out.byte(10).string(message.token);
    case 'admin':
      return out.byte(11).varint(message.request).string(message.command).string(message.json);
  }
}
