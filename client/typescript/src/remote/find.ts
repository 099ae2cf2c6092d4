import { type Requests, requireSendable } from '../connection/requests.js';
import { MAX_OBJECT_BYTES } from '../kernel/fields.js';
import { KEY_CODECS, type Tuple } from '../values/collection-keys.js';
import { textOfKey } from '../kernel/keys.js';
import { decodeAt } from '../values/objects.js';
import type { Layout } from '../values/shape.js';
import { Ref } from '../values/types.js';
import { encodeValue } from '../values/values.js';

/** An entry of a map that an index has found. */
export interface Match<V> {
  readonly share: string;
  readonly map: string;
  readonly key: string | number | bigint | Tuple;
  /** The value as it was at the moment of the lookup. */
  readonly value: V;
  /** By this a transaction can read whatever is under the key by then. */
  readonly ref: Ref<V>;
}

export async function find<V>(
  requests: Requests,
  index: string,
  sought: unknown,
  timeoutMs: number,
  layout: Layout | undefined,
): Promise<Match<V>[]> {
  requireSendable([index]);
  if (sought === undefined || sought === null)
    throw new TypeError('An index leaves out the entries that have no value, so it cannot find them.');
  const value = encodeValue(sought);
  if (value.length > MAX_OBJECT_BYTES) throw new RangeError(`No object can have a value of ${value.length} bytes.`);
  const { hits } = await requests.ask({ kind: 'find', index, value }, timeoutMs);
  return hits.map(({ share, generation, key, object }) => {
    const kindAt = [...key].findIndex((unit) => unit < ' ');
    const codecs = Object.values(KEY_CODECS).filter((codec) => codec !== KEY_CODECS.integer);
    const decoded = codecs.find(({ kinds }) => kinds.map === key.charCodeAt(kindAt))!.decode(key.slice(kindAt + 1));
    return {
      share,
      map: textOfKey(key.slice(0, kindAt)),
      key: typeof decoded === 'bigint' && Number.isSafeInteger(Number(decoded)) ? Number(decoded) : decoded,
      value: decodeAt<V>(share, key, object, layout),
      ref: new Ref<V>(share, key, generation),
    };
  });
}
