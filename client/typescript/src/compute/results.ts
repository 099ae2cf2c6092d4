import { Reader } from '../kernel/reader.js';
import { decodeObject } from '../values/objects.js';
import type { Layout } from '../values/shape.js';

/** What an update is `returning`. It is known once the transaction has committed, so return this from the body, and read it afterwards. */
export interface UpdateResult<T> {
  /** The fields as they were just after the update. Reading this throws before the commit. */
  readonly values: T;
}

const objectsIn = (returned: Uint8Array): Uint8Array[] =>
  new Reader(returned).all((input) => (input.varint(), input.bytes().slice()));

export const valuesIn = (returned: Uint8Array): Record<string, unknown>[] =>
  objectsIn(returned).map((object) => decodeObject(object));

/** The results of one run's updates. */
export class Results {
  count = 0;
  #objects: Uint8Array[] = [];

  add<T>(layout: Layout | undefined): UpdateResult<T> {
    const ordinal = this.count++;
    const find = () => this.#objects[ordinal];
    // It is not enumerable, so that an unknown outcome can be logged.
    return Object.defineProperty({} as UpdateResult<T>, 'values', {
      get() {
        const object = find();
        if (object) return decodeObject(object, layout && { ...layout, primitives: [] });
        throw new Error(
          'An update has a result only once its run of the body has committed. Return it from the body, and read it afterwards. After an unknown outcome, resolve gives the results.',
        );
      },
    });
  }

  onCommitted(returned: Uint8Array): void {
    if (this.count > 0) this.#objects = objectsIn(returned);
  }
}
