import { countIn, NO_BYTES, readFields, writeFields } from '../kernel/fields.js';
import { bytesOfKey, type Key, keyOfBytes, type KeyRange, successor, withPrefix } from '../kernel/keys.js';
import { type Entry, get, put, remove, scan, scanBackwards, type Tree } from '../kernel/tree.js';
import type { Where, Write } from '../kernel/writes.js';
import { ListPart } from '../values/collection-keys.js';

/** A stored position is a whole number of so many bytes. A previewed one may go on with a fraction, so no neighbour has to move. */
const WHOLE_BYTES = 8;
const PREVIEWED_FIELD = 'previewed';

export const positionsOf = (list: Key): KeyRange => withPrefix(list + ListPart.positions);

/** The field's first byte is padding, since an id may be empty and a field may not. */
const elementIn = (position: Uint8Array): Key => keyOfBytes((readFields(position).get('e') ?? NO_BYTES).subarray(1));

/** Returns the objects with a list in the order that some writes lead to. Its positions are not the leader's, and serve only to be read. */
export function withOrderAfter(tree: Tree, list: Key, writes: readonly Write[]): Tree {
  const order = new PreviewedOrder(tree, list);
  for (const write of writes) order.apply(write);
  return order.tree;
}

/** Returns a list's elements after some writes. Of the tree it needs only the positions, which are all that a fetch brings. */
export function elementsAfter(tree: Tree, list: Key, positions: Entry[], writes: readonly Write[]): Key[] {
  const elements = positions.map(({ object }) => elementIn(object));
  if (writes.length === 0) return elements;
  const order = new PreviewedOrder(tree, list);
  const named = new Set(writes.flatMap((write) => (write.kind === 'place' ? [write.anchor] : [])));
  for (const write of writes) if ('element' in write) named.add(write.element);
  for (const [i, element] of elements.entries()) if (named.has(element)) order.notePosition(element, positions[i]!.key);
  for (const write of writes) order.apply(write);
  return scan(order.tree, positionsOf(list)).map(({ object }) => elementIn(object));
}

/** Does to an order what the leader will do, and touches only the elements that the writes name. */
class PreviewedOrder {
  readonly #positions: KeyRange;

  constructor(
    public tree: Tree,
    private readonly list: Key,
  ) {
    this.#positions = positionsOf(list);
  }

  apply(write: Write): void {
    if (write.kind === 'unplace') this.#remove(write.element);
    if (write.kind !== 'place') return;
    const isAnchored = write.where === 'before' || write.where === 'after';
    const anchor = isAnchored ? this.#positionOf(write.anchor) : undefined;
    if (anchor && write.anchor === write.element) return;
    if (write.moveOnly && (!this.#positionOf(write.element) || (isAnchored && !anchor))) return;
    this.#remove(write.element);
    const position = this.#freePosition(isAnchored && !anchor ? 'last' : write.where, anchor);
    this.tree = put(this.tree, position, writeFields(new Map([['e', bytesOfKey(`\0${write.element}`)]])));
    this.notePosition(write.element, position);
  }

  notePosition(element: Key, position: Key): void {
    const digits = bytesOfKey(position.slice(this.#positions.from.length));
    this.tree = put(this.tree, this.#keyOf(element), writeFields(new Map([[PREVIEWED_FIELD, digits]])));
  }

  #keyOf(element: Key): Key {
    return this.list + ListPart.elements + element;
  }

  #positionOf(element: Key): Key | undefined {
    const object = get(this.tree, this.#keyOf(element));
    if (!object) return undefined;
    const previewed = readFields(object).get(PREVIEWED_FIELD);
    return this.#positions.from + (previewed ? keyOfBytes(previewed) : digitsOf(countIn(object), WHOLE_BYTES));
  }

  #remove(element: Key): void {
    const position = this.#positionOf(element);
    if (position) this.tree = remove(remove(this.tree, position), this.#keyOf(element));
  }

  /** It lies close to the old neighbour, so that more elements can go to the same place before a fraction is needed. */
  #freePosition(where: Where, anchor: Key | undefined): Key {
    const { from, to } = this.#positions;
    const follows = where === 'last' || where === 'before';
    const low = follows ? scanBackwards(this.tree, { from, to: anchor ?? to }, 1)[0]?.key : anchor;
    const high = follows ? anchor : scan(this.tree, { from: anchor ? successor(anchor) : from, to }, 1)[0]?.key;
    const [below, above] = [low?.slice(from.length) ?? '', high?.slice(from.length) ?? '\xff'];
    const length = Math.max(WHOLE_BYTES, below.length, above.length) + 1;
    const [least, most] = [numberOf(below, length), numberOf(above, length)];
    const [half, whole] = [(most - least) / 2n, 1n << BigInt(8 * (length - WHOLE_BYTES))];
    const step = half < whole || !(low || high) ? half : whole;
    const digits = digitsOf(follows ? least + step : most - step, length);
    return from + (digits.endsWith('\0') ? digits.slice(0, -1) : digits);
  }
}

function numberOf(digits: Key, length: number): bigint {
  const bytes = Array.from(bytesOfKey(digits.padEnd(length, '\0')), (byte) => byte.toString(16).padStart(2, '0'));
  return BigInt(`0x${bytes.join('')}`);
}

function digitsOf(number: bigint, length: number): Key {
  const hex = number.toString(16).padStart(2 * length, '0');
  return keyOfBytes(Uint8Array.from({ length }, (_, i) => parseInt(hex.slice(2 * i, 2 * i + 2), 16)));
}
