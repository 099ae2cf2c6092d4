package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The members of a {@link StoreSet} that answer time rounds. Their number is bounded, so that a round costs the same in a cluster of any size.
 *
 * @param next those that they are changing to, or the present ones
 * @param wanted how many there should be, if the set has so many members. From the usual count on it is rounded up to whole groups
 */
public record Keepers(List<Integer> present, List<Integer> next, int wanted) {
    /** Before this version of the cluster, every member is a keeper. */
    public static final int FIRST_VERSION = 11;

    /** See {@link KeeperChoice} for what so many survive. */
    public static final int USUAL_COUNT = 12;

    /** With fewer, the loss of any one would stop all commits. */
    static final int LEAST_COUNT = 3;

    Keepers wanting(int count) {
        return new Keepers(present, next, count);
    }

    boolean areChanging() {
        return !present.equals(next);
    }

    List<Integer> asked() {
        return areChanging() ? GroupEntry.union(present, next) : present;
    }

    boolean haveMajority(IntPredicate counts) {
        return isMajority(next, counts) && (present.isEmpty() || !areChanging() || isMajority(present, counts));
    }

    private static boolean isMajority(List<Integer> keepers, IntPredicate counts) {
        int count = 0;
        for (int keeper : keepers) {
            count += counts.test(keeper) ? 1 : 0;
        }
        return 2 * count > keepers.size();
    }

    void write(ByteWriter out) {
        out.writeInts(present).writeInts(next).writeVarint(wanted);
    }

    static Keepers read(ByteReader in) {
        return new Keepers(in.readList(ByteReader::readInt), in.readList(ByteReader::readInt), in.readInt());
    }
}
