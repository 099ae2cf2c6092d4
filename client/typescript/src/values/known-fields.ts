import type { Key } from '../kernel/keys.js';
import { Writer } from '../kernel/writer.js';
import { PLAIN_FIELD } from './objects.js';
import { holdsRecords, type Layout } from './shape.js';

type Node = ReadonlyMap<Key, Layout | undefined>;

const NO_FIELDS: Node = new Map();
const ENCODED = new WeakMap<object, Uint8Array>();

/** Returns the names that a layout knows in an object, as the tree that docs/wire-format.md describes. Without a layout, it knows no record's. */
export function knownFieldsOf(layout: Layout | undefined): Uint8Array {
  const known = ENCODED.get(layout ?? NO_FIELDS);
  if (known) return known;
  const [out, nodes] = [new Writer(), [new Map([...(layout?.fields ?? []), [PLAIN_FIELD, layout]])] as Node[]];
  const numberOf = (inside: Layout | undefined): number => {
    if (inside?.kind === 'any') return 0;
    // No node describes a map's keys, but the leader looks at them only if the map has a node.
    if (inside?.element) return numberOf(inside.element) || (holdsRecords(inside.key) ? numberOf(undefined) : 0);
    const node = inside?.fields ?? NO_FIELDS;
    return nodes.indexOf(node) + 1 || nodes.push(node);
  };
  for (const node of nodes)
    out.bool(false).list([...node], (_, [name, inside]) => out.key(name).varint(numberOf(inside)));
  const encoded = out.finish();
  ENCODED.set(layout ?? NO_FIELDS, encoded);
  return encoded;
}
