package dev.hawser.client.collections;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Items in order, each found by its rank. It is a tree that is balanced by weight. No two items may compare as equal, and a comparison that
 * throws leaves it unchanged. For one thread at a time.
 */
final class Ranking<T> {
    private final Comparator<T> order;
    private @Nullable Node<T> root;

    private record Node<T>(
            @Nullable Node<T> left, T item, @Nullable Node<T> right, int size) {
        Node(@Nullable Node<T> left, T item, @Nullable Node<T> right) {
            this(left, item, right, weight(left) + weight(right) - 1);
        }
    }

    Ranking(Comparator<T> order) {
        this.order = order;
    }

    int size() {
        return weight(root) - 1;
    }

    void add(T item) {
        root = with(root, item);
    }

    void remove(T item) {
        root = without(root, item);
    }

    /** Returns the items whose rank is at least {@code from} and less than {@code to}. */
    List<T> slice(long from, long to) {
        List<T> items = new ArrayList<>();
        collect(root, from, to, items);
        return items;
    }

    private void collect(@Nullable Node<T> tree, long from, long to, List<T> items) {
        if (tree != null && from < tree.size && to > 0) {
            int rank = weight(tree.left) - 1;
            collect(tree.left, from, to, items);
            if (from <= rank && rank < to) {
                items.add(tree.item);
            }
            collect(tree.right, from - rank - 1, to - rank - 1, items);
        }
    }

    private Node<T> with(@Nullable Node<T> tree, T item) {
        if (tree == null) {
            return new Node<>(null, item, null);
        }
        return order.compare(item, tree.item) < 0
                ? balanced(with(tree.left, item), tree.item, tree.right)
                : balanced(tree.left, tree.item, with(tree.right, item));
    }

    private @Nullable Node<T> without(@Nullable Node<T> tree, T item) {
        if (tree == null) {
            throw new IllegalStateException("A table's comparator has changed its mind. It must be pure.");
        }
        int side = order.compare(item, tree.item);
        if (side != 0) {
            return side < 0
                    ? balanced(without(tree.left, item), tree.item, tree.right)
                    : balanced(tree.left, tree.item, without(tree.right, item));
        } else if (tree.right == null) {
            return tree.left;
        }
        Node<T> next = tree.right;
        while (next.left != null) {
            next = next.left;
        }
        return balanced(tree.left, next.item, without(tree.right, next.item));
    }

    /** The ratios 3 and 2 are the only whole numbers with which one rotation always suffices (Hirai and Yamamoto, 2011). */
    private static <T> Node<T> balanced(@Nullable Node<T> left, T item, @Nullable Node<T> right) {
        if (left != null && weight(left) > 3L * weight(right)) {
            if (weight(left.right) < 2L * weight(left.left)) {
                return new Node<>(left.left, left.item, new Node<>(left.right, item, right));
            }
            Node<T> inner = Objects.requireNonNull(left.right);
            return new Node<>(
                    new Node<>(left.left, left.item, inner.left), inner.item, new Node<>(inner.right, item, right));
        } else if (right != null && weight(right) > 3L * weight(left)) {
            if (weight(right.left) < 2L * weight(right.right)) {
                return new Node<>(new Node<>(left, item, right.left), right.item, right.right);
            }
            Node<T> inner = Objects.requireNonNull(right.left);
            return new Node<>(
                    new Node<>(left, item, inner.left), inner.item, new Node<>(inner.right, right.item, right.right));
        }
        return new Node<>(left, item, right);
    }

    private static int weight(@Nullable Node<?> tree) {
        return tree == null ? 1 : tree.size + 1;
    }
}
