package dev.hawser.kernel.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.objects.TxId;

/**
 * A point in the order of all records, which is a serial order of their commits. It names no group, replica or file, so it holds on any
 * server and after any move of a share.
 *
 * @param part tells apart the records of one commit. It has one in each group that it writes, and more if it is large
 */
public record HistoryPosition(long time, TxId id, long part) implements Comparable<HistoryPosition> {
    private static final TxId LAST_ID = new TxId(Long.MAX_VALUE, -1, Long.MAX_VALUE);
    private static final long LAST_PART = (1L << 52) - 1;

    /** It lies before every record. */
    public static final HistoryPosition START = after(0);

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

    public HistoryPosition endOfCommit() {
        return after(time, id);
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
