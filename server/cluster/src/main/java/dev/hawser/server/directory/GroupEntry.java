package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.log.Position;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group as the directory has it. Apart from the founders, each list of servers is in rising order.
 *
 * <p>A replica moves in three steps. The directory changes {@code wanted}, and the newcomer becomes a holder. The
 * group's leader changes the voters and says so, and the other holders are then leaving. Each of those discards its
 * replica and says so. Only after that can it be wanted again, so an order to discard never meets a replica that counts.
 *
 * @param founders the first voters, starting with the one that should win the first election
 * @param bornAfter an id born up to this time commits here only with the vote of group 1, as it may have been resolved before the group existed
 * @param addedIn the era of the directory in which it was added, or 0. It tells the group from one that has its number in another history
 * @param watermark how far its log was committed when its voters last settled. A replica that has restarted backs no shorter log, or it
 *     could help a server that was away for long to revive the group with the voters that it once had
 * @param move counts the changes of {@code wanted}
 * @param holders the servers that run a replica
 * @param unstarted the founders of an added group that have never started its replica. Each says so before it does. Such a run cannot
 *     have forgotten a vote, so a majority of them can start the group without the others
 * @param unheard it is true only while the records of {@link PastForces} are replayed
 */
public record GroupEntry(
        int number,
        List<Integer> founders,
        long bornAfter,
        long addedIn,
        Position watermark,
        int preferredLeader,
        int move,
        List<Integer> wanted,
        List<Integer> holders,
        List<Integer> leaving,
        List<Integer> unstarted,
        boolean unheard) {

    static GroupEntry founded(int number, List<Integer> founders, long bornAfter, long addedIn, boolean isAdded) {
        List<Integer> sorted = founders.stream().sorted().toList();
        return new GroupEntry(
                number,
                founders,
                bornAfter,
                addedIn,
                Position.START,
                founders.get(0),
                0,
                sorted,
                sorted,
                List.of(),
                isAdded ? sorted : List.of(),
                false);
    }

    /** Tells whether the group is known to have had a leader, after which it never starts from empty disks. */
    public boolean led() {
        return watermark.index() > 0;
    }

    /** Tells whether the voters may differ from those wanted. */
    public boolean isMoving() {
        return !holders.equals(wanted);
    }

    GroupEntry preferring(int leader) {
        return new GroupEntry(
                number, founders, bornAfter, addedIn, watermark, leader, move, wanted, holders, leaving, unstarted,
                unheard);
    }

    GroupEntry replacing(int from, int to) {
        List<Integer> next = union(without(wanted, List.of(from)), List.of(to));
        return new GroupEntry(
                number,
                founders,
                bornAfter,
                addedIn,
                watermark,
                preferredLeader,
                move + 1,
                next,
                union(holders, next),
                leaving,
                unstarted,
                unheard);
    }

    GroupEntry settled(Position reached) {
        List<Integer> nowLeaving = union(leaving, without(holders, wanted));
        return new GroupEntry(
                number,
                founders,
                bornAfter,
                addedIn,
                reached,
                preferredLeader,
                move,
                wanted,
                wanted,
                nowLeaving,
                unstarted.stream().filter(wanted::contains).toList(),
                unheard);
    }

    /** Returns the entry of a retired group, all of whose holders are leaving. */
    GroupEntry vacated() {
        return heldByNone(union(leaving, holders));
    }

    GroupEntry heldByNone(List<Integer> stillLeaving) {
        return new GroupEntry(
                number,
                founders,
                bornAfter,
                addedIn,
                watermark,
                0,
                move + 1,
                List.of(),
                List.of(),
                stillLeaving,
                List.of(),
                unheard);
    }

    GroupEntry startedBy(List<Integer> started) {
        List<Integer> others = without(unstarted, started);
        return new GroupEntry(
                number,
                founders,
                bornAfter,
                addedIn,
                watermark,
                preferredLeader,
                move,
                wanted,
                holders,
                leaving,
                others,
                unheard);
    }

    GroupEntry releasedBy(int server) {
        List<Integer> stillLeaving = without(leaving, List.of(server));
        return new GroupEntry(
                number,
                founders,
                bornAfter,
                addedIn,
                watermark,
                preferredLeader,
                move,
                wanted,
                holders,
                stillLeaving,
                unstarted,
                unheard);
    }

    void write(ByteWriter out) {
        watermark.write(out.writeVarint(number)
                .writeInts(founders)
                .writeVarint(bornAfter)
                .writeLong(addedIn));
        out.writeVarint(preferredLeader).writeVarint(move);
        out.writeInts(wanted)
                .writeInts(holders)
                .writeInts(leaving)
                .writeInts(unstarted)
                .writeBoolean(unheard);
    }

    static GroupEntry read(ByteReader in) {
        return new GroupEntry(
                in.readInt(),
                in.readList(ByteReader::readInt),
                in.readVarint(),
                in.readLong(),
                Position.read(in),
                in.readInt(),
                in.readInt(),
                in.readList(ByteReader::readInt),
                in.readList(ByteReader::readInt),
                in.readList(ByteReader::readInt),
                in.readList(ByteReader::readInt),
                in.readBoolean());
    }

    static List<Integer> union(List<Integer> first, List<Integer> second) {
        return Stream.concat(first.stream(), second.stream())
                .distinct()
                .sorted()
                .toList();
    }

    static List<Integer> without(List<Integer> servers, List<Integer> unwanted) {
        return servers.stream().filter(server -> !unwanted.contains(server)).toList();
    }
}
