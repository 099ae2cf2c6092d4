package dev.hawser.server.store.safety;

import static dev.hawser.server.store.safety.HashedQueue.NONE;
import static dev.hawser.server.store.safety.HashedQueue.UNKNOWN;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Write;
import java.util.Arrays;

/**
 * The writes that a leader has decided on, and that the {@link LaggingShares} may still lack. A key without a row here is thus the same in the
 * lagging share, in the applied state and in the decided one.
 */
final class PendingWrites {
    /** Stands for the start of a write of which only the key is here. */
    static final int KEY_ONLY = -1;

    /** Marks a row before which its key may have others that could not be found. */
    private static final int UNKNOWN_GROWTH = Integer.MAX_VALUE;

    // Each of the middle two columns holds two numbers.
    private static final int TIME = 0;
    private static final int SHARE_AND_GROWTH = 1;
    private static final int KEY_START_AND_END = 2;
    private static final int START = 3;

    final HashedQueue rows = new HashedQueue();

    /** Adds a write that lies in an array which never changes, and returns its row. */
    long add(
            int share,
            int keyHash,
            byte[] array,
            int start,
            int keyStart,
            int keyEnd,
            long time,
            int grownBytes,
            boolean isPartial) {
        long earlier = find(share, keyHash, array, keyStart, keyEnd, rows.end());
        long latest = time;
        long growth = grownBytes;
        if (earlier == UNKNOWN) {
            growth = UNKNOWN_GROWTH;
        } else if (earlier != NONE) {
            // Adds that commute can be made out of time order. The key then keeps the later time.
            latest = Math.max(time, time(earlier));
            growth += isPartial ? growth(earlier) : 0;
        }
        long row = rows.add(RecentWrites.hashOf(share, keyHash), array);
        rows.set(row, TIME, latest);
        rows.set(row, SHARE_AND_GROWTH, pair(share, (int) Math.min(growth, UNKNOWN_GROWTH)));
        rows.set(row, KEY_START_AND_END, pair(keyStart, keyEnd));
        rows.set(row, START, start);
        return row;
    }

    long find(int share, Key key, long below) {
        return find(share, key.hashCode(), key.bytes(), 0, key.length(), below);
    }

    /** Returns the key's last row below the given one, or else {@link HashedQueue#NONE} or {@link HashedQueue#UNKNOWN}. */
    long find(int share, int keyHash, byte[] key, int from, int to, long below) {
        int hash = RecentWrites.hashOf(share, keyHash);
        int steps = 0;
        for (long row = rows.newest(hash); row != NONE; row = rows.before(row)) {
            if (++steps > HashedQueue.MAX_STEPS) {
                return UNKNOWN;
            }
            if (row < below && rows.hash(row) == hash && share(row) == share && hasKey(row, key, from, to)) {
                return growth(row) == UNKNOWN_GROWTH ? UNKNOWN : row;
            }
        }
        return NONE;
    }

    long time(long row) {
        return rows.get(row, TIME);
    }

    int share(long row) {
        return first(rows.get(row, SHARE_AND_GROWTH));
    }

    /** Returns how much this write and the pending ones before it may have grown the object. */
    int growth(long row) {
        return (int) rows.get(row, SHARE_AND_GROWTH);
    }

    boolean hasChange(long row) {
        return (int) rows.get(row, START) != KEY_ONLY;
    }

    Change change(long row) {
        byte[] array = (byte[]) rows.attachment(row);
        int start = (int) rows.get(row, START);
        Write write = Write.read(new ByteReader(array, start, array.length - start));
        return write instanceof Write.Replace replace
                ? new Change.Patch(replace.key(), replace.fields())
                : (Change) write;
    }

    private boolean hasKey(long row, byte[] key, int from, int to) {
        long place = rows.get(row, KEY_START_AND_END);
        return Arrays.equals((byte[]) rows.attachment(row), first(place), (int) place, key, from, to);
    }

    private static long pair(int first, int second) {
        return ((long) first << Integer.SIZE) | Integer.toUnsignedLong(second);
    }

    private static int first(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }
}
