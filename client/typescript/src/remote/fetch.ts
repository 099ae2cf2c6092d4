import { RefusedError, ShareNotOpenError } from '../errors.js';
import { refused } from '../outcomes.js';
import { requireOutsideBody } from '../transaction/running-body.js';
import type { ReadContext } from '../view/read-context.js';
import { Extracts, type Fetched, type Fetcher } from './extracts.js';
import { RemoteWriter } from './remote-writer.js';

export const FETCH_IN_BODY =
  'A body cannot fetch, as its commit would not be checked against that. Read from the transaction instead.';

/** Runs a block until all that it reads holds at one time. */
export async function fetchWith<T>(
  fetcher: Fetcher,
  block: (context: ReadContext) => T,
  timeoutMs: number,
): Promise<T> {
  const endMs = performance.now() + timeoutMs;
  const leftMs = () => {
    if (performance.now() < endMs) return endMs - performance.now();
    const advice = 'It reads too much, or objects that change too often. Read less, or open the share.';
    throw new RefusedError(refused('unavailable', `The fetch did not end by the deadline. ${advice}`));
  };
  const extracts = new Extracts(fetcher, 0, true);
  for (;;) {
    const readers = new Map<Fetched, RemoteWriter>();
    const needs = () => [...readers.values()].flatMap(({ need }) => need ?? []);
    let isOver = false;
    const context: ReadContext = {
      time: extracts.time,
      reader(name, share) {
        requireOutsideBody(FETCH_IN_BODY);
        if (isOver) throw new TypeError('Use the context of a fetch only inside its block, which cannot be async.');
        if (!share) throw new ShareNotOpenError(name);
        const fetched = extracts.of(share);
        if (!readers.has(fetched)) readers.set(fetched, new RemoteWriter(share, fetched));
        return readers.get(fetched)!;
      },
    };
    try {
      const value = block(context);
      if (needs().length === 0) return value;
      // An async block turns the end of its run into a rejection that nobody awaits.
      Promise.resolve(value).catch(() => {});
    } catch (failure) {
      if (needs().length === 0) throw failure;
    } finally {
      isOver = true;
    }
    let allHold = await extracts.fetch(needs(), leftMs());
    while (!allHold) allHold = await extracts.renew(leftMs());
  }
}
