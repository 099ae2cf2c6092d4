import type { Hawser, Transaction, TransactionId } from '@hawser/client';
import type { Box, Place } from '../port/model';
import type { Port } from '../port/port';

export interface Order {
  readonly box: Box;
  readonly from: Place;
  readonly to: Place;
}

export interface Progress {
  readonly status: 'pending' | 'confirmed' | 'rolledBack' | 'refused' | 'unknown';
  readonly detail: string;
}

/** Moves a container between two slots, in one share or in two, and reports each step. */
export async function move({ hawser, planner }: Port, order: Order, report: (progress: Progress) => void) {
  report({ status: 'pending', detail: 'Waiting for the cluster' });
  const startMs = performance.now();
  // An unknown outcome carries no value, so the last run's is kept here.
  let obstacle: string | undefined;
  const outcome = await hawser.tryTransact((tx) => (obstacle = tryMove(tx, order, planner)), { label: 'planner' });
  const committed = (detail: string): Progress =>
    obstacle ? { status: 'rolledBack', detail: obstacle } : { status: 'confirmed', detail };

  switch (outcome.status) {
    case 'committed':
      return report(committed(`Durable and visible in ${Math.round(performance.now() - startMs)} ms`));
    case 'aborted':
      return report({ status: 'rolledBack', detail: 'The slots stayed busy for too long' });
    case 'refused':
      return report({
        status: 'refused',
        detail: hawser.state === 'disconnected' ? 'This console is cut off' : outcome.message,
      });
    case 'unknown': {
      report({ status: 'pending', detail: 'The answer was lost. Finding out what happened' });
      const status = await settle(hawser, outcome.id);
      if (status === 'committed') return report(committed('It had committed before the link broke'));
      if (status === 'nothingWritten')
        return report({ status: 'rolledBack', detail: 'The link broke before it could commit' });
      return report({ status: 'unknown', detail: 'The cluster no longer remembers. See the map' });
    }
  }
}

/** Returns what stands in the way instead of throwing it, so that the cluster confirms that it is really so. */
function tryMove(tx: Transaction, { box, from, to }: Order, planner: string): string | undefined {
  if (from.area.slots.get(tx, from.slot)?.number !== box.number) return 'Somebody else moved this container first';
  const occupant = to.area.slots.get(tx, to.slot);
  if (occupant) return `The slot is taken: ${occupant.movedBy} put ${occupant.number} there`;

  from.area.slots.moveTo(tx, from.slot, to.area.slots, to.slot);
  to.area.slots.update(tx, to.slot, { set: { movedBy: planner } });
  return undefined;
}

async function settle(hawser: Hawser, id: TransactionId) {
  while (hawser.state !== 'closed') {
    const resolution = await hawser.resolve(id).catch(() => ({ status: 'expired' }));
    if (resolution.status !== 'unknown') return resolution.status;
  }
  return 'unknown';
}
