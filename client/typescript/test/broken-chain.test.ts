import { expect, test } from 'vitest';
import { entryName, type Marks } from '../src/safety/write-marks.js';
import { type Place, WriteOrder } from '../src/safety/write-order.js';
import type { TransactionId } from '../src/wire/id.js';

const PUT: Marks = { modes: new Map([[entryName('notes', 'a'), 'overwrites']]), isBlind: true, suitsChain: true };

/** Returns six puts of one entry, of which the first four are under way as a chain. */
function chain() {
  const order = new WriteOrder();
  const places = Array.from({ length: 6 }, () => order.begin(() => {}));
  for (const place of places) order.onWholeRun(place, PUT, true);
  const send = (place: Place, attempt: number) =>
    order.beforeSending(place, `${place.number}` as TransactionId, attempt, order.linksOf(place));
  for (const place of places.slice(0, 4)) send(place, 1);
  return { order, places, send };
}

// journal/bugs/a-broken-chain-never-catches-up.md
test('no call follows a link that is behind a denied one, until that has been sent again', () => {
  const { order, places, send } = chain();

  for (const place of places.slice(0, 4)) {
    order.afterAttempt(place, true);
    expect(order.blockerOf(places[4]!)?.place).toBe(places[3]);
    send(place, 2);
  }

  expect(order.blockerOf(places[4]!)).toBeUndefined();
});

test('the links behind one that has committed can still be followed', () => {
  const { order, places } = chain();

  order.afterAttempt(places[0]!, false);

  expect(order.blockerOf(places[4]!)).toBeUndefined();
});
