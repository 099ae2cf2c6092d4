// Does what Consume.java does, but stays with one feed until the end.
import { existsSync } from 'node:fs';
import { Hawser, NotRetainedError } from '../../../../client/typescript/dist/index.js';

const hawser = await Hawser.connect(process.argv[2].split(',').map((address) => `ws://${address}/hawser`));
const show = (value) => (value === undefined ? '-' : (value.by ?? value));
let feed = await hawser.feed('ts', 'yard/*');
for (let last = false; ; ) {
  try {
    if (!last && existsSync('end')) {
      const { position } = feed;
      feed = await hawser.feed('ts', 'yard/*');
      feed.seek(position);
      last = true;
    }
    const batch = await feed.next();
    for (const c of batch.commits) {
      const changes = c.changes.map((x) => [x.share, x.collection, x.collection === 'q' ? '' : x.key, show(x.before()), show(x.after())].join('|'));
      console.log([c.position, c.label || '-', ...changes, ...c.deletedShares].join(' '));
    }
    await feed.acknowledge(batch.position);
    if (last && batch.isCaughtUp) process.exit(0);
  } catch (error) {
    if (error instanceof NotRetainedError) {
      console.log(`${error.oldestPosition} GAP`);
      feed.seek(error.oldestPosition);
    } else {
      console.error(String(error));
      await new Promise((resolve) => setTimeout(resolve, 300));
    }
  }
}
