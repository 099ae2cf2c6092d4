import { readFileSync } from 'node:fs';
import { expect, test } from 'vitest';
import { MalformedError } from '../src/kernel/reader.js';
import { get } from '../src/kernel/tree.js';
import { MAX_I64, MIN_I64 } from '../src/kernel/writer.js';
import { mayHave } from '../src/shortcut/queues.js';
import { Views } from '../src/view/views.js';
import { fingerprintOf, type Part } from '../src/wire/attempt.js';
import { endOfTime, LAST_PART } from '../src/wire/history.js';
import { encode, type ToGateway } from '../src/wire/to-gateway.js';
import { decodePacket, type Incoming, type Problem, type ToProcess } from '../src/wire/to-process.js';

// The same messages as in the kernel's WireVectorsTest, which writes the file.
const vectors: Record<'toGateway' | 'toProcess', Record<string, string>> = JSON.parse(
  readFileSync(new URL('../../../docs/wire-vectors.json', import.meta.url), 'utf8'),
);

const unhex = (text: string) => new Uint8Array(Buffer.from(text, 'hex'));

const id = '00000003-f123456789abcdef-000000012a05f200';
const time = Number.MAX_SAFE_INTEGER;
const object = unhex('016e0105');
const range = { from: 'a', to: 'b' };
const problem: Problem = { code: 'tryElsewhere', text: 'Å ⚓' };

const bookmarks = [
  { group: 0, era: -7n, index: 2, signature: 5n },
  { group: 200, era: 9n, index: time, signature: -6n },
];

const hasOnlyTheTwoKeys = (filter: Uint8Array) =>
  mayHave(filter, 'a') && mayHave(filter, '\xff\xff\xff\xff\xff\xff\xff\xff\xfe') && !mayHave(filter, 'b');

const points = [{ share: 7, position: unhex('01016105') }];

const parts: Part[] = [
  { share: 7, reads: ['a', range], guards: [], writes: [] },
  {
    share: 300,
    reads: [],
    guards: [
      { kind: 'presence', key: 'a', present: true },
      { kind: 'matches', key: 'a', fields: object },
      { kind: 'matchesExactly', key: 'a', fields: object },
      { kind: 'between', key: 'a', min: MIN_I64, max: 4n },
    ],
    writes: [
      { kind: 'put', key: 'a', object },
      { kind: 'delete', key: 'b' },
      { kind: 'patch', key: 'a', object: unhex('016d0106') },
      { kind: 'add', key: 'b', delta: -300n },
      { kind: 'patchIfPresent', key: 'a', object },
      { kind: 'append', key: 'a', object },
      { kind: 'place', key: 'a', element: 'b', where: 'after', anchor: 'c', moveOnly: true },
      { kind: 'unplace', key: 'a', element: 'b' },
    ],
  },
];

const POSITION = { commit: '00000000000000010000000000000002fffffffffffffffd0000000000000004', part: 300 };

const toGateway: ToGateway[] = [
  { kind: 'hello', cluster: -42n, token: 'token', view: time, shares: [7, 300] },
  { kind: 'hello', cluster: -42n, token: 'token', view: time, shares: [7, 300], bookmarks },
  { kind: 'hello', cluster: -42n, token: 'token', view: time, shares: [7, 300], bookmarks, resumePoints: points },
  { kind: 'bookmarks', bookmarks },
  { kind: 'open', request: 1, names: ['yard/A', 'Å'], create: true },
  { kind: 'close', share: 300 },
  { kind: 'setAside', shares: [1, 300] },
  { kind: 'reopen', request: 7, shares: [2], views: [300] },
  { kind: 'locate', request: 8, name: 'a' },
  {
    kind: 'fetch',
    request: 8,
    share: 'a',
    generation: 2,
    time: 300,
    latest: true,
    selection: { from: 'a', to: 'b', limit: 5, backwards: true },
  },
  { kind: 'find', request: 8, index: 'a', value: Uint8Array.of(2) },
  { kind: 'keep', request: 8, names: ['a'] },
  { kind: 'delete', request: 9, share: 300, absentName: '' },
  { kind: 'confirm', ticket: Uint8Array.of(1, 2), order: { kind: 'delete', request: 9, share: 0, absentName: 'a' } },
  { kind: 'listShares', request: 2, prefix: 'yard/' },
  { kind: 'openFeed', request: 2, consumer: 'billing', pattern: 'yard/*', fromNow: true },
  { kind: 'resumeFeed', request: 2, consumer: 'billing', pattern: 'yard/*' },
  { kind: 'createFeed', request: 2, consumer: 'billing', pattern: 'yard/*', fromNow: true, serial: 2 ** 52 },
  { kind: 'readFeed', request: 2, pattern: 'yard/*', after: POSITION, maxBytes: 300 },
  {
    kind: 'keepPosition',
    request: 2,
    consumer: 'billing',
    serial: 300,
    position: { commit: endOfTime(300), part: LAST_PART },
  },
  { kind: 'listConsumers', request: 2 },
  { kind: 'removeConsumer', request: 2, consumer: 'billing', serial: 300 },
  { kind: 'askPresent', request: 2, pattern: 'yard/*', knownVersion: 300 },
  { kind: 'findTime', request: 2, timeOfDayMicros: 300 },
  {
    kind: 'submit',
    attempt: { id, number: 2, rank: 900n, snapshot: time, acknowledgement: { heardThrough: 1000 }, parts },
  },
  {
    kind: 'submit',
    attempt: { id, number: 2, rank: 900n, snapshot: time, acknowledgement: { heardThrough: 1000 }, parts },
    groups: [0, 300],
  },
  {
    kind: 'submit',
    attempt: { id, number: 2, rank: 900n, snapshot: time, acknowledgement: { heardThrough: 1000 }, parts },
    groups: [0, 300],
    label: 'move',
  },
  {
    kind: 'submit',
    attempt: {
      id,
      number: 2,
      rank: 900n,
      snapshot: time,
      acknowledgement: {
        delivered: [
          { from: 0, to: 300 },
          { from: 301, to: 1000 },
        ],
      },
      parts,
    },
  },
  {
    kind: 'acknowledge',
    id,
    acknowledgement: {
      delivered: [
        { from: 0, to: 300 },
        { from: 301, to: 1000 },
      ],
    },
  },
  {
    kind: 'askTurn',
    id,
    turn: 2,
    rank: MAX_I64,
    leaseMicros: 50_000,
    longMicros: 30_000,
    patienceMicros: 100,
    label: 'move',
    claims: [
      { share: 7, span: 'a', mode: 'read' },
      { share: 7, span: 'b', mode: 'commute' },
      { share: 300, span: range, mode: 'write' },
    ],
  },
  { kind: 'askTurnIfDenied', id, turn: 1, leaseMicros: 20_000, patienceMicros: 9_800_000 },
  { kind: 'endTurn', id },
  { kind: 'timeLeft', id, attempt: 2, micros: 70_000 },
  { kind: 'resolve', request: 3, id },
  {
    kind: 'resolve',
    request: 3,
    id,
    attempt: 2,
    fingerprint: fingerprintOf({
      id,
      number: 2,
      rank: 900n,
      snapshot: time,
      acknowledgement: { heardThrough: 1000 },
      parts,
    }),
  },
  { kind: 'leave' },
  { kind: 'mayMove', gateways: ['127.0.0.1:7400'] },
  { kind: 'stay' },
  { kind: 'overloaded' },
  { kind: 'busy' },
  { kind: 'mayFallSilent', micros: 70_000 },
  { kind: 'keepLease', share: 'yard', token: -42n, ends: true },
  {
    kind: 'fetch',
    request: 8,
    share: 'a',
    generation: 2,
    time: 300,
    latest: true,
    selection: { from: 'a', to: 'b\0', limit: Infinity, backwards: false, keys: ['a', 'b'] },
  },
  { kind: 'narrow', share: 'yard', ranges: [{ from: 'a', to: 'b' }] },
  { kind: 'have', view: time },
  { kind: 'askExcerpt', view: time },
  { kind: 'hurry', time },
  { kind: 'keepUp', through: time },
  { kind: 'keepUp', through: 0, awaited: { share: 7, key: 'a', after: time } },
  { kind: 'waited', id, micros: 1500 },
  { kind: 'probe', number: 128 },
  { kind: 'receipt', bytes: 70_000 },
  { kind: 'adopt', request: 5, id, adopter: -7n },
  { kind: 'renew', token: 'newer' },
  { kind: 'admin', request: 4, command: 'status', arguments: '{}' },
];

const toProcess: ToProcess[] = [
  {
    kind: 'welcome',
    cluster: -42n,
    owner: 0x7123_4567_89ab_cdefn,
    time,
    gateways: ['127.0.0.1:7400'],
    commitLimit: 32 << 20,
  },
  { kind: 'bookmarks', bookmarks },
  { kind: 'groups', shares: [7, 300], groups: [2, 1] },
  { kind: 'moved', share: 300, group: 2 },
  { kind: 'newLeader', shares: [7], gateway: 'b:1', followers: ['c:1'] },
  { kind: 'turnGrantedAt', id, turn: 2, rank: 9n, limitMicros: 1_000_000, view: time },
  { kind: 'turnIsNext' },
  { kind: 'turnIsNext', awaited: { share: 7, key: 'a', after: time } },
  { kind: 'queues', share: 7, keys: expect.toSatisfy(hasOnlyTheTwoKeys) },
  { kind: 'excerpt', runs: [{ share: 300, through: time, entries: expect.any(Uint8Array) }] },
  { kind: 'goodbye', problem },
  { kind: 'failed', request: 1, problem },
  { kind: 'opened', request: 1, shares: [7, 300], generations: [0, 200] },
  { kind: 'located', request: 8, share: 300, group: 2, leader: 5 },
  {
    kind: 'fetched',
    request: 8,
    share: 7,
    generation: 2,
    movedTo: 3,
    extract: {
      since: 4,
      through: 300,
      range: { from: 'a', to: 'b' },
      objects: Uint8Array.of(1, 1, 97, 0),
      sample: 'c',
    },
  },
  { kind: 'hits', request: 8, hits: [{ share: 'a', generation: 2, key: 'b', object: Uint8Array.of(0, 1, 2) }] },
  { kind: 'done', request: 9 },
  { kind: 'ticket', request: 9, ticket: Uint8Array.of(1, 2) },
  { kind: 'deleted', shares: [7, 300] },
  { kind: 'deleted', shares: [7], through: 300 },
  { kind: 'shareNames', request: 2, names: ['yard/A', 'Å'] },
  {
    kind: 'consumers',
    request: 2,
    history: -2n,
    time: 300,
    consumers: [{ name: 'billing', serial: 300, pattern: 'yard/*', owner: 5n, identity: 'ann', position: POSITION }],
    lagsMicros: [299],
  },
  {
    kind: 'feedPage',
    request: 2,
    page: { through: POSITION, names: new Map([[7, 'yard/A']]), records: expect.any(Uint8Array) },
  },
  { kind: 'notRetained', request: 2, wholeAfter: 300 },
  { kind: 'timeFound', request: 2, time: 300 },
  { kind: 'timeFound', request: 2, time: 300, laterAfter: 200 },
  {
    kind: 'present',
    request: 2,
    history: -2n,
    earliest: 200,
    latest: 300,
    version: 9n,
    shares: [{ id: 7, name: 'yard/A', generation: 200 }],
    timeOfDayMicros: BigInt(time),
  },
  {
    kind: 'present',
    request: 2,
    history: -2n,
    earliest: 200,
    latest: 300,
    version: 9n,
    shares: [{ id: 7, name: 'yard/A', generation: 200 }],
    timeOfDayMicros: BigInt(time),
    closed: [7],
  },
  { kind: 'framePart', section: { share: 7, kind: 'entries', data: expect.any(Uint8Array) } },
  { kind: 'fragment', data: expect.any(Uint8Array) },
  { kind: 'progress', keysLeft: 300, point: points[0]! },
  { kind: 'packetPart', isLast: true, data: Uint8Array.of(18) },
  { kind: 'outOfTouch', gateways: ['127.0.0.1:7400'] },
  { kind: 'commitLimit', bytes: 3 << 20 },
  { kind: 'switched', version: 9 },
  { kind: 'holdBack' },
  { kind: 'askReceipt' },
  { kind: 'frameEnd', view: time, probe: 128 },
  { kind: 'committed', id, attempt: 2, time, returned: unhex('0104016e0105') },
  { kind: 'denied', id, attempt: 2, rank: 900n, denial: { reason: 'impossibleTime', share: 7, key: 'a' } },
  ...[{}, { found: { object: undefined } }, { found: { object } }].map((found): ToProcess => ({
    kind: 'denied',
    id,
    attempt: 2,
    rank: 900n,
    denial: { reason: 'guardFailed', share: 7, key: 'a', ...found },
  })),
  { kind: 'refused', id, attempt: 2, problem },
  { kind: 'turnGranted', id, turn: 2, rank: MAX_I64, limitMicros: 1_000_000 },
  { kind: 'resolved', request: 3, resolution: 'expired', time: 0, attempt: 0, returned: unhex('') },
  { kind: 'pulse', probe: 128, time, unavailable: [300] },
  { kind: 'adminReply', request: 4, result: '{}' },
  { kind: 'closing' },
  { kind: 'fallbacks', gateways: ['127.0.0.1:7400'] },
  { kind: 'referral', gateways: ['127.0.0.1:7400'] },
  { kind: 'gateways', addresses: ['127.0.0.1:7400'] },
  { kind: 'adopted', request: 5 },
  { kind: 'hotKey', share: 7, key: 'a', gateway: '127.0.0.1:7400', followers: ['b:7400', 'c:7400'] },
  { kind: 'hotKey', share: 7, key: 'a', gateway: '127.0.0.1:7400' },
];

test('every message to a gateway has the bytes that Java gives it', () => {
  const nameOf = (message: ToGateway) => {
    if (message.kind === 'submit' && 'delivered' in message.attempt.acknowledgement) return 'submitWithDeliveries';
    if (message.kind === 'hello' && message.resumePoints) return 'helloWithResumePoints';
    if (message.kind === 'hello' && message.bookmarks) return 'helloWithBookmarks';
    if (message.kind === 'keepUp' && message.awaited) return 'keepUpWithAWrite';
    if (message.kind === 'fetch' && message.selection.keys) return 'fetchKeys';
    if (message.kind === 'resolve' && message.attempt) return 'resolveAnAttempt';
    if (message.kind === 'submit' && message.label) return 'submitWithALabel';
    return 'groups' in message ? 'submitOnAMovedShare' : message.kind;
  };
  const encoded = toGateway.map((message) => [nameOf(message), Buffer.from(encode(message)).toString('hex')]);
  // Only the command line restores a cluster, or ends the history at a cluster time.
  expect(Object.fromEntries(encoded)).toEqual({ ...vectors.toGateway, restoreConsumer: undefined, findEnd: undefined });
});

// Only a client that names forms in its `Narrow` is told of them.
delete vectors.toProcess.forms;
delete vectors.toProcess.formUse;
delete vectors.toGateway.askForms;

// Only the command line fills closed shares.
delete vectors.toProcess.closedShares;
for (const name of ['openToFill', 'listClosed', 'endFilling', 'setFiller']) delete vectors.toGateway[name];

test("a packet of all Java's messages to a process is read as they were meant", () => {
  expect(decodePacket(unhex(Object.values(vectors.toProcess).join('')))).toEqual(toProcess);
});

test('every kind of change in a frame has its effect', () => {
  const views = new Views();
  views.join(7, 'yard', 0);
  views.onFramePart(decodePacket(unhex(vectors.toProcess.framePart!))[0] as Incoming<'framePart'>);
  views.onFrameEnd(2000, undefined);

  const { tree } = views.latest.reader('yard');
  expect(get(tree, 'a')).toEqual(unhex('016d0106016e0105'));
  expect(get(tree, 'b')).toEqual(unhex('012308fffffffffffffed4'));
});

test('a message that is cut short anywhere is malformed', () => {
  for (const bytes of Object.values(vectors.toProcess).map(unhex)) {
    for (let length = 1; length < bytes.length; length++) {
      expect(() => decodePacket(bytes.subarray(0, length))).toThrow(MalformedError);
    }
  }
});
