type Tree<T> = Node<T> | undefined;

interface Node<T> {
  item: T;
  left: Tree<T>;
  right: Tree<T>;
  size: number;
}

/** Items in order, each found by its rank. It is a tree that is balanced by weight, and changed in place. No two items may compare as equal. */
export class Ranking<T> {
  #root: Tree<T>;

  constructor(private readonly compare: (a: T, b: T) => number) {}

  get size(): number {
    return size(this.#root);
  }

  add(item: T): void {
    this.#root = this.#with(this.#root, item);
  }

  remove(item: T): void {
    this.#root = this.#without(this.#root!, item);
  }

  /** Counts the items that pass a test, which must all come before those that fail it. */
  countWhile(test: (item: T) => boolean): number {
    let count = 0;
    for (let tree = this.#root; tree;) {
      const passes = test(tree.item);
      if (passes) count += size(tree.left) + 1;
      tree = passes ? tree.right : tree.left;
    }
    return count;
  }

  /** Returns the items whose rank is at least `from` and less than `to`. */
  slice(from: number, to: number): T[] {
    const items: T[] = [];
    const visit = (tree: Tree<T>, first: number): void => {
      if (!tree) return;
      const rank = first + size(tree.left);
      if (from < rank) visit(tree.left, first);
      if (from <= rank && rank < to) items.push(tree.item);
      if (rank + 1 < to) visit(tree.right, rank + 1);
    };
    visit(this.#root, 0);
    return items;
  }

  #with(tree: Tree<T>, item: T): Node<T> {
    if (!tree) return { item, left: undefined, right: undefined, size: 1 };
    if (this.compare(item, tree.item) < 0) tree.left = this.#with(tree.left, item);
    else tree.right = this.#with(tree.right, item);
    return balanced(tree);
  }

  #without(tree: Node<T>, item: T): Tree<T> {
    if (item !== tree.item) {
      if (this.compare(item, tree.item) < 0) tree.left = this.#without(tree.left!, item);
      else tree.right = this.#without(tree.right!, item);
    } else if (tree.left && tree.right) {
      let next = tree.right;
      while (next.left) next = next.left;
      tree.item = next.item;
      tree.right = this.#without(tree.right, next.item);
    } else {
      return tree.left ?? tree.right;
    }
    return balanced(tree);
  }
}

const size = (tree: Tree<unknown>): number => tree?.size ?? 0;
const weight = (tree: Tree<unknown>): number => size(tree) + 1;

/** The ratios 3 and 2 are the only whole numbers with which one rotation always suffices (Hirai and Yamamoto, 2011). */
function balanced<T>(tree: Node<T>): Node<T> {
  const heavy = weight(tree.left) > weight(tree.right) ? 'left' : 'right';
  const light = heavy === 'left' ? 'right' : 'left';
  if (weight(tree[heavy]) <= 3 * weight(tree[light])) return counted(tree);
  const child = tree[heavy]!;
  if (weight(child[light]) >= 2 * weight(child[heavy])) tree[heavy] = raised(child, light, heavy);
  return raised(tree, heavy, light);
}

function raised<T>(tree: Node<T>, side: 'left' | 'right', other: 'left' | 'right'): Node<T> {
  const child = tree[side]!;
  tree[side] = child[other];
  child[other] = counted(tree);
  return counted(child);
}

function counted<T>(tree: Node<T>): Node<T> {
  tree.size = size(tree.left) + size(tree.right) + 1;
  return tree;
}
