package dev.hawser.replication.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the latest terms of a log begin. A checkpoint keeps this of the entries that it replaces, so that a replica can
 * tell whether the checkpoint includes what it has committed.
 *
 * @param openings the first entry of each term, the oldest first
 */
public record Terms(List<Position> openings) {
    public static final Terms NONE = new Terms(List.of());

    private static final int MAX_OPENINGS = 4_096;

    /** Returns the terms once the log has grown by this entry. */
    public Terms after(Position entry) {
        int count = openings.size();
        if (count > 0 && openings.get(count - 1).term() == entry.term()) {
            return this;
        }
        List<Position> next = new ArrayList<>(openings.subList(Math.max(0, count + 1 - MAX_OPENINGS), count));
        next.add(entry);
        return new Terms(List.copyOf(next));
    }

    /** Tells whether the log, which reaches the entry's index, is known to hold another entry there. */
    public boolean excludes(Position entry) {
        for (int i = openings.size() - 1; i >= 0; i--) {
            if (openings.get(i).index() <= entry.index()) {
                return openings.get(i).term() != entry.term();
            }
        }
        return false;
    }

    /** Tells whether the log, which reaches the entry's index, is known to hold it. */
    public boolean includes(Position entry) {
        return !openings.isEmpty() && openings.get(0).index() <= entry.index() && !excludes(entry);
    }

    /** Returns the index through which two logs are known to have the same entries, as far as both reach. */
    public long agreesThrough(Terms other) {
        for (int i = openings.size() - 1; i >= 0; i--) {
            int theirs = other.openings.lastIndexOf(openings.get(i));
            if (theirs >= 0) {
                return Math.min(endOf(i), other.endOf(theirs));
            }
        }
        return 0;
    }

    private long endOf(int opening) {
        return opening + 1 < openings.size() ? openings.get(opening + 1).index() - 1 : Long.MAX_VALUE;
    }

    public void write(ByteWriter out) {
        out.writeVarint(openings.size());
        openings.forEach(opening -> opening.write(out));
    }

    public static Terms read(ByteReader in) {
        return new Terms(in.readList(Position::read));
    }
}
