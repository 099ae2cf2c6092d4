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
