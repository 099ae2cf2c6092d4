import { type Key, type KeyRange, sameBytes } from './keys.js';

/** An immutable ordered map from keys to objects: an AVL tree whose versions share all that they have in common. */
export type Tree = Node | undefined;

export interface Entry {
  readonly key: Key;
  readonly object: Uint8Array;
}

interface Node extends Entry {
  readonly left: Tree;
  readonly right: Tree;
  readonly height: number;
  readonly size: number;
}

export function get(tree: Tree, key: Key): Uint8Array | undefined {
  while (tree && tree.key !== key) tree = key < tree.key ? tree.left : tree.right;
  return tree?.object;
}

export function put(tree: Tree, key: Key, object: Uint8Array): Tree {
  if (!tree || key === tree.key) return node(tree?.left, { key, object }, tree?.right);
  return key < tree.key
    ? balanced(put(tree.left, key, object), tree, tree.right)
    : balanced(tree.left, tree, put(tree.right, key, object));
}

export function remove(tree: Tree, key: Key): Tree {
  if (!tree) return undefined;
  if (key < tree.key) return balanced(remove(tree.left, key), tree, tree.right);
  if (key > tree.key) return balanced(tree.left, tree, remove(tree.right, key));
  if (!tree.right) return tree.left;
  let next = tree.right;
  while (next.left) next = next.left;
  return balanced(tree.left, next, remove(tree.right, next.key));
}

/** Returns the last entries of the range, from the highest key down. */
export function scanBackwards(tree: Tree, range: KeyRange, limit: number): Entry[] {
  const entries: Entry[] = [];
  const visit = (at: Tree): void => {
    if (!at) return;
    if (at.key < range.to) visit(at.right);
    if (entries.length >= limit || at.key < range.from) return;
    if (at.key < range.to) entries.push(at);
    visit(at.left);
  };
  visit(tree);
  return entries;
}

/** Returns the first entries of the range, in order. */
export function scan(tree: Tree, range: KeyRange, limit = Infinity): Entry[] {
  const entries: Entry[] = [];
  const visit = (at: Tree): void => {
    if (!at) return;
    if (range.from < at.key) visit(at.left);
    if (entries.length >= limit || at.key >= range.to) return;
    if (range.from <= at.key) entries.push(at);
    visit(at.right);
  };
  visit(tree);
  return entries;
}

export const count = (tree: Tree, range: KeyRange): number => countBelow(tree, range.to) - countBelow(tree, range.from);

/** Returns the entry of the range that has so many before it, if the range is that long. */
export function entryAt(tree: Tree, range: KeyRange, index: number): Entry | undefined {
  let before = countBelow(tree, range.from) + index;
  while (tree && before !== size(tree.left)) {
    if (before < size(tree.left)) tree = tree.left;
    else [before, tree] = [before - size(tree.left) - 1, tree.right];
  }
  return tree && tree.key < range.to ? tree : undefined;
}

function countBelow(tree: Tree, key: Key): number {
  if (!tree) return 0;
  return key <= tree.key ? countBelow(tree.left, key) : size(tree.left) + 1 + countBelow(tree.right, key);
}

/** Yields, in order, the keys of the range whose objects differ. It skips the subtrees that both trees share. */
export function* diff(before: Tree, after: Tree, range: KeyRange): Generator<Key> {
  const [a, b] = [new Walk(before, range), new Walk(after, range)];
  for (;;) {
    if (a.subtree === b.subtree) {
      a.subtree = b.subtree = undefined;
    } else {
      (height(a.subtree) >= height(b.subtree) ? a : b).descend();
      continue;
    }
    const [x, y] = [a.entry, b.entry];
    if (x && y && x.key === y.key) {
      if (!sameBytes(a.take().object, b.take().object)) yield x.key;
    } else if (x || y) {
      yield (x && (!y || x.key < y.key) ? a : b).take().key;
    } else {
      return;
    }
  }
}

/** What is left of a walk through a range: first `subtree`, then each ancestor and what is to its right. */
class Walk {
  readonly #ancestors: Node[] = [];

  constructor(
    public subtree: Tree,
    private readonly range: KeyRange,
  ) {}

  get entry(): Entry | undefined {
    return this.#ancestors.at(-1);
  }

  descend(): void {
    const top = this.subtree!;
    if (this.range.from <= top.key && top.key < this.range.to) this.#ancestors.push(top);
    this.subtree = top.key < this.range.from ? top.right : top.left;
  }

  take(): Entry {
    const taken = this.#ancestors.pop()!;
    this.subtree = taken.right;
    return taken;
  }
}

const size = (tree: Tree): number => tree?.size ?? 0;
const height = (tree: Tree): number => tree?.height ?? 0;

function node(left: Tree, { key, object }: Entry, right: Tree): Node {
  return {
    key,
    object,
    left,
    right,
    height: Math.max(height(left), height(right)) + 1,
    size: size(left) + size(right) + 1,
  };
}

function balanced(left: Tree, entry: Entry, right: Tree): Node {
  if (left && left.height > height(right) + 1) {
    const inner = left.right;
    return inner && inner.height > height(left.left)
      ? node(node(left.left, left, inner.left), inner, node(inner.right, entry, right))
      : node(left.left, left, node(inner, entry, right));
  }
  if (right && right.height > height(left) + 1) {
    const inner = right.left;
    return inner && inner.height > height(right.right)
      ? node(node(left, entry, inner.left), inner, node(inner.right, right, right.right))
      : node(node(left, entry, inner), right, right.right);
  }
  return node(left, entry, right);
}
