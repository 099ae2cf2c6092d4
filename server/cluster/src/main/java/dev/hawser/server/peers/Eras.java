package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Bookmark;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The eras of one history, the oldest first. Each leader begins one, under a random id, with the first thing that it logs. Only that
 * leader adds to the history in that era, so two histories that have the same era at some index agree on everything up to there.
 *
 * <p>Raft's terms would not do, as a group that has lost the end of its log uses them again.
 */
public record Eras(List<Era> all) {
    public static final Eras NONE = new Eras(List.of());

    private static final int HEAP_BYTES_PER_ERA = 40;

    /** An era lasts from its first index until the next one begins. */
    public record Era(long id, long firstIndex) {}

    /** Adds an era, and forgets none. */
    public Eras begin(long id, long firstIndex) {
        return begin(id, firstIndex, Integer.MAX_VALUE);
    }

    /** Adds an era, and forgets the oldest if there are more than the limit. */
    public Eras begin(long id, long firstIndex, int limit) {
        List<Era> next = new ArrayList<>(all.subList(Math.max(0, all.size() + 1 - limit), all.size()));
        next.add(new Era(id, firstIndex));
        return new Eras(List.copyOf(next));
    }

    /** Returns the id of the era that has the index, or 0 if that lies before all that are remembered. */
    public long at(long index) {
        // Nearly every question is about the present era.
        int found = all.size() - 1;
        if (found >= 0 && all.get(found).firstIndex > index) {
            int place = Collections.binarySearch(all, new Era(0, index), Comparator.comparingLong(Era::firstIndex));
            found = place >= 0 ? place : -place - 2;
        }
        return found < 0 ? 0 : all.get(found).id;
    }

    public long heldBytes() {
        return (long) HEAP_BYTES_PER_ERA * all.size();
    }

    /** Tells whether the bookmark lies in this history, which has reached the given index. */
    public boolean hold(Bookmark bookmark, long lastIndex) {
        return bookmark.isNone() || (bookmark.index() <= lastIndex && at(bookmark.index()) == bookmark.era());
    }

    /** Returns the last index of an era in this history, which has reached the given index, or 0 if it has no such era. */
    public long endOf(long id, long lastIndex) {
        long end = lastIndex;
        for (int i = all.size() - 1; i >= 0; i--) {
            if (all.get(i).id == id) {
                return end;
            }
            end = all.get(i).firstIndex - 1;
        }
        return 0;
    }

    /** Returns the index through which two histories, each with its last index, are sure to agree, or 0. */
    public long agreeThrough(long lastIndex, Eras other, long othersLastIndex) {
        for (int i = all.size() - 1; i >= 0; i--) {
            long id = all.get(i).id;
            long othersEnd = id == 0 ? 0 : other.endOf(id, othersLastIndex);
            if (othersEnd > 0) {
                return Math.min(othersEnd, endOf(id, lastIndex));
            }
        }
        return 0;
    }

    public void write(ByteWriter out) {
        out.writeList(all, (Era era, ByteWriter list) -> list.writeLong(era.id).writeVarint(era.firstIndex));
    }

    public static Eras read(ByteReader in) {
        return new Eras(in.readList(era -> new Era(era.readLong(), era.readVarint())));
    }
}
