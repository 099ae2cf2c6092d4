import type { Connection } from '../connection/connection.js';
import { KeyRanges } from '../kernel/key-ranges.js';

const FIRST_VERSION = 8;

/**
 * Tells each main session which keys it may leave out of frames. That only saves bytes: a session begins with whole shares, shortcuts and
 * excerpts stay whole, and `Views` drops what it does not want. So all that matters is never to name less than a copy has.
 */
export class Narrowings {
  readonly #byName = new Map<string, KeyRanges>();
  #isUnderstood = false;

  constructor(private readonly connection: Connection) {}

  onWelcome(version = 0): void {
    this.#isUnderstood = version >= FIRST_VERSION;
    for (const [share, ranges] of this.#byName) this.#send(share, ranges);
  }

  set(share: string, ranges: KeyRanges): void {
    if (ranges.equals(this.#byName.get(share) ?? KeyRanges.ALL)) return;
    if (ranges.isAll) this.#byName.delete(share);
    else this.#byName.set(share, ranges);
    this.#send(share, ranges);
  }

  #send(share: string, ranges: KeyRanges): void {
    if (this.#isUnderstood) this.connection.send({ kind: 'narrow', share, ranges: ranges.isAll ? [] : ranges.list });
  }
}
