import type { Connection } from '../connection/connection.js';
import { KeyRanges } from '../kernel/key-ranges.js';

/**
 * Tells each main session which keys it may leave out of frames. That only saves bytes: a session begins with whole shares, shortcuts and
 * excerpts stay whole, and `Views` drops what it does not want. So all that matters is never to name less than a copy has.
 */
export class Narrowings {
  readonly #byName = new Map<string, KeyRanges>();

  constructor(private readonly connection: Connection) {}

  onWelcome(): void {
    for (const [share, ranges] of this.#byName) this.#send(share, ranges);
  }

  set(share: string, ranges: KeyRanges): void {
    if (ranges.equals(this.#byName.get(share) ?? KeyRanges.ALL)) return;
    if (ranges.isAll) this.#byName.delete(share);
    else this.#byName.set(share, ranges);
    this.#send(share, ranges);
  }

  #send(share: string, ranges: KeyRanges): void {
    this.connection.send({ kind: 'narrow', share, ranges: ranges.isAll ? [] : ranges.list });
  }
}
