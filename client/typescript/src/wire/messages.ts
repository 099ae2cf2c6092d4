// Generated from the records ToGateway and ToProcess in core/kernel, whose comments say what the messages mean. Do not edit.
import { MalformedError, type Reader } from '../kernel/reader.js';
import type { Writer } from '../kernel/writer.js';
import * as optionals from './optional-fields.js';
import * as values from './values.js';

export interface ClosedShare {
  readonly share: ListedShare;
  readonly filler: bigint;
}

export interface ConsumerEntry {
  readonly name: string;
  readonly serial: number;
  readonly pattern: string;
  readonly owner: bigint;
  readonly identity: string;
  readonly position: values.HistoryPosition;
}

export interface Extract {
  readonly since: number;
  readonly through: number;
  readonly range: values.KeyRange;
  readonly objects: Uint8Array;
  readonly sample: values.Key;
}

export interface Hit {
  readonly share: string;
  readonly generation: number;
  readonly key: values.Key;
  readonly object: Uint8Array;
}

export interface ListedShare {
  readonly id: number;
  readonly name: string;
  readonly generation: number;
}

export interface NextWrite {
  readonly share: number;
  readonly key: values.Key;
  readonly after: number;
}

const PROBLEM_CODES = ['malformed', 'wrongVersion', 'wrongCluster', 'unauthenticated', 'forbidden', 'noSuchShare', 'invalid', 'overloaded', 'unavailable', 'tryElsewhere'] as const;

export interface Problem {
  readonly code: (typeof PROBLEM_CODES)[number];
  readonly text: string;
}

export interface Run {
  readonly share: number;
  readonly through: number;
  readonly entries: Uint8Array;
}

const SECTION_KINDS = ['entries', 'netChange', 'freshCopy', 'resumedCopy'] as const;

export interface Section {
  readonly share: number;
  readonly kind: (typeof SECTION_KINDS)[number];
  readonly data: Uint8Array;
}

export interface Sought {
  readonly share: number;
  readonly form: values.KeyForm;
}

const TOPROCESS_RESOLUTIONS = ['committed', 'nothingWritten', 'expired'] as const;

const readClosedShare = (input: Reader): ClosedShare => ({ share: readListedShare(input), filler: input.i64() });

const readConsumerEntry = (input: Reader): ConsumerEntry => ({ name: input.string(), serial: input.varint(), pattern: input.string(), owner: input.bigVarint(), identity: input.string(), position: values.readHistoryPosition(input) });

const readExtract = (input: Reader): Extract => ({ since: input.varint(), through: input.varint(), range: values.readKeyRange(input), objects: input.bytes(), sample: values.readKey(input) });

const readHit = (input: Reader): Hit => ({ share: input.string(), generation: input.varint(), key: values.readKey(input), object: input.bytes() });

const readListedShare = (input: Reader): ListedShare => ({ id: input.varint(), name: input.string(), generation: input.varint() });

const readNextWrite = (input: Reader): NextWrite => ({ share: input.varint(), key: values.readKey(input), after: input.varint() });

const readProblem = (input: Reader): Problem => ({ code: input.oneOf(PROBLEM_CODES), text: input.string() });

const readRun = (input: Reader): Run => ({ share: input.varint(), through: input.varint(), entries: input.bytes() });

const readSection = (input: Reader): Section => ({ share: input.varint(), kind: input.oneOf(SECTION_KINDS), data: input.bytes() });

function writeConsumerEntry(out: Writer, value: ConsumerEntry): void {
  out.string(value.name);
  out.varint(value.serial);
  out.string(value.pattern);
  out.bigVarint(value.owner);
  out.string(value.identity);
  values.writeHistoryPosition(out, value.position);
}

function writeNextWrite(out: Writer, value: NextWrite): void {
  out.varint(value.share);
  values.writeKey(out, value.key);
  out.varint(value.after);
}

function writeSought(out: Writer, value: Sought): void {
  out.varint(value.share);
  values.writeKeyForm(out, value.form);
}

export type ToGateway =
  | { kind: 'open'; request: number; names: readonly string[]; create: boolean; filler?: bigint }
  | { kind: 'close'; share: number }
  | { kind: 'listShares'; request: number; prefix: string }
  | { kind: 'submit'; attempt: values.Attempt; groups?: readonly number[]; label?: string }
  | { kind: 'askTurn'; id: values.TxId; turn: number; rank: bigint; leaseMicros: number; longMicros: number; patienceMicros: number; label: string; claims: readonly values.Claim[] }
  | { kind: 'endTurn'; id: values.TxId }
  | { kind: 'resolve'; request: number; id: values.TxId; attempt?: number; fingerprint?: Uint8Array }
  | { kind: 'probe'; number: number }
  | { kind: 'renew'; token: string }
  | { kind: 'admin'; request: number; command: string; arguments: string }
  | { kind: 'have'; view: number }
  | { kind: 'adopt'; request: number; id: values.TxId; adopter: bigint }
  | { kind: 'leave' }
  | { kind: 'stay' }
  | { kind: 'askExcerpt'; view: number }
  | { kind: 'hurry'; time: number }
  | { kind: 'waited'; id: values.TxId; micros: number }
  | { kind: 'acknowledge'; id: values.TxId; acknowledgement: values.Acknowledgement }
  | { kind: 'mayMove'; gateways: readonly string[] }
  | { kind: 'receipt'; bytes: number }
  | { kind: 'setAside'; shares: readonly number[] }
  | { kind: 'reopen'; request: number; shares: readonly number[]; views: readonly number[] }
  | { kind: 'locate'; request: number; name: string }
  | { kind: 'delete'; request: number; share: number; absentName: string }
  | { kind: 'overloaded' }
  | { kind: 'bookmarks'; bookmarks: readonly values.SignedBookmark[] }
  | { kind: 'mayFallSilent'; micros: number }
  | { kind: 'busy' }
  | { kind: 'confirm'; ticket: Uint8Array; order: ToGateway }
  | { kind: 'keep'; request: number; names: readonly string[] }
  | { kind: 'openFeed'; request: number; consumer: string; pattern: string; fromNow: boolean }
  | { kind: 'readFeed'; request: number; pattern: string; after: values.HistoryPosition; maxBytes: number; collection?: string; key?: string }
  | { kind: 'keepPosition'; request: number; consumer: string; serial: number; position: values.HistoryPosition }
  | { kind: 'listConsumers'; request: number }
  | { kind: 'removeConsumer'; request: number; consumer: string; serial: number }
  | { kind: 'askPresent'; request: number; pattern: string; knownVersion: number }
  | { kind: 'findTime'; request: number; timeOfDayMicros: number }
  | { kind: 'resumeFeed'; request: number; consumer: string; pattern: string }
  | { kind: 'createFeed'; request: number; consumer: string; pattern: string; fromNow: boolean; serial: number }
  | { kind: 'fetch'; request: number; share: string; generation?: number; time: number; latest: boolean; selection: values.Selection }
  | { kind: 'find'; request: number; index: string; value: Uint8Array }
  | { kind: 'narrow'; share: string; ranges: readonly values.KeyRange[]; forms?: readonly values.KeyForm[] }
  | { kind: 'askTurnIfDenied'; id: values.TxId; turn: number; leaseMicros: number; patienceMicros: number }
  | { kind: 'keepLease'; share: string; token: bigint; ends: boolean }
  | { kind: 'keepUp'; through: number; awaited?: NextWrite | undefined }
  | { kind: 'restoreConsumer'; request: number; backup: bigint; consumer: ConsumerEntry }
  | { kind: 'listClosed'; request: number }
  | { kind: 'endFilling'; request: number; shares: readonly number[] }
  | { kind: 'setFiller'; request: number; shares: readonly number[]; filler: bigint }
  | { kind: 'timeLeft'; id: values.TxId; attempt: number; micros: number }
  | { kind: 'findEnd'; request: number; time: number }
  | { kind: 'askForms'; forms: readonly Sought[] };

export function writeToGateway(out: Writer, value: ToGateway): Writer {
  switch (value.kind) {
    case 'open': {
      const kind = value.filler ? 180 : 2;
      out.byte(kind);
      out.varint(value.request);
      out.list(value.names, (out, item) => out.string(item));
      out.bool(value.create);
      if (kind === 180) out.i64(value.filler!);
      return out;
    }
    case 'close': {
      out.byte(3);
      out.varint(value.share);
      return out;
    }
    case 'listShares': {
      out.byte(4);
      out.varint(value.request);
      out.string(value.prefix);
      return out;
    }
    case 'submit': {
      const kind = value.label ? 36 : value.groups?.length ? 34 : 5;
      out.byte(kind);
      values.writeAttempt(out, value.attempt);
      if (kind === 34 || kind === 36) out.list(value.groups ?? [], (out, item) => out.varint(item));
      if (kind === 36) out.string(value.label!);
      return out;
    }
    case 'askTurn': {
      out.byte(6);
      values.writeTxId(out, value.id);
      out.varint(value.turn);
      out.bigVarint(value.rank);
      out.varint(value.leaseMicros);
      out.varint(value.longMicros);
      out.varint(value.patienceMicros);
      out.string(value.label);
      out.list(value.claims, (out, item) => values.writeClaim(out, item));
      return out;
    }
    case 'endTurn': {
      out.byte(7);
      values.writeTxId(out, value.id);
      return out;
    }
    case 'resolve': {
      const kind = value.attempt ? 71 : 8;
      out.byte(kind);
      out.varint(value.request);
      values.writeTxId(out, value.id);
      if (kind === 71) out.varint(value.attempt!);
      if (kind === 71) out.bytes(value.fingerprint!);
      return out;
    }
    case 'probe': {
      out.byte(9);
      out.varint(value.number);
      return out;
    }
    case 'renew': {
      out.byte(10);
      out.string(value.token);
      return out;
    }
    case 'admin': {
      out.byte(11);
      out.varint(value.request);
      out.string(value.command);
      out.string(value.arguments);
      return out;
    }
    case 'have': {
      out.byte(14);
      out.varint(value.view);
      return out;
    }
    case 'adopt': {
      out.byte(15);
      out.varint(value.request);
      values.writeTxId(out, value.id);
      out.i64(value.adopter);
      return out;
    }
    case 'leave': {
      out.byte(16);
      return out;
    }
    case 'stay': {
      out.byte(17);
      return out;
    }
    case 'askExcerpt': {
      out.byte(18);
      out.varint(value.view);
      return out;
    }
    case 'hurry': {
      out.byte(19);
      out.varint(value.time);
      return out;
    }
    case 'waited': {
      out.byte(20);
      values.writeTxId(out, value.id);
      out.varint(value.micros);
      return out;
    }
    case 'acknowledge': {
      out.byte(21);
      values.writeTxId(out, value.id);
      values.writeAcknowledgement(out, value.acknowledgement);
      return out;
    }
    case 'mayMove': {
      out.byte(24);
      out.list(value.gateways, (out, item) => out.string(item));
      return out;
    }
    case 'receipt': {
      out.byte(26);
      out.varint(value.bytes);
      return out;
    }
    case 'setAside': {
      out.byte(28);
      out.list(value.shares, (out, item) => out.varint(item));
      return out;
    }
    case 'reopen': {
      out.byte(29);
      out.varint(value.request);
      out.list(value.shares, (out, item) => out.varint(item));
      out.list(value.views, (out, item) => out.varint(item));
      return out;
    }
    case 'locate': {
      out.byte(32);
      out.varint(value.request);
      out.string(value.name);
      return out;
    }
    case 'delete': {
      out.byte(33);
      out.varint(value.request);
      out.varint(value.share);
      out.string(value.absentName);
      return out;
    }
    case 'overloaded': {
      out.byte(35);
      return out;
    }
    case 'bookmarks': {
      out.byte(40);
      out.list(value.bookmarks, (out, item) => values.writeSignedBookmark(out, item));
      return out;
    }
    case 'mayFallSilent': {
      out.byte(43);
      out.varint(value.micros);
      return out;
    }
    case 'busy': {
      out.byte(44);
      return out;
    }
    case 'confirm': {
      out.byte(50);
      out.bytes(value.ticket);
      writeToGateway(out, value.order);
      return out;
    }
    case 'keep': {
      out.byte(51);
      out.varint(value.request);
      out.list(value.names, (out, item) => out.string(item));
      return out;
    }
    case 'openFeed': {
      out.byte(80);
      out.varint(value.request);
      out.string(value.consumer);
      out.string(value.pattern);
      out.bool(value.fromNow);
      return out;
    }
    case 'readFeed': {
      optionals.write(out, [
        [1, value.collection ? (out) => out.string(value.collection!) : undefined],
        [2, value.key ? (out) => out.string(value.key!) : undefined],
      ]);
      out.byte(81);
      out.varint(value.request);
      out.string(value.pattern);
      values.writeHistoryPosition(out, value.after);
      out.varint(value.maxBytes);
      return out;
    }
    case 'keepPosition': {
      out.byte(82);
      out.varint(value.request);
      out.string(value.consumer);
      out.varint(value.serial);
      values.writeHistoryPosition(out, value.position);
      return out;
    }
    case 'listConsumers': {
      out.byte(83);
      out.varint(value.request);
      return out;
    }
    case 'removeConsumer': {
      out.byte(84);
      out.varint(value.request);
      out.string(value.consumer);
      out.varint(value.serial);
      return out;
    }
    case 'askPresent': {
      out.byte(85);
      out.varint(value.request);
      out.string(value.pattern);
      out.varint(value.knownVersion);
      return out;
    }
    case 'findTime': {
      out.byte(86);
      out.varint(value.request);
      out.varint(value.timeOfDayMicros);
      return out;
    }
    case 'resumeFeed': {
      out.byte(87);
      out.varint(value.request);
      out.string(value.consumer);
      out.string(value.pattern);
      return out;
    }
    case 'createFeed': {
      out.byte(88);
      out.varint(value.request);
      out.string(value.consumer);
      out.string(value.pattern);
      out.bool(value.fromNow);
      out.varint(value.serial);
      return out;
    }
    case 'fetch': {
      out.byte(90);
      out.varint(value.request);
      out.string(value.share);
      out.bigVarint(BigInt(value.generation ?? -1) + 1n);
      out.varint(value.time);
      out.bool(value.latest);
      values.writeSelection(out, value.selection);
      return out;
    }
    case 'find': {
      out.byte(91);
      out.varint(value.request);
      out.string(value.index);
      out.bytes(value.value);
      return out;
    }
    case 'narrow': {
      const kind = value.forms?.length ? 173 : 92;
      out.byte(kind);
      out.string(value.share);
      out.list(value.ranges, (out, item) => values.writeKeyRange(out, item));
      if (kind === 173) out.list(value.forms ?? [], (out, item) => values.writeKeyForm(out, item));
      return out;
    }
    case 'askTurnIfDenied': {
      out.byte(110);
      values.writeTxId(out, value.id);
      out.varint(value.turn);
      out.varint(value.leaseMicros);
      out.varint(value.patienceMicros);
      return out;
    }
    case 'keepLease': {
      out.byte(121);
      out.string(value.share);
      out.i64(value.token);
      out.bool(value.ends);
      return out;
    }
    case 'keepUp': {
      optionals.write(out, [
        [1, value.awaited !== undefined ? (out) => out.list(value.awaited! === undefined ? [] : [value.awaited!], (out, item) => writeNextWrite(out, item)) : undefined],
      ]);
      out.byte(140);
      out.varint(value.through);
      return out;
    }
    case 'restoreConsumer': {
      out.byte(151);
      out.varint(value.request);
      out.i64(value.backup);
      writeConsumerEntry(out, value.consumer);
      return out;
    }
    case 'listClosed': {
      out.byte(181);
      out.varint(value.request);
      return out;
    }
    case 'endFilling': {
      out.byte(182);
      out.varint(value.request);
      out.list(value.shares, (out, item) => out.varint(item));
      return out;
    }
    case 'setFiller': {
      out.byte(184);
      out.varint(value.request);
      out.list(value.shares, (out, item) => out.varint(item));
      out.i64(value.filler);
      return out;
    }
    case 'timeLeft': {
      out.byte(201);
      values.writeTxId(out, value.id);
      out.varint(value.attempt);
      out.varint(value.micros);
      return out;
    }
    case 'findEnd': {
      out.byte(236);
      out.varint(value.request);
      out.varint(value.time);
      return out;
    }
    case 'askForms': {
      out.byte(243);
      out.list(value.forms, (out, item) => writeSought(out, item));
      return out;
    }
  }
}

export type ToProcess =
  | { kind: 'welcome'; cluster: bigint; owner: bigint; time: number; gateways: string[]; commitLimit: number; version?: number; gateway?: string }
  | { kind: 'goodbye'; problem: Problem }
  | { kind: 'failed'; request: number; problem: Problem }
  | { kind: 'opened'; request: number; shares: number[]; generations: number[] }
  | { kind: 'shareNames'; request: number; names: string[] }
  | { kind: 'framePart'; section: Section }
  | { kind: 'frameEnd'; view: number; probe: number }
  | { kind: 'committed'; id: values.TxId; attempt: number; time: number; returned: values.Returned }
  | { kind: 'denied'; id: values.TxId; attempt: number; rank: bigint; denial: values.Denial }
  | { kind: 'refused'; id: values.TxId; attempt: number; problem: Problem }
  | { kind: 'turnGranted'; id: values.TxId; turn: number; rank: bigint; limitMicros: number }
  | { kind: 'resolved'; request: number; resolution: (typeof TOPROCESS_RESOLUTIONS)[number]; time: number; attempt: number; returned: values.Returned }
  | { kind: 'pulse'; probe: number; time: number; unavailable: number[]; heldMicros?: number; refusedShares?: number }
  | { kind: 'adminReply'; request: number; result: string }
  | { kind: 'gateways'; addresses: string[] }
  | { kind: 'hotKey'; share: number; key: values.Key; gateway: string; followers?: string[] }
  | { kind: 'adopted'; request: number }
  | { kind: 'closing' }
  | { kind: 'referral'; gateways: string[]; urgent?: boolean; sought?: boolean }
  | { kind: 'turnIsNext'; awaited?: NextWrite | undefined }
  | { kind: 'excerpt'; runs: Run[] }
  | { kind: 'groups'; shares: number[]; groups: number[] }
  | { kind: 'askReceipt' }
  | { kind: 'fragment'; data: Uint8Array }
  | { kind: 'fallbacks'; gateways: string[]; dearToMove?: boolean }
  | { kind: 'located'; request: number; share: number; group: number; leader: number }
  | { kind: 'done'; request: number }
  | { kind: 'deleted'; shares: number[]; through?: number }
  | { kind: 'moved'; share: number; group: number }
  | { kind: 'bookmarks'; bookmarks: values.SignedBookmark[] }
  | { kind: 'progress'; keysLeft: number; point: values.ResumePoint }
  | { kind: 'ticket'; request: number; ticket: Uint8Array }
  | { kind: 'packetPart'; isLast: boolean; data: Uint8Array }
  | { kind: 'outOfTouch'; gateways: string[] }
  | { kind: 'holdBack' }
  | { kind: 'commitLimit'; bytes: number }
  | { kind: 'consumers'; request: number; history: bigint; time: number; consumers: ConsumerEntry[]; lagsMicros: number[] }
  | { kind: 'feedPage'; request: number; page: values.HistoryPage }
  | { kind: 'notRetained'; request: number; wholeAfter: number }
  | { kind: 'timeFound'; request: number; time: number; laterAfter?: number }
  | { kind: 'present'; request: number; history: bigint; earliest: number; latest: number; version: bigint; shares: ListedShare[]; timeOfDayMicros: bigint; closed?: number[]; unchecked?: number[] }
  | { kind: 'fetched'; request: number; share: number; generation: number; movedTo: number; extract: Extract }
  | { kind: 'hits'; request: number; hits: Hit[] }
  | { kind: 'turnGrantedAt'; id: values.TxId; turn: number; rank: bigint; limitMicros: number; view: number }
  | { kind: 'newLeader'; shares: number[]; gateway: string; followers: string[] }
  | { kind: 'queues'; share: number; keys: Uint8Array }
  | { kind: 'switched'; version: number }
  | { kind: 'closedShares'; request: number; shares: ClosedShare[] }
  | { kind: 'forms'; share: number; inUse: values.KeyForm[]; unused: values.KeyForm[] }
  | { kind: 'formUse'; share: number; form: values.KeyForm; isInUse: boolean };

export function readToProcess(input: Reader): ToProcess {
  const optional = optionals.read(input);
  const kind = input.byte();
  switch (kind) {
    case 1:
      return { kind: 'welcome', cluster: input.i64(), owner: input.bigVarint(), time: input.varint(), gateways: input.list((input) => input.string()), commitLimit: input.varint(), gateway: optionals.get(optional, 1, (input) => input.string()) };
    case 120:
      return { kind: 'welcome', version: input.varint(), cluster: input.i64(), owner: input.bigVarint(), time: input.varint(), gateways: input.list((input) => input.string()), commitLimit: input.varint(), gateway: optionals.get(optional, 1, (input) => input.string()) };
    case 2:
      return { kind: 'goodbye', problem: readProblem(input) };
    case 3:
      return { kind: 'failed', request: input.varint(), problem: readProblem(input) };
    case 4:
      return { kind: 'opened', request: input.varint(), shares: input.list((input) => input.varint()), generations: input.list((input) => input.varint()) };
    case 5:
      return { kind: 'shareNames', request: input.varint(), names: input.list((input) => input.string()) };
    case 6:
      return { kind: 'framePart', section: readSection(input) };
    case 7:
      return { kind: 'frameEnd', view: input.varint(), probe: input.varint() };
    case 8:
      return { kind: 'committed', id: values.readTxId(input), attempt: input.varint(), time: input.varint(), returned: values.readReturned(input) };
    case 9:
      return { kind: 'denied', id: values.readTxId(input), attempt: input.varint(), rank: input.bigVarint(), denial: values.readDenial(input) };
    case 10:
      return { kind: 'refused', id: values.readTxId(input), attempt: input.varint(), problem: readProblem(input) };
    case 11:
      return { kind: 'turnGranted', id: values.readTxId(input), turn: input.varint(), rank: input.bigVarint(), limitMicros: input.varint() };
    case 12:
      return { kind: 'resolved', request: input.varint(), resolution: input.oneOf(TOPROCESS_RESOLUTIONS), time: input.varint(), attempt: input.varint(), returned: values.readReturned(input) };
    case 13:
      return { kind: 'pulse', probe: input.varint(), time: input.varint(), unavailable: input.list((input) => input.varint()), heldMicros: optionals.get(optional, 1, (input) => input.varint()), refusedShares: optionals.get(optional, 2, (input) => input.varint()) };
    case 14:
      return { kind: 'adminReply', request: input.varint(), result: input.string() };
    case 15:
      return { kind: 'gateways', addresses: input.list((input) => input.string()) };
    case 16:
      return { kind: 'hotKey', share: input.varint(), key: values.readKey(input), gateway: input.string(), followers: optionals.get(optional, 1, (input) => input.list((input) => input.string())) };
    case 17:
      return { kind: 'adopted', request: input.varint() };
    case 18:
      return { kind: 'closing' };
    case 19:
      return { kind: 'referral', gateways: input.list((input) => input.string()), urgent: optionals.get(optional, 1, (input) => input.oneOf([false, true])), sought: optionals.get(optional, 2, (input) => input.oneOf([false, true])) };
    case 20:
      return { kind: 'turnIsNext', awaited: optionals.get(optional, 1, (input) => input.oneOf([false, true]) ? readNextWrite(input) : undefined) };
    case 21:
      return { kind: 'excerpt', runs: input.list((input) => readRun(input)) };
    case 22:
      return { kind: 'groups', shares: input.list((input) => input.varint()), groups: input.list((input) => input.varint()) };
    case 26:
      return { kind: 'askReceipt' };
    case 27:
      return { kind: 'fragment', data: input.bytes() };
    case 30:
      return { kind: 'fallbacks', gateways: input.list((input) => input.string()), dearToMove: optionals.get(optional, 1, (input) => input.oneOf([false, true])) };
    case 31:
      return { kind: 'located', request: input.varint(), share: input.varint(), group: input.varint(), leader: input.varint() };
    case 32:
      return { kind: 'done', request: input.varint() };
    case 33:
      return { kind: 'deleted', shares: input.list((input) => input.varint()), through: optionals.get(optional, 1, (input) => input.varint()) };
    case 34:
      return { kind: 'moved', share: input.varint(), group: input.varint() };
    case 40:
      return { kind: 'bookmarks', bookmarks: input.list((input) => values.readSignedBookmark(input)) };
    case 42:
      return { kind: 'progress', keysLeft: input.varint(), point: values.readResumePoint(input) };
    case 50:
      return { kind: 'ticket', request: input.varint(), ticket: input.bytes().slice() };
    case 60:
      return { kind: 'packetPart', isLast: input.oneOf([false, true]), data: input.bytes() };
    case 61:
      return { kind: 'outOfTouch', gateways: input.list((input) => input.string()) };
    case 62:
      return { kind: 'holdBack' };
    case 71:
      return { kind: 'commitLimit', bytes: input.varint() };
    case 80:
      return { kind: 'consumers', request: input.varint(), history: input.i64(), time: input.varint(), consumers: input.list((input) => readConsumerEntry(input)), lagsMicros: input.list((input) => input.varint()) };
    case 81:
      return { kind: 'feedPage', request: input.varint(), page: values.readHistoryPage(input) };
    case 82:
      return { kind: 'notRetained', request: input.varint(), wholeAfter: input.varint() };
    case 84:
      return { kind: 'timeFound', request: input.varint(), time: input.varint() };
    case 170:
      return { kind: 'timeFound', request: input.varint(), time: input.varint(), laterAfter: input.varint() };
    case 85:
      return { kind: 'present', request: input.varint(), history: input.i64(), earliest: input.varint(), latest: input.varint(), version: input.bigVarint(), shares: input.list((input) => readListedShare(input)), timeOfDayMicros: input.i64(), closed: optionals.get(optional, 1, (input) => input.list((input) => input.varint())), unchecked: optionals.get(optional, 2, (input) => input.list((input) => input.varint())) };
    case 90:
      return { kind: 'fetched', request: input.varint(), share: input.varint(), generation: input.varint(), movedTo: input.varint(), extract: readExtract(input) };
    case 91:
      return { kind: 'hits', request: input.varint(), hits: input.list((input) => readHit(input)) };
    case 140:
      return { kind: 'turnGrantedAt', id: values.readTxId(input), turn: input.varint(), rank: input.bigVarint(), limitMicros: input.varint(), view: input.varint() };
    case 141:
      return { kind: 'newLeader', shares: input.list((input) => input.varint()), gateway: input.string(), followers: input.list((input) => input.string()) };
    case 142:
      return { kind: 'queues', share: input.varint(), keys: input.bytes().slice() };
    case 173:
      return { kind: 'switched', version: input.varint() };
    case 180:
      return { kind: 'closedShares', request: input.varint(), shares: input.list((input) => readClosedShare(input)) };
    case 230:
      return { kind: 'forms', share: input.varint(), inUse: input.list((input) => values.readKeyForm(input)), unused: input.list((input) => values.readKeyForm(input)) };
    case 243:
      return { kind: 'formUse', share: input.varint(), form: values.readKeyForm(input), isInUse: input.oneOf([false, true]) };
    default:
      throw new MalformedError(`${kind} is no kind of message`);
  }
}
