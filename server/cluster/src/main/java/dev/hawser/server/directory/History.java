package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.peers.Eras;

/**
 * How a version of the directory came about. If group 0 goes on without some of its versions, on old disks, it makes others
 * with the same numbers. There are then two histories, in which one id may stand for different shares, so they must never mix.
 *
 * @param eras each leader of group 0 has begun one, with a version of its own
 * @param forces like {@code term}, it is changed only by the records of {@link PastForces}
 */
public record History(long version, Eras eras, int forces, int term) {
    static final History FOUNDED = new History(1, Eras.NONE, 0, 0);

    /** Every update of a copy carries them all. */
    private static final int MAX_ERAS = 1_024;

    private static final int VERSION_BITS = 40;

    /** What another history is to this one. */
    public enum Relation {
        /** This one holds all of it. */
        BEHIND,
        /** It holds all of this one, and more. */
        AHEAD,
        /** They have parted, and it is the other that has been given up or has lost something. */
        BEATEN,

        /** They have parted, and this one may be the one that has lost something. */
        RIVAL
    }

    public Bookmark bookmark() {
        return new Bookmark(Directory.GROUP, eras.at(version), version);
    }

    /** Returns the version as the groups' logs have it, in which it also rises across {@linkplain PastForces past forces}. */
    public long risingVersion() {
        return ((long) forces << VERSION_BITS) + version;
    }

    /** Tells whether the bookmark lies in this history. One that is too old to tell is taken to. */
    public boolean holds(Bookmark bookmark) {
        return eras.hold(bookmark, version) || hasForgotten(bookmark.index());
    }

    /** Tells whether the bookmark lies in this history, or further on in its present era. */
    public boolean agreesWith(Bookmark bookmark) {
        return holds(bookmark) || bookmark.era() == eras.at(version);
    }

    /** Tells whether the version lies before the oldest era that is remembered. */
    public boolean hasForgotten(long old) {
        return eras.all().size() == MAX_ERAS && old < eras.all().get(0).firstIndex();
    }

    public Relation relationOf(History other) {
        if (holds(other.bookmark())) {
            return Relation.BEHIND;
        } else if (other.holds(bookmark())) {
            return Relation.AHEAD;
        } else if (forces != other.forces) {
            return forces > other.forces ? Relation.BEATEN : Relation.RIVAL;
        }
        return hasOutlasted(other) ? Relation.BEATEN : Relation.RIVAL;
    }

    /** Tells whether the last era that both have went further here. The other has then lost versions that had been committed. */
    private boolean hasOutlasted(History other) {
        for (int i = eras.all().size() - 1; i >= 0; i--) {
            long era = eras.all().get(i).id();
            long othersEnd = other.eras.endOf(era, other.version);
            if (othersEnd > 0) {
                return eras.endOf(era, version) > othersEnd;
            }
        }
        return false;
    }

    History next() {
        return new History(version + 1, eras, forces, term);
    }

    History nextIn(long era) {
        return new History(version + 1, eras.begin(era, version + 1, MAX_ERAS), forces, term);
    }

    public void write(ByteWriter out) {
        eras.write(out.writeVarint(version));
        out.writeVarint(forces).writeVarint(term);
    }

    public static History read(ByteReader in) {
        return new History(in.readVarint(), Eras.read(in), in.readInt(), in.readInt());
    }
}
