import { keyOfText } from '../kernel/keys.js';
import { Writer } from '../kernel/writer.js';
import { PLAIN_FIELD } from './objects.js';
import { holdsRecords, type Layout } from './shape.js';

/** The fields of a record, or the members of a union. */
type Node = ReadonlyMap<string, Layout | undefined>;

const NO_FIELDS: Node = new Map();
const ENCODED = new WeakMap<object, Uint8Array>();

/** Returns the names that a layout knows in an object, as the tree that docs/wire-format.md describes. Without a layout, it knows no record's. */
export function knownFieldsOf(layout: Layout | undefined): Uint8Array {
  const known = ENCODED.get(layout ?? NO_FIELDS);
  if (known) return known;
  const nodes: Node[] = [layout?.members ?? new Map([...(layout?.fields ?? []), [PLAIN_FIELD, layout]])];
  const [out, unions] = [new Writer(), new Set<Node | undefined>([layout?.members])];
  const numberOf = (inside: Layout | undefined): number => {
    if (inside?.kind === 'any') return 0;
    // No node describes a map's keys, but the leader looks at them only if the map has a node.
    if (inside?.element) return numberOf(inside.element) || (holdsRecords(inside.key) ? numberOf(undefined) : 0);
    unions.add(inside?.members);
    const node = inside?.members ?? inside?.fields ?? NO_FIELDS;
    return nodes.indexOf(node) + 1 || nodes.push(node);
  };
  for (const node of nodes) {
    const isUnion = unions.has(node);
    out
      .bool(isUnion)
      .list([...node], (_, [name, inside]) => out.key(isUnion ? keyOfText(name) : name).varint(numberOf(inside)));
  }
  const encoded = out.finish();
  ENCODED.set(layout ?? NO_FIELDS, encoded);
  return encoded;
}
