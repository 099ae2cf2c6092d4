package dev.hawser.kernel.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.objects.TxId;

/**
 * A point in the order of all records, which is a serial order of their commits. It names no group, replica or file, so it holds on any
 * server and after any move of a share.
 *
 * <p>A cluster whose volumes were rolled back uses its lost times again. So a position at the end of a time names the last commit before it,
 * in place of an id: the owner is that commit's time, and the origin a hash of its id. If the history no longer has that commit, the
 * origin is -1, and the owner a time since which there was none.
 *
 * @param part tells apart the records of one commit. It has one in each group that it writes, and more if it is large
 */
public record HistoryPosition(long time, TxId id, long part) implements Comparable<HistoryPosition> {
    private static final long UNKNOWN_COMMIT = -1;
    private static final TxId LAST_ID = new TxId(Long.MAX_VALUE, UNKNOWN_COMMIT, Long.MAX_VALUE);
    private static final long LAST_PART = (1L << 52) - 1;

    /** Ends the refusal of a position that the cluster's history does not have. A continuous backup knows the case by it. */
    public static final String ADVICE_IF_LOST = "Copy the shares afresh, or seek to an earlier position";

    /** It lies before every record. */
    public static final HistoryPosition START = after(0);

    /** It lies before the start of every history, and so is where a restore leaves the consumers of the old cluster. */
    public static final HistoryPosition BEFORE_RESTORE = after(0, new TxId(0, 0, 0));

    /** It lies after every record. */
    public static final HistoryPosition END = after(Long.MAX_VALUE);

    /** Returns the position that follows all commits up to the time. */
    public static HistoryPosition after(long time) {
        return after(time, LAST_ID);
    }

    /** Returns the position that follows all of one commit. */
    public static HistoryPosition after(long time, TxId id) {
        return new HistoryPosition(time, id, LAST_PART);
    }

    /** Returns the start of a consumer that no process has been given yet. It reads as the end of the time, and sorts just before that. */
    public static HistoryPosition tentativelyAfter(long time) {
        return new HistoryPosition(time, LAST_ID, LAST_PART - 1);
    }

    public boolean isTentative() {
        return equals(tentativelyAfter(time));
    }

    public HistoryPosition endOfCommit() {
        return after(time, id);
    }

    /** Tells whether it follows all commits of its time. */
    public boolean isEndOfTime() {
        return id.birth() == LAST_ID.birth();
    }

    /** Tells whether it follows all commits up to that time. */
    public boolean covers(long someTime) {
        return time > someTime || (time == someTime && isEndOfTime());
    }

    /** Returns the same point, naming no commit before it. */
    public HistoryPosition unnamed() {
        return isEndOfTime() ? after(time) : this;
    }

    /**
     * Returns the same point, naming the last commit before it.
     *
     * @param last the last record up to here, or else the end of a time since which there was none
     */
    public HistoryPosition naming(HistoryPosition last) {
        return isEndOfTime() ? after(time, last.asName()) : this;
    }

    /** Tells whether it may be from a history with that last record, which is given as for {@link #naming}. */
    public boolean agreesWith(HistoryPosition last) {
        TxId named = isEndOfTime() ? id : asName();
        if (named.origin() == UNKNOWN_COMMIT) {
            return last.isEndOfTime() || last.time <= named.owner();
        }
        return last.isEndOfTime() ? named.owner() <= last.time : named.equals(last.asName());
    }

    /** Applications store positions, so this hash must never change. */
    private TxId asName() {
        long hash = (31 * (31 * id.origin() + id.birth()) + id.owner()) & Long.MAX_VALUE;
        return new TxId(time, isEndOfTime() ? UNKNOWN_COMMIT : hash, LAST_ID.birth());
    }

    /** Returns the latest time of which no commit comes after this position. */
    public long wholeTime() {
        return isEndOfTime() ? time : time - 1;
    }

    public boolean isAfter(HistoryPosition other) {
        return compareTo(other) > 0;
    }

    public HistoryPosition min(HistoryPosition other) {
        return isAfter(other) ? other : this;
    }

    public HistoryPosition max(HistoryPosition other) {
        return isAfter(other) ? this : other;
    }

    @Override
    public int compareTo(HistoryPosition other) {
        if (time != other.time) {
            return Long.compare(time, other.time);
        }
        int byId = id.compareTo(other.id);
        return byId != 0 ? byId : Long.compare(part, other.part);
    }

    public void write(ByteWriter out) {
        id.write(out.writeVarint(time));
        out.writeVarint(part);
    }

    public static HistoryPosition read(ByteReader in) {
        return new HistoryPosition(in.readVarint(), TxId.read(in), in.readVarint());
    }
}
