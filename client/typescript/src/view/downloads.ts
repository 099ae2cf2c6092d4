import { Moment } from '../connection/moment.js';
import type { KeyRanges } from '../kernel/key-ranges.js';
import { MalformedError } from '../kernel/reader.js';
import type { Tree } from '../kernel/tree.js';
import { Writer } from '../kernel/writer.js';
import { type ResumePoint, writeResumePoint } from '../wire/resume-point.js';

/** What nobody has gone on with for so long is not worth its memory. */
const KEPT_MS = 600_000;

/**
 * What has arrived of shares in frames that have not ended, so that a new session can go on from there. No snapshot ever shows it: it
 * only saves the gateway from sending some of a later frame.
 */
export class Downloads {
  readonly #byShare = new Map<
    number,
    { point: ResumePoint; ranges: KeyRanges; tree: Tree; keptAt: Moment; reports: number }
  >();
  #offered = new Map(this.#byShare);

  keep(point: ResumePoint, ranges: KeyRanges, tree: Tree): void {
    const reports = (this.#byShare.get(point.share)?.reports ?? 0) + 1;
    this.#byShare.set(point.share, { point, ranges, tree, keptAt: new Moment(), reports });
  }

  /** Returns as many points as fit in so many bytes. Those that were reported most often come first, as they are of the largest downloads. */
  points(roomBytes: number): ResumePoint[] {
    this.#offered = new Map(this.#byShare);
    const measured = new Writer();
    return [...this.#byShare.values()]
      .sort((one, other) => other.reports - one.reports)
      .map(({ point }) => point)
      .filter((point) => writeResumePoint(measured, point).size <= roomBytes);
  }

  /** A session that has begun beside another goes on from the points of its hello, and would not remove what has come since. */
  returnToOffer(): void {
    this.#byShare.clear();
    for (const [share, kept] of this.#offered) this.#byShare.set(share, kept);
  }

  /** If it has been given up since the hello, or is of other ranges, the session ends, and the next one starts the download afresh. */
  treeOf(share: number, ranges: KeyRanges): Tree {
    if (!this.#byShare.get(share)?.ranges.equals(ranges)) this.forget(share);
    const kept = this.#byShare.get(share);
    if (!kept) throw new MalformedError('it resumes a download that has been given up');
    return kept.tree;
  }

  forget(share: number): void {
    this.#byShare.delete(share);
    this.#offered.delete(share);
  }

  forgetOld(): void {
    for (const [share, { keptAt }] of this.#byShare) if (keptAt.elapsedMs() > KEPT_MS) this.forget(share);
  }
}
