import type { Key } from '../kernel/keys.js';
import type { Denial } from '../wire/to-process.js';

const MAX_OBJECTS = 8;

/** What a run has guarded in one share. */
interface GuardedShare {
  readonly base: { readonly id: number };
  readonly hasFalseGuard: boolean;
  readonly conditions: ReadonlyMap<Key, (object: Uint8Array) => boolean>;
}

/**
 * The objects on which a leader has denied a call's guards, though those were true as the program reads them. The next run expects these
 * stored forms. Others could go on storing new ones for ever, so after a second denial on one key, or a few in all, the call reads its
 * guards' keys instead. It is then queued like any other that conflicts, and cannot starve.
 */
export class OtherForms {
  readsInstead = false;
  readonly #objects = new Map<string, Uint8Array>();

  at(share: number, key: Key): Uint8Array | undefined {
    return this.#objects.get(placeOf(share, key));
  }

  /** Judges a guard that a leader has denied for its bytes, and tells whether it may be true. The body must then run again. */
  learnFrom({ share, key, found }: Denial, writers: readonly GuardedShare[]): boolean {
    if (writers.some((writer) => writer.hasFalseGuard)) return false;
    const condition = writers.find(({ base }) => base.id === share)?.conditions.get(key);
    if (!found || !condition) {
      // A vote that is repeated from the ledger names no key.
      this.readsInstead = share === 0 ? writers.some(({ conditions }) => conditions.size > 0) : Boolean(condition);
      return this.readsInstead;
    }
    if (!found.object || !condition(found.object)) return false;
    this.readsInstead = this.#objects.has(placeOf(share, key)) || this.#objects.size >= MAX_OBJECTS;
    this.#objects.set(placeOf(share, key), found.object.slice());
    return true;
  }
}

const placeOf = (share: number, key: Key): string => `${share}/${key}`;
