package dev.hawser.kernel.wire;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * How far somebody has followed a group's history. A group whose volumes are rolled back uses the indexes that it
 * has lost again, but in another era. So its leader can tell whether a copy holds anything that the group no longer has.
 *
 * @param era a random number that a leader logs when it takes office, or 0 for a bookmark that stands before everything
 * @param index a place in the group's log, or for group 0, a version of the directory
 */
public record Bookmark(int group, long era, long index) {
    /** One for each group that a cluster can have, and one for the directory. */
    public static final int MAX_COUNT = 257;

    /** Returns the bookmark of somebody who has seen nothing of the group. */
    public static Bookmark none(int group) {
        return new Bookmark(group, 0, 0);
    }

    public boolean isNone() {
        return era == 0;
    }

    /** Tells whether the other is known to lie on the way to this one. Only the group can tell that of a bookmark from another era. */
    public boolean covers(Bookmark other) {
        return other.isNone() || (era == other.era && index >= other.index);
    }

    public void write(ByteWriter out) {
        out.writeVarint(group).writeLong(era).writeVarint(index);
    }

    public static Bookmark read(ByteReader in) {
        return new Bookmark(in.readInt(), in.readLong(), in.readVarint());
    }

    public static List<Bookmark> readList(ByteReader in) {
        return readList(in, Bookmark::read, Bookmark::group);
    }

    static <T> List<T> readList(ByteReader in, Function<ByteReader, T> read, ToIntFunction<T> group) {
        List<T> bookmarks = in.readList(read);
        // Each attempt brings such a list to the leader, where a stream would cost as much as the rest of the reading.
        boolean fit = bookmarks.size() <= MAX_COUNT;
        for (T bookmark : bookmarks) {
            fit &= group.applyAsInt(bookmark) < MAX_COUNT;
        }
        ByteReader.require(fit, "there are bookmarks for more groups than a cluster can have");
        return bookmarks;
    }
}
