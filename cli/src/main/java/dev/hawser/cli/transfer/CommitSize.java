package dev.hawser.cli.transfer;

import dev.hawser.cli.common.UnheldLease;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;

/** Counts what some portions take in a commit at most. */
final class CommitSize implements Portion.Sink {
    /** About so much goes into a step of an import, or into one of the transactions that fill a closed share. Other commits wait behind it. */
    static final int STEP_BYTES = 256 << 10;

    /** What a commit takes for an object beside its key and value. */
    private static final int BYTES_PER_OBJECT = 8;

    private static final int BYTES_PER_NOTE = 200;
    private static final int BYTES_PER_SHARE = 2_048;
    private static final int ITEMS_PER_SHARE = 8;

    private long bytes;
    private long items;
    private int shares;

    static long bytesOf(Change change) {
        return change.key().length() + (change instanceof Change.Put put ? put.object().length : 0L) + BYTES_PER_OBJECT;
    }

    long bytes() {
        return bytes;
    }

    void add(CommitSize other) {
        bytes += other.bytes;
        items += other.items;
        shares += other.shares;
    }

    void addShare() {
        shares++;
        bytes += BYTES_PER_SHARE;
        items += ITEMS_PER_SHARE;
    }

    /** A note's key has that of what it is about, in hexadecimal. */
    void addNoteOn(Key key) {
        bytes += 3L * key.length() + BYTES_PER_NOTE;
        items += 2;
    }

    @Override
    public void read(KeyRange range) {
        bytes += range.from().length() + range.to().length() + BYTES_PER_OBJECT;
        items++;
    }

    @Override
    public void write(Change change) {
        bytes += bytesOf(change);
        items++;
    }

    @Override
    public void write(UnheldLease lease) {
        write(lease.entry());
        addNoteOn(lease.entry().key());
    }

    boolean fits(int commitLimit) {
        return bytes <= commitLimit && items <= Attempt.MAX_ITEMS && shares <= Merge.MOST_SHARES_AT_ONCE;
    }
}
