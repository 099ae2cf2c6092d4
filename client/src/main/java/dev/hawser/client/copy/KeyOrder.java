package dev.hawser.client.copy;

import dev.hawser.kernel.objects.Change;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Sorts changes by key, and keeps the order of those to one key. Keys have long prefixes in common, so it deals them
 * out by the first byte in which they differ instead of comparing them whole again and again.
 */
final class KeyOrder {
    private static final int FEW = 24;

    /** One for keys that have ended, and one for each value of a byte. */
    private static final int PILES = 257;

    private record Stretch(int from, int to) {}

    private final byte[][] keys;
    private final int[] order;
    private final int[] dealt;
    private final Deque<Stretch> unsorted = new ArrayDeque<>();

    private KeyOrder(List<Change> changes) {
        keys = new byte[changes.size()][];
        order = new int[keys.length];
        dealt = new int[keys.length];
        for (int i = 0; i < keys.length; i++) {
            keys[i] = changes.get(i).key().bytes();
            order[i] = i;
        }
    }

    static Change[] sorted(List<Change> changes) {
        var sort = new KeyOrder(changes);
        sort.unsorted.add(new Stretch(0, changes.size()));
        for (Stretch stretch = sort.unsorted.poll(); stretch != null; stretch = sort.unsorted.poll()) {
            sort.sort(stretch.from, stretch.to);
        }
        Change[] sorted = new Change[changes.size()];
        Arrays.setAll(sorted, i -> changes.get(sort.order[i]));
        return sorted;
    }

    private void sort(int from, int to) {
        if (to - from <= FEW) {
            insertEach(from, to);
            return;
        }
        int position = firstDifference(from, to);
        if (position != Integer.MAX_VALUE) {
            deal(from, to, position);
        }
    }

    private void insertEach(int from, int to) {
        for (int i = from + 1; i < to; i++) {
            int moving = order[i];
            int place = i;
            for (; place > from && Arrays.compareUnsigned(keys[order[place - 1]], keys[moving]) > 0; place--) {
                order[place] = order[place - 1];
            }
            order[place] = moving;
        }
    }

    private int firstDifference(int from, int to) {
        int first = Integer.MAX_VALUE;
        for (int i = from + 1; i < to; i++) {
            int mismatch = Arrays.mismatch(keys[order[from]], keys[order[i]]);
            first = mismatch < 0 ? first : Math.min(first, mismatch);
        }
        return first;
    }

    private void deal(int from, int to, int position) {
        int[] places = new int[PILES];
        for (int i = from; i < to; i++) {
            places[pileOf(order[i], position)]++;
        }
        for (int pile = 0, start = from; pile < PILES; pile++) {
            int count = places[pile];
            if (count > 1) {
                unsorted.add(new Stretch(start, start + count));
            }
            places[pile] = start;
            start += count;
        }
        for (int i = from; i < to; i++) {
            dealt[places[pileOf(order[i], position)]++] = order[i];
        }
        System.arraycopy(dealt, from, order, from, to - from);
    }

    private int pileOf(int change, int position) {
        byte[] key = keys[change];
        return position < key.length ? (key[position] & 0xFF) + 1 : 0;
    }
}
