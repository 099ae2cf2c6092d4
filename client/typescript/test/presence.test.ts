import { createElement } from 'react';
import { expect, onTestFinished, test, vi } from 'vitest';
import { usePresence } from '../src/react.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

/** The component draws nothing, so stubs serve for the page. */
async function mount(component: () => null): Promise<void> {
  vi.stubGlobal('window', { HTMLIFrameElement: class {} });
  vi.stubGlobal('navigator', { userAgent: '' });
  const container = { nodeType: 1, tagName: 'DIV', addEventListener() {}, ownerDocument: { addEventListener() {} } };
  const root = (await import('react-dom/client')).createRoot(container as never);
  root.render(createElement(component));
  onTestFinished(() => root.unmount());
}

// journal/bugs/an-unseen-presence-never-returns.md
test('a presence that has come and gone between two renders is taken back', async () => {
  const hawser = await cluster.connect();
  const planners = (await hawser.create('presence')).map<string>('planners');
  const transact = hawser.transact.bind(hawser);
  vi.spyOn(hawser, 'transact').mockImplementationOnce((body) =>
    transact((tx) => {
      const isAcquired = body(tx);
      planners.delete(tx, 'desk-1');
      return isAcquired;
    }),
  );
  let isHeld = false;

  await mount(() => ((isHeld = usePresence(hawser, planners, 'desk-1', 'here')), null));

  await expect.poll(() => isHeld, { timeout: 20_000 }).toBe(true);
});

// journal/bugs/a-forgotten-tab-loses-its-presence.md
test("a page shows its presence after it has met a newer page's fields, at any depth", async () => {
  const hawser = await cluster.connect();
  const anyones = (await hawser.create('versions')).map('planners');
  const planners = anyones.withShape({ name: 'string', cursor: { bay: 'integer' } });
  const newer = { name: 'Ada', colour: 'red', cursor: { bay: 1, tier: 2 } };
  await hawser.transact((tx) => anyones.withShape('any').put(tx, 'desk-1', newer));
  expect(planners.get(hawser.snapshot(), 'desk-1')).toMatchObject(newer);

  await mount(() => (usePresence(hawser, planners, 'desk-2', { name: 'Bo', cursor: { bay: 3 } }), null));

  await expect
    .poll(() => anyones.get(hawser.snapshot(), 'desk-2'), { timeout: 20_000 })
    .toEqual({ name: 'Bo', cursor: { bay: 3 } });
});
