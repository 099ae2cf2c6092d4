package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The stores of a cluster with several groups, and the {@link Keepers} among them, which answer time rounds. With one data group there
 * are none, and no rounds, as that group's log is the order. A member cannot be removed from the cluster, so its history stays in reach.
 *
 * <p>The set changes in two versions, as in Raft's joint consensus. In the first a round needs a majority of the old keepers and one of the
 * new, so it meets every round of the version before and of the version after. Every data group then logs that version, and from there on
 * counts no round of an older one. The highest time that the groups had by then is carried into the second version, which has only the new
 * keepers. So a change asks nothing of the old keepers, and may drop any that are dead.
 *
 * @param version 0 in a directory of folder format 5, until its first leader has named the members. No round ends in that version
 * @param next the members that the set is changing to, or the present ones
 * @param oldest the lowest version whose rounds meet those of this one
 * @param carriedTime no commit that was confirmed in a version before the oldest lies above it
 */
public record StoreSet(
        int version, List<Integer> members, List<Integer> next, int oldest, long carriedTime, Keepers keepers) {
    public static final int FIRST_VERSION = 1;

    /** The set of a directory that does not name one. */
    public static final StoreSet UNNAMED = new StoreSet(0, List.of(), List.of(), 0, 0);

    /** Makes a set whose members are all keepers. */
    public StoreSet(int version, List<Integer> members, List<Integer> next, int oldest, long carriedTime) {
        this(version, members, next, oldest, carriedTime, new Keepers(members, next, Keepers.USUAL_COUNT));
    }

    /** Returns a cluster's first set. */
    public static StoreSet first(List<Integer> members) {
        return new StoreSet(FIRST_VERSION, members, members, FIRST_VERSION, 0);
    }

    public boolean isFirst() {
        return version == FIRST_VERSION;
    }

    public boolean needsRounds() {
        return version == 0 || !next.isEmpty();
    }

    public boolean isChanging() {
        return !members.equals(next) || keepers.areChanging();
    }

    /** Tells whether the store is a member, or is becoming one. */
    boolean has(int store) {
        return members.contains(store) || next.contains(store);
    }

    /** Returns the stores that a round asks. */
    public List<Integer> asked() {
        return keepers.asked();
    }

    /** Tells whether the stores that pass the test are enough for a round. */
    public boolean hasMajority(IntPredicate counts) {
        return keepers.haveMajority(counts);
    }

    StoreSet with(Keepers others) {
        return new StoreSet(version, members, next, oldest, carriedTime, others);
    }

    /** Returns the version that begins a change. To end the rounds takes no second one, as a leader that goes on with them does no harm. */
    StoreSet changingTo(List<Integer> stores, List<Integer> nextKeepers) {
        return version == 0
                ? first(stores)
                : new StoreSet(
                        version + 1,
                        stores.isEmpty() ? stores : members,
                        stores,
                        oldest,
                        carriedTime,
                        new Keepers(stores.isEmpty() ? stores : keepers.present(), nextKeepers, keepers.wanted()));
    }

    /** Returns the version that ends the change. If there were no old members, only the carried time tells of the commits before it. */
    StoreSet settledAt(long time) {
        return new StoreSet(
                version + 1,
                next,
                next,
                members.isEmpty() ? version + 1 : version,
                Math.max(carriedTime, time),
                new Keepers(keepers.next(), keepers.next(), keepers.wanted()));
    }

    /** Leaves out the keepers, which come later in a {@link Directory}. */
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
