import type { ConnectionState, Hawser } from '@hawser/client';
import { createElement } from 'react';
import { renderToStaticMarkup } from 'react-dom/server';
import { expect, test } from 'vitest';
import { Connection, CutOffBanner } from '../src/Header';

const showing = (snapshot: object) =>
  ({ snapshot: () => snapshot, queries: { latest: () => snapshot } }) as unknown as Hawser;

function bannerWithoutTheRail(state: ConnectionState): string {
  const hawser = showing({ unavailableShares: ['port/rail'], ageMs: 3600 });
  return renderToStaticMarkup(createElement(CutOffBanner, { hawser, state }));
}

test.each<ConnectionState>(['connected', 'degraded', 'disconnected', 'closed'])(
  'a page that is %s names the areas whose containers it does not show',
  (state) => expect(bannerWithoutTheRail(state)).toContain('The containers of port/rail are not shown'),
);

test.each<ConnectionState>(['disconnected', 'closed'])('a page that is %s calls nothing live', (state) => {
  expect(bannerWithoutTheRail(state)).not.toContain('live');
  expect(bannerWithoutTheRail(state)).not.toContain('This is the port');
});

test.each([
  [200, 'Live'],
  [24_000, 'Catching up'],
])('a connected page whose snapshot is %i ms old says %s', (ageMs, word) => {
  const hawser = showing({ ageMs });

  expect(renderToStaticMarkup(createElement(Connection, { hawser, state: 'connected' }))).toContain(word);
});
