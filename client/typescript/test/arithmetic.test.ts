import { expect, test } from 'vitest';
import { apply, fromQuantity, holds, toQuantity } from '../src/compute/arithmetic.js';

// journal/bugs/a-max-with-a-fraction-changes-a-large-integer.md
test('a large integer is compared with a double exactly, and chosen unchanged', () => {
  const large = toQuantity(2n ** 60n + 1n);
  expect([holds('atMost', large, 2 ** 60), holds('less', 2 ** 60, large)]).toEqual([false, true]);
  for (const other of [1.5, 2 ** 60]) expect(fromQuantity(apply('max', large, other) ?? 0)).toBe(2n ** 60n + 1n);
});
