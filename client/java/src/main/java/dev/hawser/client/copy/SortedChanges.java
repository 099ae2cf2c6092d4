package dev.hawser.client.copy;

import dev.hawser.kernel.bytes.Bytes;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.values.SeenOffsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The encoded changes in a part of an array, ordered by key. Those to one key keep their order.
 *
 * <p>Keys have long prefixes in common, and lie all over the array. So the sort loads seven bytes of each into a number, its <i>head</i>,
 * and deals the heads out by the first bits in which they differ. Keys are looked at again only where whole heads are equal.
 */
final class SortedChanges {
    private static final int FEW = 16;
    private static final int USUAL_CHANGE_BYTES = 48;
    private static final int MOST_BITS_DEALT = 11;

    /** A head's lowest byte says how many bytes it has. It is one more than this if the key goes on. */
    private static final int HEAD_BYTES = 7;

    /** Marks the place of a change that has the key of the one before. */
    private static final long REPEATS = 1L << 31;

    /** Changes whose keys are alike up to a depth, and whose heads begin there. */
    private record Stretch(int from, int to, int depth) {}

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
        if (count > 1) {
            new Sort().run();
        }
    }

    int count() {
        return count;
    }

    /** Returns a cursor on the change, which is good until the next call. */
    ChangeCursor get(int index) {
        return moveTo(cursor, index);
    }

    ChangeCursor moveTo(ChangeCursor change, int index) {
        return change.moveTo(array, keyStart(places[index]) - (char) places[index], end);
    }

    /** Loads some changes, all at once, and returns nothing of use. One by one, each would be a wait for memory. */
    int touch(int from, int to) {
        int any = 0;
        for (int index = from; index < Math.min(to, count); index++) {
            int start = keyStart(places[index]);
            any |= array[start - 1] | array[Math.min(start + USUAL_CHANGE_BYTES, end - 1)];
        }
        return any;
    }

    Key key(int index) {
        return Key.wrap(Arrays.copyOfRange(array, keyStart(places[index]), keyEnd(places[index])));
    }

    boolean isBelow(int index, Key key) {
        long place = places[index];
        return Bytes.compare(array, keyStart(place), keyEnd(place), key.bytes(), 0, key.length()) < 0;
    }

    SeenOffsets addOffsetsTo(SeenOffsets earlier) {
        SeenOffsets all = earlier;
        for (int i = 0; i < count; i++) {
            all = all.with(array, keyStart(places[i]), keyEnd(places[i]));
        }
        return all;
    }

    boolean repeatsKey(int index) {
        return index < count && (places[index] & REPEATS) != 0;
    }

    /** The room that a sort needs. Every step of it keeps the order of equal heads. */
    private final class Sort {
        private final long[] heads = new long[count];
        private final long[] dealtHeads = new long[count];
        private final long[] dealtPlaces = new long[count];
        private final Deque<Stretch> unsorted = new ArrayDeque<>();

        void run() {
            loadHeads(0, count, 0);
            for (Stretch next = unsorted.pollLast(); next != null; next = unsorted.pollLast()) {
                if (next.to - next.from <= FEW) {
                    insertEach(next.from, next.to, next.depth);
                } else {
                    deal(next.from, next.to, next.depth);
                }
            }
        }

        private void loadHeads(int from, int to, int depth) {
            for (int i = from; i < to; i++) {
                int start = keyStart(places[i]) + depth;
                int length = keyEnd(places[i]) - start;
                heads[i] = length == 0
                        ? 0
                        : (Bytes.wordAt(array, start, length) & ~0xFFL) | Math.min(length, HEAD_BYTES + 1);
            }
            unsorted.add(new Stretch(from, to, depth));
        }

        private void onEqualHeads(int from, int to, int depth) {
            if ((byte) heads[from] > HEAD_BYTES) {
                loadHeads(from, to, depth + HEAD_BYTES);
            } else {
                for (int i = from + 1; i < to; i++) {
                    places[i] |= REPEATS;
                }
            }
        }

        /** Sorts a stretch in which no change has far to go. */
        private void insertEach(int from, int to, int depth) {
            for (int i = from + 1; i < to; i++) {
                long head = heads[i];
                long place = places[i];
                int gap = i;
                for (; gap > from && Long.compareUnsigned(heads[gap - 1], head) > 0; gap--) {
                    heads[gap] = heads[gap - 1];
                    places[gap] = places[gap - 1];
                }
                heads[gap] = head;
                places[gap] = place;
            }
            for (int first = from, i = from + 1; i <= to; i++) {
                if (i == to || heads[i] != heads[first]) {
                    if (i - first > 1) {
                        onEqualHeads(first, i, depth);
                    }
                    first = i;
                }
            }
        }

        private void deal(int from, int to, int depth) {
            long differing = 0;
            for (int i = from; i < to; i++) {
                differing |= heads[i] ^ heads[from];
            }
            if (differing == 0) {
                onEqualHeads(from, to, depth);
                return;
            }
            int bits = Math.min(MOST_BITS_DEALT, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
            int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(differing) - bits);
            int mask = (1 << bits) - 1;
            int[] piles = new int[mask + 1];
            for (int i = from; i < to; i++) {
                piles[(int) (heads[i] >>> shift) & mask]++;
            }
            for (int pile = 0, start = from; pile <= mask; pile++) {
                int size = piles[pile];
                piles[pile] = start;
                start += size;
            }
            for (int i = from; i < to; i++) {
                int target = piles[(int) (heads[i] >>> shift) & mask]++;
                dealtHeads[target] = heads[i];
                dealtPlaces[target] = places[i];
            }
            System.arraycopy(dealtHeads, from, heads, from, to - from);
            System.arraycopy(dealtPlaces, from, places, from, to - from);
            // Small piles that are neighbours are finished in one go.
            int small = from;
            for (int pile = 0, start = from; pile <= mask; start = piles[pile++]) {
                if (piles[pile] - start > FEW) {
                    insertEach(small, start, depth);
                    unsorted.add(new Stretch(start, piles[pile], depth));
                    small = piles[pile];
                }
            }
            insertEach(small, to, depth);
        }
    }

    private static int keyStart(long place) {
        return (int) (place >>> Integer.SIZE);
    }

    private static int keyEnd(long place) {
        return keyStart(place) + (char) ((place & ~REPEATS) >>> Character.SIZE);
    }
}
