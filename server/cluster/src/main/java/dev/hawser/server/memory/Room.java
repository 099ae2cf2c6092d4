package dev.hawser.server.memory;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a server tells the others of its heap, so that they give it no replica that does not fit.
 *
 * @param directoryBytes the part of the data that is the directory, in the version that the server has
 * @param bytesPerReplica what even an empty replica takes there
 */
public record Room(
        long dataBytes,
        long directoryBytes,
        long heapBytes,
        boolean hasGateway,
        long bytesPerReplica,
        List<Held> replicas) {
    public static final Room BOUNDLESS = new Room(0, 0, Long.MAX_VALUE, false, 0, List.of());

    /** What the server's replica of a group must keep. */
    public record Held(int group, long objectBytes, long historyBytes) {}

    /** Returns how much of this server's data such a replica would be. */
    public long costOf(Held replica) {
        return bytesPerReplica
                + Heap.withLog(replica.objectBytes + replica.historyBytes)
                + (hasGateway ? replica.objectBytes : 0);
    }

    /** Returns by how much more objects in one of its replicas would raise this server's data. */
    public long costOfObjects(long bytes) {
        return costOf(new Held(0, bytes, 0)) - bytesPerReplica;
    }

    public @Nullable Held replicaOf(int group) {
        return replicas.stream().filter(held -> held.group == group).findFirst().orElse(null);
    }

    /** Tells whether data would stay below that part of the heap with so many more bytes. */
    public boolean staysBelow(int percent, long moreBytes) {
        return dataBytes + moreBytes < heapBytes / 100 * percent;
    }

    public static boolean allStayBelow(List<Room> rooms, int percent, long moreBytes) {
        return rooms.stream().allMatch(room -> room.staysBelow(percent, moreBytes));
    }

    /** Returns the size of the directory at which data would take that part of this heap. */
    public long roomForDirectory(int percent) {
        return heapBytes / 100 * percent - (dataBytes - directoryBytes);
    }
}
