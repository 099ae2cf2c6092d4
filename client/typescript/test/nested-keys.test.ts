import { expect, test } from 'vitest';
import { Decimal, MappingError, Opaque } from '../src/index.js';
import { LocalShare } from './support/local-share.js';

const negativeZero = new Opaque(Uint8Array.of(4, 0x80, 0, 0, 0, 0, 0, 0, 0));

function storing(value: object) {
  const local = new LocalShare();
  local.run((tx) => local.share.map('reefers').withShape('any').put(tx, 'R1', value));
  return local;
}

test.each([(read: object) => read, structuredClone])('a negative zero stays a key of its own in a copy', (copy) => {
  const counts = new Map<unknown, number>().set(negativeZero, 1).set(0, 2);
  const local = storing({ counts, seen: new Set([negativeZero]) });
  const reefers = local.share.map<{ counts: Map<number, number>; seen: Set<number>; note?: string }>('reefers');

  local.run((tx) =>
    local.share
      .map('reefers')
      .withShape('any')
      .put(tx, 'R1', { ...copy(reefers.require(tx, 'R1')), note: 'checked' }),
  );

  const read = reefers.require(local.snapshot, 'R1');
  expect(Array.from(read.counts, ([degrees, count]) => [+degrees, count]).flat()).toEqual([0, 2, -0, 1]);
  expect(Array.from(read.seen, Number)).toEqual([-0]);
});

test('keys that a shape would show as one are not read', () => {
  const rates = new Set([new Decimal('5.0'), new Decimal('5.00')]);
  const local = storing({ rates });
  const reefers = local.share.map<{ rates: Set<number> }>('reefers').withShape({ rates: ['number'] });

  expect(() => reefers.get(local.snapshot, 'R1')).toThrow(MappingError);
  expect(() => reefers.get(local.snapshot, 'R1')).toThrow('read as one');
});
