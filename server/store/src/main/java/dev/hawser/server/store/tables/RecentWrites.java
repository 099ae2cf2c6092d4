package dev.hawser.server.store.tables;

import java.util.Arrays;

/**
 * Shows with one look into memory that a key has not been written since some time. A bucket has its last three writes with their hashes, and
 * the latest time of all before them. So it can only err towards a closer look, and seldom does even for a snapshot that is a second old.
 */
public final class RecentWrites {
    private static final int BUCKET = 4;
    private static final int MAX_CELLS = BUCKET << 17;

    /** It has a bucket for each write of this long. */
    private static final long PERIOD_MICROS = 1_000_000;

    /** A cell has a time, counted from the base, above so many of a hash's high bits. */
    private static final int TAG_BITS = 24;

    private static final long TAG_MASK = (1L << TAG_BITS) - 1;
    private static final long MAX_OFFSET = Long.MAX_VALUE >>> TAG_BITS;

    private long[] cells = new long[16 * BUCKET];
    private long base;
    private long latest;
    private long unknownThrough;
    private long periodStart;
    private int writesInPeriod;

    public static int hashOf(int share, int keyHash) {
        return keyHash + share * 0x9E3779B9;
    }

    /** Notes that any key may have been written up to the time. */
    public void addAll(long time) {
        unknownThrough = Math.max(unknownThrough, time);
    }

    /** Returns a time after which it has been told of every write. */
    public long unknownThrough() {
        return unknownThrough;
    }

    /** Returns a time that no write of a key with the hash lies above. */
    public long timeOf(int hash) {
        long[] all = cells;
        int first = bucketOf(hash);
        long tag = tagOf(hash);
        long cell = Math.max(
                Math.max(ifTagged(all[first], tag), ifTagged(all[first + 1], tag)),
                Math.max(ifTagged(all[first + 2], tag), all[first + 3]));
        return Math.max(unknownThrough, base + (cell >>> TAG_BITS));
    }

    public void add(int hash, long time) {
        if (time - base > MAX_OFFSET) {
            startAt(time);
        }
        long[] all = cells;
        int first = bucketOf(hash);
        all[first + 3] = Math.max(all[first + 3], all[first + 2]);
        all[first + 2] = all[first + 1];
        all[first + 1] = all[first];
        all[first] = Math.max(0, time - base) << TAG_BITS | tagOf(hash);
        latest = Math.max(latest, time);
        writesInPeriod++;
    }

    /** Offsets last six days. It then forgets which keys have been written, but not that any may have been. */
    private void startAt(long time) {
        addAll(latest);
        Arrays.fill(cells, 0);
        base = Math.max(unknownThrough, time - MAX_OFFSET / 2);
    }

    /** Reads from the memory that a look-up will need. */
    public long load(int hash) {
        int first = bucketOf(hash);
        return cells[first] + cells[first + BUCKET - 1];
    }

    /** Makes room for the rate of writes up to this time. A quiet group thus takes next to no memory. */
    public void fitRate(long now) {
        if (now - periodStart >= PERIOD_MICROS) {
            periodStart = now;
            writesInPeriod = 0;
        } else if (cells.length < Math.min(MAX_CELLS, (long) BUCKET * writesInPeriod)) {
            long[] doubled = Arrays.copyOf(cells, 2 * cells.length);
            System.arraycopy(cells, 0, doubled, cells.length, cells.length);
            cells = doubled;
        }
    }

    private int bucketOf(int hash) {
        return (hash * BUCKET) & (cells.length - 1);
    }

    private static long tagOf(int hash) {
        return Integer.toUnsignedLong(hash) >>> (Integer.SIZE - TAG_BITS);
    }

    /** Returns the cell if it has the tag, or else 0, without a branch. */
    private static long ifTagged(long cell, long tag) {
        return cell & ((((cell & TAG_MASK) ^ tag) - 1) >> (Long.SIZE - 1));
    }
}
