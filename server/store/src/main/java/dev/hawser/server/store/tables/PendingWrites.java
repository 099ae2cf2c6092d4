package dev.hawser.server.store.tables;

import static dev.hawser.server.store.tables.HashedQueue.NONE;
import static dev.hawser.server.store.tables.HashedQueue.UNKNOWN;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.store.log.Growth;
import java.util.Arrays;

/**
 * The writes that a leader has decided on, and that the lagging shares may still lack. A key without a row here is thus the same in the
 * lagging share, in the applied state and in the decided one. Each row has either the array in which its write arrived, or a {@link Change}.
 */
public final class PendingWrites {
    /** Marks a row before which its key may have others that could not be found. */
    private static final int UNKNOWN_GROWTH = Integer.MAX_VALUE;

    // Each column but the first holds two numbers. The gap is the distance to the key's row before.
    private static final int TIME = 0;
    private static final int SHARE_AND_GROWTH = 1;
    private static final int KEY_START_AND_END = 2;
    private static final int START_AND_GAP = 3;

    public final HashedQueue rows = new HashedQueue();

    private final RecentWrites recent;

    /** Each row has been noted in the recent writes with a later time than this. */
    private long rowsAfter;

    /** Whoever adds a row must note it in the recent writes, before the next search. */
    public PendingWrites(RecentWrites recent) {
        this.recent = recent;
    }

    /** Drops the rows below one, and takes a time that all the others have been noted after. */
    public void dropBelow(long row, long othersAfter) {
        rows.dropBelow(row);
        rowsAfter = othersAfter;
    }

    /** Adds a write of a plain attempt, and returns its row. */
    public long add(int share, PlainAttempts attempts, int attempt, int write, long time) {
        byte[] array = attempts.array(attempt);
        int start = attempts.writeStart(write);
        int keyEnd = attempts.keyEnd(write);
        long earlier = find(share, attempts, attempt, write);
        long row = add(share, attempts.hash(write), array, start, earlier, time);
        rows.set(row, KEY_START_AND_END, pair(attempts.keyStart(write), keyEnd));
        setGrowth(row, share, attempts.writeEnd(write) - keyEnd, earlier, attempts.isPartial(attempt, write));
        return row;
    }

    public long add(int share, Change change, long time) {
        long earlier = find(share, change.key(), rows.end());
        long row = add(share, change.key().hashCode(), change, 0, earlier, time);
        setGrowth(row, share, Growth.bytesOf(change), earlier, isPartial(change));
        return row;
    }

    private long add(int share, int keyHash, Object write, int start, long earlier, long time) {
        long row = rows.add(RecentWrites.hashOf(share, keyHash), write);
        // Adds that commute can be made out of time order. The key then keeps the later time.
        rows.set(row, TIME, earlier < 0 ? time : Math.max(time, time(earlier)));
        rows.set(row, START_AND_GAP, pair(start, earlier < 0 ? 0 : (int) (row - earlier)));
        return row;
    }

    private void setGrowth(long row, int share, long bytes, long earlier, boolean isPartial) {
        long growth =
                earlier == UNKNOWN ? UNKNOWN_GROWTH : bytes + (isPartial && earlier != NONE ? growth(earlier) : 0);
        rows.set(row, SHARE_AND_GROWTH, pair(share, (int) Math.min(growth, UNKNOWN_GROWTH)));
    }

    /** Returns the key's last row below the given one, or else {@link HashedQueue#NONE} or {@link HashedQueue#UNKNOWN}. */
    public long find(int share, Key key, long below) {
        return find(share, key.hashCode(), key.bytes(), 0, key.length(), below);
    }

    /** Does the same among all rows, for the key of an item. */
    public long find(int share, PlainAttempts attempts, int attempt, int item) {
        return find(
                share,
                attempts.hash(item),
                attempts.array(attempt),
                attempts.keyStart(item),
                attempts.keyEnd(item),
                rows.end());
    }

    private long find(int share, int keyHash, byte[] key, int from, int to, long below) {
        int hash = RecentWrites.hashOf(share, keyHash);
        // Nearly every key ends here, and is spared the waits for other keys' rows.
        if (recent.timeOf(hash) <= rowsAfter) {
            return NONE;
        }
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

    /** Returns the row of the same key before one that has been found, or {@link HashedQueue#NONE}. */
    public long before(long row) {
        long earlier = row - (int) rows.get(row, START_AND_GAP);
        return earlier < row && rows.has(earlier) ? earlier : NONE;
    }

    public long time(long row) {
        return rows.get(row, TIME);
    }

    public int share(long row) {
        return first(rows.get(row, SHARE_AND_GROWTH));
    }

    /** Returns how much this write and the pending ones before it may have grown the object. */
    public int growth(long row) {
        return (int) rows.get(row, SHARE_AND_GROWTH);
    }

    public Change change(long row) {
        if (!(rows.attachment(row) instanceof byte[] array)) {
            return (Change) rows.attachment(row);
        }
        int start = first(rows.get(row, START_AND_GAP));
        Write write = Write.read(new ByteReader(array, start, array.length - start));
        return write instanceof Write.Replace replace
                ? new Change.Patch(replace.key(), replace.fields())
                : (Change) write;
    }

    /** Tells whether the key is present after its last row. Unlike the object itself, that takes no look into the share. */
    public boolean leavesObject(long row) {
        return !(change(row) instanceof Change.Delete);
    }

    /** Replaces a row's write by a put of the object that it has led to, which exceeds its share's largest by so much. */
    public void settle(long row, Change.Put put, long excessBytes) {
        rows.attach(row, put);
        setGrowth(row, share(row), Math.max(0, excessBytes), NONE, false);
    }

    /** Lets go of the write of a row that has been applied or superseded. A merge that reaches it starts from the applied object. */
    public void release(long row) {
        rows.attach(row, new Change.Patch(change(row).key(), Fields.NONE));
        rows.set(row, START_AND_GAP, 0);
    }

    public static boolean isPartial(Change change) {
        return change instanceof Change.Patch || change instanceof Change.Add;
    }

    private boolean hasKey(long row, byte[] key, int from, int to) {
        if (rows.attachment(row) instanceof byte[] array) {
            long place = rows.get(row, KEY_START_AND_END);
            return Arrays.equals(array, first(place), (int) place, key, from, to);
        }
        byte[] own = change(row).key().bytes();
        return Arrays.equals(own, 0, own.length, key, from, to);
    }

    private static long pair(int first, int second) {
        return ((long) first << Integer.SIZE) | Integer.toUnsignedLong(second);
    }

    private static int first(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }
}
