package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import java.util.Collections;
import java.util.List;

/**
 * Says that some keys of a share cannot be read, because a commit that writes them has long been undecided.
 *
 * <p>A doubt is an ordinary object under a reserved key, so copies, frames and checkpoints carry it with no code of
 * their own. The entry that settles the commit deletes it, together with making the commit's changes, if any.
 *
 * @param otherShares the shares in other groups that the commit writes, and may reach before this one. Ask
 *     {@link #mayAlsoWrite}, as a wide commit has only their {@link #bounds}
 */
public record Doubt(TxId id, List<Span> spans, List<Integer> otherShares) {
    /** Where a share keeps its doubts. */
    public static final KeyRange KEYS = new KeyRange(Key.RESERVED.successor(), KeyRange.ALL.to());

    private static final String FIELD = "doubt";
    private static final String COMMITTED_FIELD = "committed";

    /** No share has this number. */
    private static final int BOUNDS_FOLLOW = 0;

    /** Returns a short form of the shares, which stands for all from the lowest to the highest. */
    public static List<Integer> bounds(List<Integer> shares) {
        return List.of(BOUNDS_FOLLOW, Collections.min(shares), Collections.max(shares));
    }

    public boolean isWide() {
        return otherShares.size() == 3 && otherShares.get(0) == BOUNDS_FOLLOW;
    }

    public boolean mayAlsoWrite(int share) {
        if (isWide()) {
            return otherShares.get(1) <= share && share <= otherShares.get(2);
        }
        return otherShares.contains(share);
    }

    /** Attempts of one id can be in doubt side by side, so each has its own key. */
    public static Key keyOf(TxId id, int attempt) {
        return KEYS.from().plus(id.sortable()).plusLong(attempt);
    }

    /**
     * Returns the change by which the entry that settles a commit tells its true time, which is below the entry's own.
     * The same entry then deletes the doubt, so no copy ever holds the field.
     */
    public static Change committedAt(Key doubt, long time) {
        return new Change.Patch(
                doubt,
                Fields.of(COMMITTED_FIELD, new ByteWriter().writeVarint(time).toArray()));
    }

    /** Returns the time of the commit that made the entry, whether or not it was in doubt. */
    public static long commitTimeOf(LogEntry entry) {
        if (Change.read(entry.changes().reader()) instanceof Change.Patch first && KEYS.contains(first.key())) {
            Slice time = Fields.find(first.fields(), COMMITTED_FIELD);
            if (time != null) {
                return time.reader().readVarint();
            }
        }
        return entry.time();
    }

    public byte[] toObject() {
        var out = new ByteWriter();
        id.write(out);
        return Fields.of(
                FIELD, out.writeList(spans, Span::write).writeInts(otherShares).toArray());
    }

    public static Doubt fromObject(byte[] object) {
        Slice value = Fields.find(object, FIELD);
        if (value == null) {
            throw new MalformedException("a doubt lacks its field");
        }
        ByteReader in = value.reader();
        return new Doubt(TxId.read(in), in.readList(Span::read), in.readList(ByteReader::readInt));
    }
}
