import { request } from 'node:http';
import { json } from 'node:stream/consumers';
import { expect, test } from 'vitest';
import { Decimal, Instant, type SharedMap, Uuid } from '../src/index.js';
import { useCluster } from './support/cluster.js';

// The same values go through HTTP and through the library.
const cluster = useCluster('plain');

function http(path: string, body?: object, headers = {}): Promise<{ status: number | undefined; body: unknown }> {
  return new Promise((resolve, reject) => {
    request(`http://${cluster.addresses}/v1/${path}`, { method: body ? 'POST' : 'GET', headers }, (response) =>
      json(response).then((body) => resolve({ status: response.statusCode, body }), reject),
    )
      .on('error', reject)
      .end(body && JSON.stringify(body));
  });
}

const commit = async (body: object) => http('commit', { ...((await http('id')).body as object), ...body });

const put = (share: string, key: string, value: unknown) =>
  commit({ writes: [{ share, collection: 'boxes', key, value }] });

async function indexed(share: string) {
  const hawser = await cluster.connect();
  const boxes = (await hawser.create(share)).map<{ slot: unknown }>('boxes').withShape('any');
  await hawser.admin('create-index', { name: share, pattern: share, map: 'boxes', field: 'slot', unique: true });
  await hawser.find(share, 0);
  return { hawser, boxes };
}

/** Returns a value as the library takes it, and as JSON. */
function draw(
  random: (bound: number) => number,
  boxes: SharedMap<string, { slot: unknown }>,
  depth = 0,
): [unknown, unknown] {
  const decimal = ['0.00000025', '0.00000000', '007.50', '-0.00', '12E+3', '12.50'][random(6)]!;
  const id = '123E4567-E89B-12D3-A456-426614174000';
  const choices: [unknown, unknown][] = [
    [null, null],
    [2.5, 2.5],
    ['A', 'A'],
    [new Decimal(decimal), { $decimal: decimal }],
    [new Uuid(id), { $uuid: id }],
    [new Instant(60), { $instant: '1970-01-01 01:01:00+01' }],
    [boxes.ref('a'), { $ref: { share: boxes.share, collection: 'boxes', key: 'a' } }],
  ];
  if (depth === 2 || random(3) === 0) return choices[random(choices.length)]!;
  const [[a, jsonA], [b, jsonB]] = [draw(random, boxes, depth + 1), draw(random, boxes, depth + 1)];
  const holders: [unknown, unknown][] = [
    [
      { b, a },
      { a: jsonA, b: jsonB },
    ],
    [
      [a, b],
      [jsonA, jsonB],
    ],
    [new Set([b, a]), { $set: [jsonA, jsonB] }],
    [new Map([[a, b]]), { $map: [[jsonA, jsonB]] }],
  ];
  return holders[random(holders.length)]!;
}

// journal/bugs/a-null-from-http-passes-a-unique-index.md
// journal/bugs/http-find-misses-a-reference.md
test('what either stores, both find and refuse as a duplicate, and a guard on it holds', async () => {
  const { hawser, boxes } = await indexed('drawn');
  let state = 7919;
  const random = (bound: number) => (state = (state * 48271) % 0x7fffffff) % bound;

  for (let row = 0; row < 60; row++) {
    const [slot, asJson] = draw(random, boxes).map((tier) => ({ row, tier }));
    const [key, story] = [`${row}`, JSON.stringify(asJson)];
    const ways = [
      async (key: string) => (await put('drawn', key, { slot: asJson })).status === 200,
      async (key: string) =>
        (await hawser.tryTransact((tx) => boxes.overwrite(tx, key, { slot }))).status === 'committed',
    ];

    expect([await ways[row % 2]!(key), await ways[1 - (row % 2)]!('twin')], story).toEqual([true, false]);
    expect(await hawser.find('drawn', slot), story).toMatchObject([{ key }]);
    const { body } = await http(`find?index=drawn&valueJson=${encodeURIComponent(story)}`);
    expect(body, story).toMatchObject({ entries: [{ key }] });
    await hawser.transact((tx) => boxes.update(tx, key, { onlyIf: { slot } }));
  }
});

test('a decimal that release 0.4.0 has stored as it was given equals its usual form', async () => {
  const { hawser, boxes } = await indexed('odd');
  const slot = new Decimal('2.5E-7');
  await put('odd', 'old', { $object: btoa('\x04slot\x0b\x0e0.00000025') });

  expect(await hawser.find('odd', slot)).toMatchObject([{ key: 'old', value: { slot } }]);
  expect(await hawser.tryTransact((tx) => boxes.put(tx, 'new', { slot }))).toMatchObject({ reason: 'duplicate' });
  await hawser.transact((tx) => boxes.update(tx, 'old', { onlyIf: { slot } }));
});

// journal/bugs/an-http-null-stops-a-queue.md
// journal/bugs/an-http-413-has-no-error-text.md
test.for<[string, number, () => ReturnType<typeof http>]>([
  ['cannot be null', 400, () => put('refusals', 'a', null)],
  [
    'same key',
    400,
    () =>
      put('refusals', 'a', {
        $map: [
          [1, 2],
          [{ $float: '1' }, 3],
        ],
      }),
  ],
  ['4 MiB', 413, () => put('refusals', 'a', 'x'.repeat(4 << 20))],
  ['4 MiB', 413, () => http('commit', {}, { 'Content-Length': 5 << 20, Expect: '100-continue' })],
  ['UTF-8', 400, () => http('entry?share=refusals&collection=boxes&key=%e4')],
  ['localhost', 403, () => http('shares', undefined, { Origin: 'https://other.example' })],
])('a refusal says "%s" in its error: %i', async ([words, status, send]) => {
  await (await cluster.connect()).create('refusals');

  expect(await send()).toEqual({ status, body: { error: expect.stringContaining(words) } });
});

const BOX = {
  number: 'A',
  hazard: 'explosive',
  lid: { colour: 'red', lock: 7 },
  seals: [{ id: 1, by: 'Ada' }, { id: 2 }],
};
const { hazard, ...SAFE } = BOX;

test.for<[string, object[], string | object]>([
  ['lacks a field', [{ value: SAFE }], "'hazard'"],
  ['lacks all but one', [{ value: { number: 'A' } }], "'hazard'"],
  ['lacks a nested field', [{ value: { ...BOX, lid: { colour: 'blue' } } }], "'lid.lock'"],
  ["lacks an element's field", [{ value: { ...BOX, seals: [{ id: 1 }, { id: 2 }] } }], "'seals.by'"],
  ['sends all back', [{ value: { ...BOX, number: 'B' } }], { ...BOX, number: 'B' }],
  ['sets a field to null', [{ value: { ...BOX, lid: null } }], "'lid.colour'"],
  [
    'sets a known record to null',
    [{ value: { ...BOX, lid: null }, knows: [{ lid: ['colour', 'lock'] }] }],
    { ...BOX, lid: null },
  ],
  ['knows a namesake elsewhere', [{ value: { ...BOX, lid: { colour: 'red' } }, knows: ['lock', 'lid'] }], "'lid.lock'"],
  ['knows the field', [{ value: SAFE, knows: ['hazard'] }], SAFE],
  ['removes a whole element', [{ value: { ...BOX, seals: [{ id: 2 }] } }], "'seals.by'"],
  [
    'removes a known element',
    [{ value: { ...BOX, seals: [{ id: 2 }] }, knows: [{ seals: ['id', 'by'] }] }],
    { ...BOX, seals: [{ id: 2 }] },
  ],
  ['swaps two records', [{ value: { number: 'B' } }, { key: 'b', value: BOX }], { number: 'B' }],
  ['gives the field to another record', [{ value: SAFE }, { key: 'b', value: { number: 'B', hazard } }], "'hazard'"],
  ['gives another record a namesake', [{ value: SAFE }, { key: 'b', value: { number: 'B', hazard: 1 } }], "'hazard'"],
  ['overwrites', [{ op: 'overwrite', value: { number: 'B' } }], { number: 'B' }],
])('a put loses no stored field unasked, in a map or a list: it %s', async ([name, writes, result]) => {
  const hawser = await cluster.connect();
  const share = await hawser.create(`http/unknown/${name.replace(/\W/g, '-')}`);
  const [map, list] = [share.map('map').withShape('any'), share.list('list').withShape('any')];
  await hawser.transact((tx) => {
    for (const [key, box] of Object.entries({ a: BOX, b: { number: 'B' } })) {
      map.put(tx, key, box);
      list.append(tx, key, box);
    }
  });

  for (const [kind, boxes] of Object.entries({ map, list })) {
    const place = { share: share.name, collection: kind, kind, key: 'a' };
    const { status, body } = await commit({ writes: writes.map((write) => ({ ...place, ...write })) });

    const isRefused = typeof result === 'string';
    expect(status).toBe(isRefused ? 400 : 200);
    expect(JSON.stringify(body)).toContain(isRefused ? result : 'committed');
    expect(await hawser.transact((tx) => boxes.get(tx, 'a'))).toEqual(isRefused ? BOX : result);
  }
});

test.for([
  ['a sibling in a list', { boxes: [{ id: 1, hazard }] }, { boxes: [{ id: 1 }, { id: 2, hazard: 8 }] }, 400],
  [
    'a sibling in a map',
    {
      $map: [
        [1, { hazard }],
        [2, {}],
      ],
    },
    {
      $map: [
        [1, { id: 1 }],
        [2, { hazard: 8 }],
      ],
    },
    400,
  ],
  ['a part that had it before', { locked: true, door: { locked: true } }, { door: { locked: true } }, 400],
  ['a twin', [{ tons: 20 }, { tons: 20, hazard }], [{ tons: 20 }, { tons: 20 }], 400],
  ['its own record', [{ tons: 1 }, { tons: 2, hazard }], [{ tons: 3 }, { tons: 4, hazard }], 200],
] as const)('a field counts as sent back only if there is no less of it: %s', async ([name, stored, value, status]) => {
  const { name: share } = await (await cluster.connect()).create('http/namesakes');
  await put(share, name, stored);

  expect((await put(share, name, value)).status).toBe(status);
});

test('a put that lacks a field which is newer than its condition is aborted, so that it is read again', async () => {
  const { name: share } = await (await cluster.connect()).create('http/stale');
  await put(share, 'a', BOX);
  const place = { share, collection: 'boxes', key: 'a' };

  const { status } = await commit({ if: [{ ...place, version: null }], writes: [{ ...place, value: SAFE }] });

  expect(status).toBe(409);
});

test.for([
  ['flat', { kg: 1 }, { kg: 2, hazard }],
  ['nested', { lid: { colour: 'red' } }, { lid: { colour: 'blue', lock: 7 } }],
] as const)('a put that races the arrival of a field never drops it: %s', async ([name, older, newer]) => {
  const hawser = await cluster.connect();
  const boxes = (await hawser.create(`http/race/${name}`)).map('boxes');

  for (let round = 0; round < 40; round++) {
    const key = `${round}`;
    await put(boxes.share, key, older);
    const [{ status }] = await Promise.all([put(boxes.share, key, newer), put(boxes.share, key, older)]);

    expect(status).toBe(200);
    expect(await hawser.transact((tx) => boxes.get(tx, key))).toEqual(newer);
  }
});

test.for(['the list', 'another map'])('a long list is read whole and of one moment while %s is busy', async (busy) => {
  const hawser = await cluster.connect();
  const share = await hawser.create(`http/busy/${busy.length}`);
  const [jobs, other] = [
    share.list<{ round: number; note: string }>('jobs').withShape({ round: 'number', note: 'string' }),
    share.map('other'),
  ];
  const jobOf = (round: number) => ({ round, note: 'n'.repeat(2_000) });
  await hawser.transact((tx) => {
    for (let i = 100; i < 400; i++) jobs.append(tx, `${i}`, jobOf(0));
  });
  let [round, isReading] = [0, true];
  const writers = Array.from({ length: 8 }, async () => {
    while (isReading) {
      const job = jobOf(++round);
      await hawser.transact((tx) => {
        if (busy === 'the list') ['100', '250', '399'].forEach((key) => jobs.replace(tx, key, job));
        else other.put(tx, `${job.round % 100}`, job.round);
      });
    }
  });

  const answers = [];
  for (let i = 0; i < 10; i++) answers.push(await http(`entries?share=${share.name}&collection=jobs&kind=list`));
  isReading = false;
  await Promise.all(writers);

  for (const { status, body } of answers) {
    expect(status).toBe(200);
    const rounds = (body as { entries: { value: { round: number } }[] }).entries.map(({ value }) => value.round);
    expect([rounds.length, rounds[150], rounds[299]]).toEqual([300, rounds[0], rounds[0]]);
  }
});

const [A, B, OLD_A, PLAIN] = [{ id: 'A', hazard: 3 }, { id: 'B', hazard: 3 }, { id: 'A' }, { id: 'P' }];
const set = (key: string, value: unknown) => ({ key, value });
const remove = (key: string, more = {}) => ({ op: 'delete', key, ...more });

// journal/bugs/an-http-batch-drops-a-field-that-a-neighbour-has.md
test.for<[string, Record<string, unknown>, object[], number]>([
  ['a neighbour keeps the field', { a: A, b: B }, [set('a', OLD_A), set('b', B)], 400],
  ['a rebuilt box moves', { a: A }, [remove('a'), set('b', OLD_A)], 400],
  ['a key is put twice', { a: A }, [set('a', A), set('a', OLD_A)], 400],
  ['a rebuilt box is swapped', { a: A, b: B }, [set('a', B), set('b', OLD_A)], 400],
  ['a rebuilt box gives way', { a: A, b: B }, [set('a', B), remove('b'), set('c', OLD_A)], 400],
  ['a map becomes a record', { a: { $map: [['1', A]] } }, [set('a', { 1: OLD_A })], 400],
  ['a plain value replaces a record', { a: A }, [set('a', 1)], 400],
  ['one copy stands for twins', { a: A, b: A }, [remove('a'), remove('b'), set('c', A)], 400],
  ['the copy is deleted again', { a: A }, [remove('a'), set('b', A), remove('b')], 400],
  ['a delete knows too little', { a: A }, [remove('a', { knows: ['id'] })], 400],
  ['a delete knows all', { a: A }, [remove('a', { knows: ['id', 'hazard'] })], 200],
  ['a box is discarded', { a: A }, [{ op: 'discard', key: 'a' }], 200],
  ['a plain value is deleted', { a: [1, 'two'] }, [remove('a')], 200],
  // journal/bugs/an-http-put-drops-a-stored-null.md
  ['a null is dropped', { a: { id: 'A', hazard: null } }, [set('a', OLD_A)], 400],
  ['a known null is dropped', { a: { id: 'A', hazard: null } }, [{ ...set('a', OLD_A), knows: ['hazard'] }], 200],
  ['a box moves', { a: A }, [remove('a'), set('b', A)], 200],
  ['a box moves to a queue', { a: A }, [remove('a'), { kind: 'queue', value: A }], 200],
  ['boxes move along', { a: A, b: B }, [remove('a'), set('b', A), set('c', B)], 200],
  ['unlike boxes are swapped', { a: A, b: PLAIN }, [set('a', PLAIN), set('b', A)], 200],
  ['twins move', { a: A, b: A }, [remove('a'), remove('b'), set('c', A), set('d', A)], 200],
])('a removal needs the names or a copy, with conditions and without: %s', async ([name, stored, writes, status]) => {
  const { name: share } = await (await cluster.connect()).create('http/removals');
  for (const isBlind of [true, false]) {
    const place = { share, collection: `${name.replace(/\W/g, '-')}-${isBlind}` };
    const list = async () =>
      ((await http(`entries?${new URLSearchParams(place)}`)).body as { entries: { key: string; version: string }[] })
        .entries;
    await commit({ writes: Object.entries(stored).map(([key, value]) => ({ ...place, key, value })) });
    const before = await list();

    const answer = await commit({
      if: isBlind ? [] : before.map(({ key, version }) => ({ ...place, key, version })),
      writes: writes.map((write) => ({ ...place, ...write })),
    });

    expect(answer).toMatchObject({ status, body: { outcome: status === 200 ? 'committed' : 'refused' } });
    if (status === 400) {
      expect(answer.body).toMatchObject({ error: expect.stringContaining('would drop') });
      expect(await list()).toEqual(before);
    }
  }
});

test('the refusal has the text that lets the write pass', async () => {
  const { name: share } = await (await cluster.connect()).create('http/knows');
  await put(share, 'a', BOX);
  const write = { share, collection: 'boxes', ...remove('a') };
  const knows = ['hazard', { lid: ['colour', 'lock'] }, 'number', { seals: ['by', 'id'] }];

  const { body } = await commit({ writes: [write] });

  expect(body).toMatchObject({ knows, error: expect.stringContaining(`"knows": ${JSON.stringify(knows)}`) });
  expect((await commit({ writes: [{ ...write, knows }] })).status).toBe(200);
});

test.for(['a delete', 'a move'])('%s that races the arrival of a field never drops it', async (kind) => {
  const { name: share } = await (await cluster.connect()).create(`http/race/${kind.length}`);
  for (let round = 0; round < 40; round++) {
    const place = { share, collection: 'boxes', key: `${round}` };
    await put(share, place.key, OLD_A);
    const writes =
      kind === 'a delete'
        ? [{ ...place, op: 'delete', knows: ['id'] }]
        : [
            { ...place, op: 'delete' },
            { ...place, collection: 'moved', value: OLD_A },
          ];

    await Promise.all([put(share, place.key, A), commit({ writes })]);

    expect((await http(`entry?${new URLSearchParams(place)}`)).body).toMatchObject({ value: A });
  }
});
