import { describe, expect, expectTypeOf, test } from 'vitest';
import { asNew, Decimal, field, MappingError, Opaque, type Shaped, type SharedMap } from '../src/index.js';
import type { AnyShape } from '../src/values/shape.js';
import { useCluster } from './support/cluster.js';
import { storing } from './support/local-share.js';
import { racingIn } from './support/race.js';

const cluster = useCluster('plain');
const race = racingIn(cluster);

type Job = { $type: 'Lift'; crane: string; note?: string } | { $type: 'Pause'; minutes: number };
const FIELDS = { Lift: { crane: 'string', note: 'string?' }, Pause: { minutes: 'number' } } as const;
const LIFT = { $type: 'Lift', crane: 'QC1' } as const;
const NEWER_LIFT = { ...LIFT, minutes: 5 };

let unions = 0;

/** A process remembers the shapes that are outdated, so each test has a union of its own. */
const unionOf = <const Members extends object>(members: Members) => ({
  $type: { ...members, [`Other${unions++}`]: {} } as Members,
});

// journal/bugs/a-typescript-union-hides-a-members-new-field.md
describe('a union', () => {
  test('has the type of its shape, and the compiler holds each member to its own fields', () => {
    const jobs = storing({}).local.share.map<Job>('boxes');

    jobs.withShape({ $type: FIELDS });
    // @ts-expect-error That is a field of another member.
    jobs.withShape({ $type: { Lift: { ...FIELDS.Lift, minutes: 'number' }, Pause: FIELDS.Pause } });
    // @ts-expect-error A member is missing.
    jobs.withShape({ $type: { Lift: FIELDS.Lift } });
    expectTypeOf<Shaped<{ $type: typeof FIELDS }>>().toEqualTypeOf<
      { $type: 'Lift'; crane: string; note?: string | null } | { $type: 'Pause'; minutes: number }
    >();
    expect(() => storing({}).boxes.withShape({ $type: FIELDS, id: 'number' })).toThrow(
      'nothing but the fields of each',
    );
  });

  test('loses a field only if its own member has it, whichever members share its name and wherever it lies', () => {
    const names = ['a', 'b', 'c'];
    const subsets = Array.from({ length: 8 }, (_, bits) => names.filter((_, i) => bits & (1 << i)));
    const having = (fields: string[], value: unknown) => Object.fromEntries(fields.map((name) => [name, value]));
    const places = [(part: unknown) => part, (part: unknown) => ({ job: part }), (part: unknown) => [part]];
    for (const [own, others, kept] of subsets.flatMap((a) => subsets.flatMap((b) => subsets.map((c) => [a, b, c])))) {
      for (const placed of places) {
        const before = placed({ $type: 'Own', ...having(kept!, 1) });
        const shape = placed(unionOf({ Own: having(own!, 'number?'), Other: having(others!, 'number?') }));
        for (const successor of [{ $type: 'Own' }, { $type: 'Other', ...having(others!, 2) }, undefined]) {
          const { local, boxes, stored } = storing({ a: before });
          const jobs = boxes.withShape(shape as AnyShape);
          const after = successor && placed(successor);
          const write = () => local.run((tx) => (after ? jobs.put(tx, 'a', after) : jobs.delete(tx, 'a')));
          const isKnown = kept!.every((name) => own!.includes(name));

          if (isKnown) write();
          else expect(write).toThrow('It would lose');

          expect(stored().a).toEqual(isKnown ? after : before);
        }
      }
    }
  });

  test("keeps a member's new field in a spread and an update, and then stores no member that was built", () => {
    const { local, boxes, stored } = storing({ a: NEWER_LIFT });
    const jobs = boxes.withShape(unionOf(FIELDS));

    local.run((tx) => jobs.put(tx, 'a', { ...jobs.require(tx, 'a'), crane: 'QC2' } as Job));
    local.run((tx) => jobs.update(tx, 'a', { onlyIf: { $type: 'Lift' }, set: { note: 'late' } }));
    local.run((tx) => jobs.put(tx, 'b', asNew(LIFT)));

    expect(stored()).toEqual({ a: { ...NEWER_LIFT, crane: 'QC2', note: 'late' }, b: LIFT });
    expect(() => local.run((tx) => jobs.put(tx, 'c', LIFT))).toThrow("has met 'minutes'");
  });

  test('reads and carries a member that it lacks, and neither drops nor builds one', () => {
    const stow = { $type: 'Stow', crane: 'QC1' };
    const { local, boxes, stored } = storing({ a: stow });
    const jobs = boxes.withShape(unionOf(FIELDS));

    local.run((tx) => jobs.put(tx, 'b', jobs.require(tx, 'a')));

    expect(() => local.run((tx) => jobs.delete(tx, 'a'))).toThrow('It would lose');
    expect(() => local.run((tx) => jobs.overwrite(tx, 'c', stow as never))).toThrow('has no member');
    expect(stored()).toEqual({ a: stow, b: stow });
  });

  test('may contain itself', () => {
    const shape: AnyShape = {
      $type: {
        Leaf: { id: 'number' },
        Pair: {
          get left() {
            return shape;
          },
          kg: 'number',
        },
      },
    };
    const { local, boxes } = storing({ a: { $type: 'Pair', kg: 1, left: { $type: 'Leaf', id: 1, kg: 2 } } });

    expect(() => local.run((tx) => boxes.withShape(shape).delete(tx, 'a'))).toThrow("It would lose 'kg'");
  });

  test('is updated in the fields that all members have, or in those of the member that the guard names', () => {
    const { local, boxes, stored } = storing({
      a: { $type: 'Lift', fee: new Decimal('1.5'), seal: { id: 1, by: 'Ada' } },
    });
    const jobs = boxes.withShape(
      unionOf({ Lift: { fee: 'number', seal: { id: 'number' } }, Pause: { fee: 'number', minutes: 'number' } }),
    );
    const alike = boxes.withShape({ $type: { Lift: { fee: 'number', seal: 'any' }, Pause: { fee: 'number' } } });
    const update = (update: object) => () => local.run((tx) => jobs.update(tx, 'a', update));

    local.run((tx) => alike.update(tx, 'a', { set: { fee: 2.5 } }));

    expect(update({ set: { minutes: 1 } })).toThrow("onlyIf: { $type: 'Lift' }");
    expect(update({ onlyIf: { $type: 'Lift' }, set: { minutes: 1 } })).toThrow("has no field 'minutes'");
    expect(update({ onlyIf: { $type: 'Lift' }, set: { $type: 'Pause' } })).toThrow('cannot change a $type');
    expect(update({ onlyIf: { $type: 'Lift' }, set: { seal: { id: 2 } } })).toThrow("It would lose 'by'");
    expect(stored().a).toEqual({ $type: 'Lift', fee: new Decimal('2.5'), seal: { id: 1, by: 'Ada' } });
  });

  test('has an update of one member aborted on another', async () => {
    const hawser = await cluster.connect();
    const jobs = (await hawser.create('unions/updated')).map('jobs').withShape(unionOf(FIELDS));
    await hawser.transact((tx) => [jobs.put(tx, 'a', LIFT), jobs.put(tx, 'b', { $type: 'Pause', minutes: 1 })]);
    const prolong = async (key: string) =>
      (await hawser.tryTransact((tx) => jobs.update(tx, key, { onlyIf: { $type: 'Pause' }, add: { minutes: 2 } })))
        .status;

    expect([await prolong('a'), await prolong('b')]).toEqual(['aborted', 'committed']);
    expect(jobs.values(hawser.snapshot())).toEqual([LIFT, { $type: 'Pause', minutes: 3 }]);
  });

  // journal/bugs/a-typescript-update-changes-a-union-member-that-it-does-not-know.md
  const ALIKE = { Lift: { crane: 'string', tries: 'integer' }, Pause: { crane: 'string', tries: 'integer' } } as const;
  const UNNAMED = [{ set: { crane: 'QC2' } }, { add: { tries: 1 } }, { onlyIf: { tries: 0 }, add: { tries: 1 } }];

  test.for(['open', 'remote'] as const)('has an update aborted on a member that it lacks: %s', async (how) => {
    const [newer, older] = [await cluster.connect(), await cluster.connect()];
    const name = `unions/lacked/${how}`;
    const all = (await newer.create(name)).map('jobs').withShape('any');
    const jobs = (how === 'open' ? await older.open(name) : await older.remote(name))
      .map('jobs')
      .withShape({ $type: ALIKE });
    const known = ['Lift', 'Pause'].map(($type) => ({ $type, crane: 'QC1', tries: 0 }));
    const lacked = [{ $type: 'Repair', crane: 7 }, { $type: 'Survey' }, { $type: 'Stow', crane: 'QC1', tries: 0 }];
    for (const before of [...known, ...lacked]) {
      for (const [update, readsFirst] of UNNAMED.flatMap((one) =>
        [false, true].map((reads) => [one, reads] as const),
      )) {
        await newer.transact((tx) => all.overwrite(tx, 'a', before));

        const { status } = await older.tryTransact((tx) => {
          if (readsFirst) jobs.has(tx, 'a');
          jobs.update(tx, 'a', update);
        });

        expect([status, await newer.transact((tx) => all.get(tx, 'a'))]).toEqual(
          lacked.includes(before) ? ['aborted', before] : ['committed', { ...before, ...(update.set ?? { tries: 1 }) }],
        );
      }
    }
  });

  test.for(UNNAMED)(
    'and on one that has come since the snapshot, but stays blind to other changes: %j',
    async (update) => {
      const before = { $type: 'Pause', crane: 'QC1', tries: 0 };
      const outcomeBeside = async (newer: object) => {
        let runs = 0;
        const { stored } = await race(`unions/raced/${unions++}`, before, newer, (tx, boxes) => {
          runs++;
          boxes.withShape({ $type: ALIKE }).update(tx, 'a', update);
        });
        return [stored, runs];
      };
      const [stow, lift, moved] = [{ $type: 'Stow' }, { $type: 'Lift' }, { crane: 'QC9' }].map((part) => ({
        ...before,
        ...part,
      }));
      const change = update.set ?? { tries: 1 };

      expect(await outcomeBeside(stow!)).toEqual([stow, 1]);
      expect(await outcomeBeside(lift!)).toEqual([{ ...lift, ...change }, 2]);
      expect(await outcomeBeside(moved!)).toEqual([{ ...moved, ...change }, 1]);
    },
  );

  test("whose shape lists all members' fields together is updated only in a member that the guard names", () => {
    const { local, boxes, stored } = storing({ a: { $type: 'Repair', crane: 7 } });
    const jobs = boxes.withShape({ $type: 'string', crane: 'string', tries: 'integer' });

    for (const update of UNNAMED)
      expect(() => local.run((tx) => jobs.update(tx, 'a', update))).toThrow("onlyIf: { $type: 'Lift' }");

    expect(stored().a).toEqual({ $type: 'Repair', crane: 7 });
  });

  // journal/bugs/a-flat-union-shape-with-any-still-drops-a-members-new-field.md
  test.for(['any', 'string', 'string?'] as const)('or with a field of the shape %s, removes no record', (why) => {
    const before = { ...LIFT, why: 'wind' };
    const { local, boxes, stored } = storing({ a: before });
    const jobs = boxes.withShape({ $type: 'string', crane: 'string', why } as AnyShape);

    expect(() => local.run((tx) => jobs.put(tx, 'a', LIFT))).toThrow('list the fields of each');
    expect(() => local.run((tx) => jobs.delete(tx, 'a'))).toThrow('list the fields of each');
    expect(stored().a).toEqual(before);
  });

  test.for([
    ['top', (part: unknown) => part],
    ['nested', (part: unknown) => ({ jobs: [part] })],
  ] as const)('keeps a field that a member has gained since the snapshot: %s', async ([name, placed]) => {
    const outcomeBeside = (newer: object, share: string) => {
      const shape = placed(unionOf(FIELDS)) as AnyShape;
      let runs = 0;
      return race(`unions/${name}/${share}`, placed(LIFT), placed(newer), (tx, boxes) => {
        runs++;
        boxes.withShape(shape).put(tx, 'a', placed(LIFT));
      }).then((outcome) => ({ ...outcome, runs }));
    };

    expect(await outcomeBeside(NEWER_LIFT, 'unknown')).toMatchObject({
      failure: expect.any(MappingError) as unknown,
      stored: placed(NEWER_LIFT),
    });
    expect(await outcomeBeside({ $type: 'Pause', minutes: 5 }, 'known')).toEqual({
      failure: undefined,
      stored: placed(LIFT),
      runs: 1,
    });
  });

  test("whose shape lists all members' fields together reads, appends and updates, and says what to write before it removes", () => {
    const { local, boxes, stored } = storing({ a: NEWER_LIFT, b: { id: 1, job: NEWER_LIFT } });
    const together = { $type: 'string', crane: 'string?', minutes: 'number?' } as const;
    const [jobs, orders] = [boxes.withShape(together), boxes.withShape({ id: 'number', job: together })];

    local.run((tx) => local.share.queue('jobs').withShape(together).append(tx, jobs.require(tx, 'a')));
    local.run((tx) => jobs.update(tx, 'a', { onlyIf: { $type: 'Lift' }, set: { crane: 'QC2' } }));
    local.run((tx) => orders.update(tx, 'b', { set: { id: 2 } }));

    expect(() => local.run((tx) => jobs.delete(tx, 'a'))).toThrow('list the fields of each');
    expect(() => local.run((tx) => orders.update(tx, 'b', { set: { job: LIFT } }))).toThrow('list the fields of each');
    expect(stored()).toEqual({ a: { ...NEWER_LIFT, crane: 'QC2' }, b: { id: 2, job: NEWER_LIFT } });
  });

  // journal/bugs/a-typescript-union-member-takes-anothers-types.md
  test("keeps each member's types to itself, whichever is first or is replaced, and wherever it lies", () => {
    const places = [(part: unknown) => part, (part: unknown) => ({ job: part }), (part: unknown) => [part]];
    const types = [
      ['number', [new Decimal('1.5'), 2.5, new Decimal('2.5')], [0.5, 2.5, 2.5]],
      [['string'], [['a'], ['b'], ['b']], [new Set(['a']), new Set(['b']), new Set(['b'])]],
      [
        { of: ['string'] },
        ...[Array.from, (all: string) => new Set(all)].map((to) => [...'abb'].map((all) => ({ of: to(all) }))),
      ],
    ] as [unknown, unknown[], unknown[]][];
    for (const [placed, [amount, fees, loads]] of places.flatMap((placed) =>
      types.map((type) => [placed, type] as const),
    )) {
      const members = Object.entries({ Fee: fees, Load: loads });
      for (const [first, [before]] of members) {
        for (const [$type, [, written, after]] of members.filter(([name]) => name !== first || name === 'Fee')) {
          for (const key of ['a', 'b']) {
            const { local, boxes, stored } = storing({ a: placed({ $type: first, amount: before }) });
            const jobs = boxes.withShape(placed(unionOf({ Fee: { amount }, Load: { amount } })) as AnyShape);

            local.run((tx) => jobs.put(tx, key, placed({ $type, amount: written })));

            expect(stored()[key]).toEqual(placed({ $type, amount: $type === first ? after : written }));
          }
        }
      }
    }
  });

  // journal/bugs/a-spread-moves-an-unknown-field-to-another-member.md
  test("gives no member another's unknown field, also if it has one of that name", () => {
    for (const [Done, key] of [{}, { minutes: 'number' }].flatMap((own) =>
      [...'ab'].map((key) => [own, key] as const),
    )) {
      const { local, boxes, stored } = storing({ a: NEWER_LIFT });
      const jobs = boxes.withShape(unionOf({ Lift: FIELDS.Lift, Done: { ...FIELDS.Lift, ...Done } }) as AnyShape);
      const finish = () =>
        local.run((tx) => jobs.put(tx, key, { ...(jobs.require(tx, 'a') as object), $type: 'Done' }));

      expect(finish).toThrow("'minutes'");
      expect(stored()).toEqual({ a: NEWER_LIFT });
    }
  });

  const CHARGES = { $type: { Fee: { amount: 'number' }, Load: { amount: 'number' } } } as const;
  const [FEE, LOAD] = [
    (amount: number) => ({ $type: 'Fee', amount: new Decimal(String(amount)) }),
    (amount: number) => ({ $type: 'Load', amount }),
  ];

  test.for(['open', 'remote'] as const)('and an update keeps those of the member that it meets: %s', async (how) => {
    const [newer, older] = [await cluster.connect(), await cluster.connect()];
    const name = `unions/types/${how}`;
    const all = (await newer.create(name)).map('jobs').withShape('any');
    await newer.transact((tx) => [all.put(tx, 'a', FEE(1.5)), all.put(tx, 'b', LOAD(1.5))]);
    const jobs = (how === 'open' ? await older.open(name) : await older.remote(name)).map('jobs').withShape(CHARGES);

    await older.transact((tx) => ['a', 'b'].forEach((key) => jobs.update(tx, key, { set: { amount: 2.5 } })));

    expect(await newer.transact((tx) => all.values(tx))).toEqual([FEE(2.5), LOAD(2.5)]);
  });

  test('also if that has come since the snapshot', async () => {
    for (const [before, after] of [
      [FEE, LOAD],
      [LOAD, FEE],
    ]) {
      const { stored } = await race(`unions/raced/${unions++}`, before!(1.5), after!(1.5), (tx, boxes) => {
        boxes.withShape(CHARGES).update(tx, 'a', { set: { amount: 2.5 } });
      });

      expect(stored).toEqual(after!(2.5));
    }
  });

  // journal/bugs/a-computed-update-gives-a-null-decimal-a-float.md
  test.for(['open', 'remote'] as const)(
    'or a record has a computed field take the type that a set one would: %s',
    async (how) => {
      const [newer, older] = [await cluster.connect(), await cluster.connect()];
      const name = `unions/computed/${how}`;
      const all = (await newer.create(name)).map('lines').withShape('any');
      const share = how === 'open' ? await older.open(name) : await older.remote(name);
      const price = new Decimal('0.10');
      const updates = [{ set: { total: field('price').times(3) } }, { max: { total: 0.3 } }, { add: { total: 0.3 } }];
      for (const total of ['number?', 'number'] as const) {
        const own = { price: 'number', total } as const;
        for (const [shape, type] of [
          [own, {}],
          [{ $type: { Line: own } }, { $type: 'Line' }],
        ] as const) {
          for (const update of updates.slice(0, total === 'number' ? 3 : 2)) {
            await newer.transact((tx) => {
              all.overwrite(tx, 'a', { ...type, price, total: price });
              all.overwrite(tx, 'b', { ...type, price });
            });

            await older.transact((tx) =>
              share
                .map('lines')
                .withShape(shape as AnyShape)
                .update(tx, 'b', update as object),
            );

            expect(await newer.transact((tx) => all.get(tx, 'b'))).toEqual({
              ...type,
              price,
              total: new Decimal('0.3'),
            });
          }
          await newer.transact((tx) => all.overwrite(tx, 'b', { ...type, price }));
          const lines = share.map('lines').withShape(shape as AnyShape);

          await older.transact((tx) => lines.put(tx, 'b', { ...(lines.require(tx, 'b') as object), total: 0.3 }));

          expect(await newer.transact((tx) => all.get(tx, 'b'))).toEqual({ ...type, price, total: new Decimal('0.3') });
        }
      }
    },
  );

  // journal/bugs/an-update-changes-a-records-type.md
  test("whose shape lists all members' fields together has no $type changed by an update", () => {
    const { local, boxes, stored } = storing({ a: LIFT });
    const jobs = boxes.withShape({ $type: 'string', crane: 'string?', minutes: 'number?' });
    const update = { onlyIf: { $type: 'Lift' }, set: { $type: 'Pause', minutes: 5 } };

    expect(() => local.run((tx) => jobs.update(tx, 'a', update))).toThrow('cannot change a $type');
    expect(stored().a).toEqual(LIFT);
  });

  // journal/bugs/a-spread-carries-stored-forms-to-another-member.md
  test('keeps the stored forms of a spread for its own member only', () => {
    const fee = { $type: 'Fee', amount: new Decimal('1.50'), note: new Opaque(Uint8Array.of(0)) };
    const { local, boxes, stored } = storing({ a: fee });
    const own = { amount: 'number', count: 'integer', note: 'string?' } as const;
    const events = boxes.withShape<AnyShape>({ $type: { Fee: own, Load: own } }) as SharedMap<string, object>;
    const read = events.require(local.snapshot, 'a');

    local.run((tx) => events.put(tx, 'b', { ...read }));
    local.run((tx) => events.put(tx, 'a', { ...read, $type: 'Load', amount: 0.3 }));

    expect(stored()).toEqual({ a: { $type: 'Load', amount: 0.3, count: 0 }, b: { ...fee, note: null } });
  });

  // journal/bugs/an-undefined-type-removes-a-records-type.md
  test.for([undefined, null])('has no $type removed by an update that sets it to %s', ($type) => {
    const { local, boxes, stored } = storing({ a: LIFT });
    const jobs = boxes.withShape(unionOf(FIELDS));

    for (const onlyIf of [{}, { $type: 'Lift' }])
      expect(() => local.run((tx) => jobs.update(tx, 'a', { onlyIf, set: { $type } } as object))).toThrow(
        'cannot change a $type',
      );
    expect(stored().a).toEqual(LIFT);
  });

  test('that has no shape is told one for each member', () => {
    const { local, boxes } = storing({ a: { $type: 'Pause', minutes: 5 } });

    expect(() => local.run((tx) => boxes.put(tx, 'b', LIFT))).toThrow(
      ".withShape({ $type: { Lift: { crane: 'string' }, Pause: { minutes: 'number' } } })",
    );
  });
});
