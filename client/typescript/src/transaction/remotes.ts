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

  /** What a run that lacked something starts again with, once that has been fetched. */
  #suspended: { snapshot: Snapshot; extracts: Extracts } | undefined;

  #last: Extracts | undefined;
  readonly #glimpses = new Glimpses();
  #timeDenials = 0;

  constructor(private readonly fetcher: Fetcher) {}

  newDraft(latest: Snapshot, id: TransactionId, run: number, otherForms: OtherForms): Draft {
    if (!this.hasFetched) this.#suspended = undefined;
    this.hasFetched = false;
    const extracts = (snapshot: Snapshot) => {
      this.#suspended ??= {
        snapshot,
        extracts: new Extracts(this.fetcher, snapshot.time, false).expectReadsOf(this.#last),
      };
      return (this.#last = this.#suspended.extracts);
    };
    return new Draft(this.#suspended?.snapshot ?? latest, id, run, otherForms, {
      extracts,
      suspects: this.#suspects,
      glimpses: this.#glimpses,
    });
  }

  /** Fetches what the run has lacked. */
  async fetchFor({ remoteWriters }: Draft, deadlineMs: number): Promise<void> {
    const needs = remoteWriters.flatMap(({ need }) => need ?? []);
    await this.#suspended!.extracts.fetch(needs, deadlineMs);
    this.hasFetched = true;
  }

  /** Fetches the objects that the run's blind writes have not seen. */
  async glimpseFor({ edits }: Draft, untilMs: number): Promise<void> {
    await this.#glimpses.fetch(this.fetcher, edits.unseen, untilMs);
    this.hasFetched = true;
  }

  /** Learns from a denial, and tells whether fetching afresh may cure it. */
  onDenied(draft: Draft, { share, key, reason }: Denial): boolean {
    if (!draft.remoteWriters.some(({ base }) => share === 0 || share === base.id)) return false;
    if (reason === 'conflict') {
      (this.#suspects ??= new Set()).add(key);
      this.#glimpses.forgetSamples();
    }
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
