package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.values.SeenOffsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * The encoded changes in a part of an array, ordered by key. Those to one key keep their order.
 *
 * <p>Keys have long prefixes in common, so the sort deals them out by the first byte in which they differ, instead of
 * comparing them whole again and again.
 */
final class SortedChanges {
    private static final int FEW = 12;
    private static final int USUAL_CHANGE_BYTES = 48;

    /** One for keys that have ended, and one for each value of a byte. */
    private static final int PILES = 257;

    private record Stretch(int from, int to) {}

    private final byte[] array;
    private final int end;
    private final ChangeCursor cursor = new ChangeCursor();

    /** For each change, where its key starts, the key's length, and how far before the key the change starts. */
    private long[] places;

    private int count;

    SortedChanges(Slice changes) {
        array = changes.array();
        end = changes.offset() + changes.length();
        places = new long[changes.length() / USUAL_CHANGE_BYTES + 1];
        for (int next = changes.offset(); next < end; next = cursor.end()) {
            cursor.moveTo(array, next, end);
            if (count == places.length) {
                places = Arrays.copyOf(places, 2 * count);
            }
            places[count++] = (long) cursor.keyStart() << Integer.SIZE
                    | (long) (cursor.keyEnd() - cursor.keyStart()) << Character.SIZE
                    | (cursor.keyStart() - cursor.start());
        }
        sort();
    }

    int count() {
        return count;
    }

    /** Returns a cursor on the change, which is good until the next call. */
    ChangeCursor get(int index) {
        return cursor.moveTo(array, keyStart(places[index]) - (char) places[index], end);
    }

    Key key(int index) {
        return Key.wrap(Arrays.copyOfRange(array, keyStart(places[index]), keyEnd(places[index])));
    }

    boolean isBelow(int index, Key key) {
        long place = places[index];
        return Arrays.compareUnsigned(array, keyStart(place), keyEnd(place), key.bytes(), 0, key.length()) < 0;
    }

    SeenOffsets addOffsetsTo(SeenOffsets earlier) {
        SeenOffsets all = earlier;
        for (int i = 0; i < count; i++) {
            all = all.with(array, keyStart(places[i]), keyEnd(places[i]));
        }
        return all;
    }

    boolean repeatsKey(int index) {
        return index < count && mismatch(places[index - 1], places[index]) < 0;
    }

    private void sort() {
        long[] dealt = new long[count];
        Deque<Stretch> unsorted = new ArrayDeque<>(List.of(new Stretch(0, count)));
        for (Stretch stretch = unsorted.poll(); stretch != null; stretch = unsorted.poll()) {
            if (stretch.to - stretch.from <= FEW) {
                insertEach(stretch.from, stretch.to);
            } else {
                deal(stretch.from, stretch.to, dealt, unsorted);
            }
        }
    }

    private void insertEach(int from, int to) {
        for (int i = from + 1; i < to; i++) {
            long moving = places[i];
            int gap = i;
            for (; gap > from && compare(places[gap - 1], moving) > 0; gap--) {
                places[gap] = places[gap - 1];
            }
            places[gap] = moving;
        }
    }

    private void deal(int from, int to, long[] dealt, Deque<Stretch> unsorted) {
        int position = firstDifference(from, to);
        if (position == Integer.MAX_VALUE) {
            return;
        }
        int[] piles = new int[PILES];
        for (int i = from; i < to; i++) {
            piles[pileOf(places[i], position)]++;
        }
        for (int pile = 0, start = from; pile < PILES; pile++) {
            int size = piles[pile];
            if (size > 1) {
                unsorted.add(new Stretch(start, start + size));
            }
            piles[pile] = start;
            start += size;
        }
        for (int i = from; i < to; i++) {
            dealt[piles[pileOf(places[i], position)]++] = places[i];
        }
        System.arraycopy(dealt, from, places, from, to - from);
    }

    private int firstDifference(int from, int to) {
        int first = Integer.MAX_VALUE;
        for (int i = from + 1; i < to; i++) {
            int mismatch = mismatch(places[from], places[i]);
            first = mismatch < 0 ? first : Math.min(first, mismatch);
        }
        return first;
    }

    private int pileOf(long place, int position) {
        return keyStart(place) + position < keyEnd(place) ? (array[keyStart(place) + position] & 0xFF) + 1 : 0;
    }

    private int mismatch(long one, long other) {
        return Arrays.mismatch(array, keyStart(one), keyEnd(one), array, keyStart(other), keyEnd(other));
    }

    private int compare(long one, long other) {
        return Arrays.compareUnsigned(array, keyStart(one), keyEnd(one), array, keyStart(other), keyEnd(other));
    }

    private static int keyStart(long place) {
        return (int) (place >>> Integer.SIZE);
    }

    private static int keyEnd(long place) {
        return keyStart(place) + (char) (place >>> Character.SIZE);
    }
}
