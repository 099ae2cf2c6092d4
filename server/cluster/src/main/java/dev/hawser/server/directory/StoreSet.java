package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The stores that answer time rounds. With one data group there are none, and no rounds, as that group's log is the order.
 *
 * <p>The set changes in two versions, as in Raft's joint consensus. In the first a round needs a majority of the old members and one of the
 * new, so it meets every round of the version before and of the version after. Every data group then logs that version. From there on it
 * turns back attempts whose rounds are older, and its votes make lanes catch up before they confirm anything. The highest time that the
 * groups had by then is carried into the second version, which has only the new members. So a change asks nothing of the old members, and
 * may drop any that are dead.
 *
 * @param version 0 in a directory of folder format 5, until its first leader has named the members. No round ends in that version
 * @param next the members that the set is changing to, or the present ones
 * @param oldest the lowest version whose rounds meet those of this one
 * @param carriedTime no commit that was confirmed in a version before the oldest lies above it
 */
public record StoreSet(int version, List<Integer> members, List<Integer> next, int oldest, long carriedTime) {
    /** The set of a directory that does not name one. */
    public static final StoreSet UNNAMED = new StoreSet(0, List.of(), List.of(), 0, 0);

    /** Returns a cluster's first set. */
    public static StoreSet first(List<Integer> members) {
        return new StoreSet(1, members, members, 1, 0);
    }

    public boolean isFirst() {
        return version == 1;
    }

    public boolean needsRounds() {
        return version == 0 || !next.isEmpty();
    }

    public boolean isChanging() {
        return !members.equals(next);
    }

    /** Returns the stores that a round asks. */
    public List<Integer> asked() {
        return isChanging()
                ? Stream.concat(members.stream(), next.stream()).distinct().toList()
                : members;
    }

    /** Tells whether the stores that pass the test are enough for a round. */
    public boolean hasMajority(IntPredicate counts) {
        return isMajority(next, counts) && (members.isEmpty() || !isChanging() || isMajority(members, counts));
    }

    private static boolean isMajority(List<Integer> stores, IntPredicate counts) {
        return 2 * stores.stream().filter(counts::test).count() > stores.size();
    }

    /** Returns the version that begins a change. To end the rounds takes no second one, as a lane that goes on with them does no harm. */
    StoreSet changingTo(List<Integer> stores) {
        return version == 0
                ? first(stores)
                : new StoreSet(version + 1, stores.isEmpty() ? stores : members, stores, oldest, carriedTime);
    }

    /** Returns the version that ends the change. If there were no old members, only the carried time tells of the commits before it. */
    StoreSet settledAt(long time) {
        return new StoreSet(
                version + 1, next, next, members.isEmpty() ? version + 1 : version, Math.max(carriedTime, time));
    }

    void write(ByteWriter out) {
        out.writeVarint(version)
                .writeInts(members)
                .writeInts(next)
                .writeVarint(oldest)
                .writeVarint(carriedTime);
    }

    static StoreSet read(ByteReader in) {
        return new StoreSet(
                in.readInt(),
                in.readList(ByteReader::readInt),
                in.readList(ByteReader::readInt),
                in.readInt(),
                in.readVarint());
    }
}
