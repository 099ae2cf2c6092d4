import { MappingError } from '../errors.js';
import type { Key } from '../kernel/keys.js';
import { describeKey } from '../values/collection-keys.js';
import type { Layout } from '../values/shape.js';
import type { ShareReader } from '../view/share-copy.js';

/** One key of a collection, as a run uses it. */
export interface Site {
  readonly reader: ShareReader;
  readonly collection: string;
  readonly layout: Layout | undefined;
  readonly key: Key;
}

export const refusalAt = ({ reader, key }: Site, why: string): MappingError =>
  new MappingError(reader.base.name, describeKey(key), why, 'write');
