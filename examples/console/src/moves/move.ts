import type { Hawser, Resolution, Transaction, TransactionId } from '@hawser/client';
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
  const outcome = await hawser.tryTransact((tx) => tryMove(tx, order, planner), { label: 'planner', optimistic: true });
  const committed = (detail: string) => {
    const obstacle = 'value' in outcome && outcome.value;
    report(obstacle ? { status: 'rolledBack', detail: obstacle } : { status: 'confirmed', detail });
  };

  switch (outcome.status) {
    case 'committed': {
      const tookMs = Math.round(performance.now() - startMs);
      return committed(outcome.visible ? `Durable and visible in ${tookMs} ms` : 'Durable. This page is behind');
    }
    case 'aborted':
      return report({ status: 'rolledBack', detail: 'The slots stayed busy for too long' });
    case 'refused':
      return report({
        status: 'refused',
        detail: hawser.state === 'disconnected' ? 'This console is cut off' : outcome.message,
      });
    case 'unknown': {
      report({ status: 'pending', detail: 'No answer yet. Finding out what happened' });
      const resolution = await settle(hawser, outcome.id);
      if (resolution.status === 'committed') return committed('It has committed, though no answer came in time');
      if (resolution.status === 'nothingWritten')
        return report({ status: 'rolledBack', detail: 'It did not commit, and never will' });
      return report({ status: 'unknown', detail: 'Only the map can tell what happened' });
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

/** Asks until the cluster says what became of a transaction, or cannot ever say. */
export async function settle(hawser: Hawser, id: TransactionId): Promise<Resolution> {
  while (hawser.state !== 'closed') {
    const resolution = await hawser.resolve(id).catch(() => ({ status: 'expired' }) as const);
    if (resolution.status !== 'unknown') return resolution;
  }
  return { status: 'unknown' };
}
