package dev.hawser.server.placement;

import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import dev.hawser.server.peers.Paths;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Works out from the servers' heartbeats which replicas would not fit where. */
public final class Rooms {
    /** A planned move must leave the cluster short of full. */
    private static final int PLANNED_PERCENT = 45;

    /** To replace a replica that is gone is worth a cluster that refuses new data, though not a server that dies. */
    private static final int RESCUE_PERCENT = 60;

    /** A store that has no room for a replica of a group. */
    public record Misfit(int group, int server) {}

    private final Layout layout;
    private final Paths paths;
    private final Map<Integer, Room.Held> largestByGroup = new HashMap<>();

    public Rooms(Layout layout, Paths paths) {
        this.layout = layout;
        this.paths = paths;
        var bySize = Comparator.<Room.Held>comparingLong(held -> held.objectBytes() + held.historyBytes());
        layout.members().stream()
                .flatMap(server -> paths.liveness().roomOf(server.id()).replicas().stream())
                .forEach(held -> largestByGroup.merge(held.group(), held, BinaryOperator.maxBy(bySize)));
    }

    public Set<Misfit> misfits() {
        Set<Misfit> misfits = new HashSet<>();
        for (int store : layout.activeStores()) {
            Room room = paths.liveness().roomOf(store);
            long arrivingBytes = arrivingBytes(store, room);
            for (GroupEntry group : dataGroups()) {
                int percent =
                        group.wanted().stream().allMatch(paths.liveness()::isUp) ? PLANNED_PERCENT : RESCUE_PERCENT;
                if (!group.wanted().contains(store) && !room.staysBelow(percent, arrivingBytes + costOf(group, room))) {
                    misfits.add(new Misfit(group.number(), store));
                }
            }
        }
        return misfits;
    }

    /** Returns the stores that would get replicas and be short of room if there were so many groups. Zones may give a store more than an even part. */
    public List<Integer> tooSmallFor(int groups) {
        long added = Math.max(0, groups - layout.groupCount());
        return layout.activeStores().stream()
                .filter(layout.foundersOfGrowthTo(groups)::contains)
                .filter(store -> {
                    Room room = paths.liveness().roomOf(store);
                    long replicas = mostReplicasOn(store, added);
                    long moreBytes = arrivingBytes(store, room) + replicas * room.bytesPerReplica();
                    return !room.staysBelow(Heap.WARN_PERCENT, moreBytes);
                })
                .toList();
    }

    /** Returns the group's stores whose heaps are nearly full, and would be much less so without half of it. */
    List<Integer> filledBy(int number) {
        GroupEntry group = layout.group(number);
        return group.wanted().stream()
                .filter(store -> {
                    Room room = paths.liveness().roomOf(store);
                    return !room.staysBelow(Heap.WARN_PERCENT, 0)
                            && 4 * (costOf(group, room) - room.bytesPerReplica()) > room.dataBytes();
                })
                .toList();
    }

    /** Tells whether the store has room for one more replica, with objects of that size. */
    boolean takes(int store, long objectBytes) {
        Room room = paths.liveness().roomOf(store);
        return room.staysBelow(
                PLANNED_PERCENT, arrivingBytes(store, room) + room.costOf(new Room.Held(0, objectBytes, 0)));
    }

    /** Says which store of the survivor lacks the room to finish a merge, and what to do, or returns null. */
    public @Nullable String obstacleToMerge() {
        for (int store : layout.group(Merges.SURVIVOR).wanted()) {
            Room room = paths.liveness().roomOf(store);
            long moreBytes = arrivingBytes(store, room);
            long heldTwiceBytes = 0;
            for (GroupEntry group : dataGroups()) {
                long bytes = group.number() == Merges.SURVIVOR ? 0 : costOf(group, room) - room.bytesPerReplica();
                if (group.wanted().contains(store)) {
                    heldTwiceBytes = Math.max(heldTwiceBytes, bytes);
                } else {
                    moreBytes += bytes;
                }
            }
            if (!room.staysBelow(PLANNED_PERCENT, moreBytes + heldTwiceBytes)) {
                // The advice has some slack, as a heap is a little smaller than the setting, and data grows.
                long neededBytes = (room.dataBytes() + moreBytes + heldTwiceBytes) / Heap.WARN_PERCENT * 100;
                return "server %d has no room for the data of all groups. Restart it with a 'memory' of over %dm, or delete data"
                        .formatted(store, (neededBytes >> 20) + 1);
            }
        }
        return null;
    }

    private long mostReplicasOn(int store, long groups) {
        List<Integer> stores = layout.activeStores();
        long evenPart = groups * layout.replicas() / stores.size();
        long inItsZone = layout.zoneMates(
                        store, stores.stream().filter(other -> other != store).toList())
                + 1L;
        boolean hasZone =
                !Objects.requireNonNull(layout.server(store)).member().zone().isEmpty();
        return Math.min(groups, Math.max(evenPart, hasZone ? groups / inItsZone : 0) + 1);
    }

    /** Returns how much the store has yet to copy of the groups that want it. */
    private long arrivingBytes(int store, Room room) {
        Map<Integer, Long> heldBytes = new HashMap<>();
        room.replicas().forEach(held -> heldBytes.put(held.group(), room.costOf(held)));
        return dataGroups().stream()
                .filter(group -> group.wanted().contains(store))
                .mapToLong(group -> Math.max(0, costOf(group, room) - heldBytes.getOrDefault(group.number(), 0L)))
                .sum();
    }

    private long costOf(GroupEntry group, Room room) {
        return room.costOf(largestByGroup.getOrDefault(group.number(), new Room.Held(group.number(), 0, 0)));
    }

    private List<GroupEntry> dataGroups() {
        return layout.dataGroups().stream().map(layout::group).toList();
    }
}
