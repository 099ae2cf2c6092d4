import type { Key } from '../kernel/keys.js';
import { Extracts, type Fetcher } from '../remote/extracts.js';
import { Glimpses } from '../remote/glimpses.js';
import type { Snapshot } from '../view/snapshot.js';
import type { TransactionId } from '../wire/id.js';
import type { Denial } from '../wire/to-process.js';
import { Draft } from './draft.js';
import type { OtherForms } from './other-forms.js';

/** An id from the future is denied like a snapshot that a group has not reached, and no rerun cures that. */
const MAX_TIME_DENIALS = 8;

/** What one call carries from run to run about the shares that it uses without having them open. */
export class Remotes {
  /** Whether what the last run lacked has come. The next run then continues that one, on its snapshot. */
  hasFetched = false;
  /** The keys of its conflicts. A blind put is denied as one if the object has fields that the writer does not know. */
  #suspects: Set<Key> | undefined;

  /** The snapshot with which a run that lacked something starts again, once that has been fetched. */
  #suspendedOn: Snapshot | undefined;
  /** What has been fetched for the last run's snapshot. */
  #extracts: Extracts | undefined;
  #glimpses = new Glimpses(0);

  #last: Extracts | undefined;
  #timeDenials = 0;

  constructor(private readonly fetcher: Fetcher) {}

  newDraft(latest: Snapshot, id: TransactionId, run: number, otherForms: OtherForms): Draft {
    const continued = this.hasFetched ? this.#suspendedOn : undefined;
    [this.hasFetched, this.#suspendedOn] = [false, undefined];
    if (!continued) [this.#extracts, this.#glimpses] = [undefined, new Glimpses(latest.time)];
    const extracts = ({ time }: Snapshot) =>
      (this.#last = this.#extracts ??= new Extracts(this.fetcher, time, false).expectReadsOf(this.#last));
    return new Draft(continued ?? latest, id, run, otherForms, {
      extracts,
      suspects: this.#suspects,
      glimpses: this.#glimpses,
    });
  }

  /** Fetches what the run has lacked. */
  async fetchFor({ remoteWriters, snapshot }: Draft, deadlineMs: number): Promise<void> {
    const needs = remoteWriters.flatMap(({ need }) => need ?? []);
    this.#suspendedOn = snapshot;
    await this.#extracts!.fetch(needs, deadlineMs);
    this.hasFetched = true;
  }

  /** Fetches the objects that the run's blind writes have not seen. */
  async glimpseFor({ edits, snapshot }: Draft, untilMs: number): Promise<void> {
    this.#suspendedOn = snapshot;
    await this.#glimpses.fetch(this.fetcher, edits.unseen, untilMs);
    this.hasFetched = true;
  }

  /** Learns from a denial, and tells whether fetching afresh may cure it. */
  onDenied(draft: Draft, { share, key, reason }: Denial): boolean {
    if (!draft.remoteWriters.some(({ base }) => share === 0 || share === base.id)) return false;
    if (reason === 'conflict') (this.#suspects ??= new Set()).add(key);
    // No view waits for the group of a remote share, so only a fetch makes sure that it has reached the snapshot.
    const isBehind = reason === 'impossibleTime' && this.#timeDenials++ < MAX_TIME_DENIALS;
    return (isBehind || reason === 'moved' || reason === 'shareDeleted') && this.forgetSharesOf(draft);
  }

  /** Has the next run ask about the shares that are not open, and tells whether there are any. */
  forgetSharesOf({ remoteWriters }: Draft): boolean {
    for (const { base } of remoteWriters) this.fetcher.forget(base.identity);
    return remoteWriters.length > 0;
  }
}
