import { expect, test } from 'vitest';
import { Acknowledgements } from '../src/transaction/acknowledgements.js';

test('an acknowledgement names the delivered ids on both sides of an unknown and of a long call', () => {
  const acknowledgements = new Acknowledgements(0n, 2n);
  acknowledgements.mint(10).onTold(true);
  acknowledgements.mint(20).onTold(false);
  acknowledgements.mint(30).onTold(true);
  const long = acknowledgements.mint(40);
  for (let call = 0; call < 100; call++) acknowledgements.mint(50).onTold(true);
  const next = acknowledgements.mint(500);
  expect(next.delivered()).toEqual([
    { from: 0, to: 20 },
    { from: 21, to: 40 },
    { from: 41, to: 500 },
  ]);

  long.onTold(true);
  expect(next.delivered()).toEqual([
    { from: 0, to: 20 },
    { from: 21, to: 500 },
  ]);
});

test('acknowledgements stay short however many outcomes are unknown, and name every delivered id once', () => {
  const acknowledgements = new Acknowledgements(0n, 2n);
  for (let birth = 2; birth < 2_000; birth += 2) {
    acknowledgements.mint(birth).onTold(true);
    const unknown = acknowledgements.mint(birth + 1);
    expect(unknown.delivered().length).toBeLessThanOrEqual(8);
    expect(unknown.delivered().at(-1)).toEqual({ from: birth === 2 ? 0 : birth, to: birth + 1 });
    unknown.onTold(false);
  }
});
