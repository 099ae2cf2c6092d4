package dev.hawser.server.store.leader;

import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.log.ShareRoom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The quota of a share that has none, if its writers are confined to a part of the cluster. Once such a share takes a tenth of some heap, it
 * may not take that heap beyond the point halfway between the warning and full. The rest is left to the shares that those writers cannot write.
 */
final class ConfinedShares {
    private static final int ASSURED_PERCENT = 10;

    /** A share is watched from this many times less than it is assured of, and so they are few. */
    private static final int WATCHED_PARTS = 4;

    /** What is assured of a heap is this many times the allowance for deletes, which count more than objects do. */
    private static final int ALLOWANCE_PARTS = 16;

    private static final long UNIT_BYTES = 1 << 10;

    private record Limit(long bytes, long assuredBytes) {}

    private final GroupContext context;
    private final IntFunction<ShareObjects> objectsOf;
    private final Map<Integer, Limit> limits = new HashMap<>();
    private long renewAtMicros;

    ConfinedShares(GroupContext context, IntFunction<ShareObjects> objectsOf) {
        this.context = context;
        this.objectsOf = objectsOf;
    }

    void take(ToGroup.WriterOf writer) {
        if (!writer.isConfined()) {
            limits.remove(writer.share());
        } else if (!limits.containsKey(writer.share())) {
            limits.compute(writer.share(), (share, none) -> limitOf(share));
        }
    }

    /** Follows the heaps, once in a tick. */
    void refresh() {
        if (!limits.isEmpty() && context.nowMicros() >= renewAtMicros) {
            renewAtMicros = context.nowMicros() + context.paths().silence().tickMicros();
            List.copyOf(limits.keySet()).forEach(known -> limits.compute(known, (share, old) -> limitOf(share)));
        }
    }

    boolean isEmpty() {
        return limits.isEmpty();
    }

    @Nullable
    ShareRoom roomIn(int share) {
        Limit limit = limits.isEmpty() ? null : limits.get(share);
        return limit == null
                ? null
                : new ShareRoom(limit.bytes, limit.assuredBytes / ALLOWANCE_PARTS, objectsOf.apply(share));
    }

    /** Returns how many bytes of objects a confined writer may always have on a server with a replica. */
    static long assuredBytesIn(Room room) {
        return assuredBytesIn(room, room.costOfObjects(UNIT_BYTES));
    }

    private static long assuredBytesIn(Room room, long unitCost) {
        return room.heapBytes() / 100 * ASSURED_PERCENT / unitCost * UNIT_BYTES;
    }

    /** Returns null for a share that is too small to watch. What the group has gained since a store's last heartbeat is known here. */
    private @Nullable Limit limitOf(int share) {
        long heldBytes = objectsOf.apply(share).heldBytes();
        Room.Held now = context.heap().room().replicaOf(context.group());
        long limitBytes = Long.MAX_VALUE;
        long leastAssuredBytes = Long.MAX_VALUE;
        for (Room room : context.paths().liveness().rooms()) {
            Room.Held reported = room.replicaOf(context.group());
            if (reported == null && !room.hasGateway()) {
                continue;
            }
            long unitCost = reported == null ? UNIT_BYTES : room.costOfObjects(UNIT_BYTES);
            long gain = reported == null || now == null ? 0 : room.costOf(now) - room.costOf(reported);
            long percent = room.heapBytes() / 100;
            long assuredBytes = assuredBytesIn(room, unitCost);
            long freeBytes = (percent * Heap.CONFINED_PERCENT - room.dataBytes() - gain) / unitCost * UNIT_BYTES;
            limitBytes = Math.min(limitBytes, Math.max(assuredBytes, heldBytes + freeBytes));
            leastAssuredBytes = Math.min(leastAssuredBytes, assuredBytes);
        }
        return heldBytes < leastAssuredBytes / WATCHED_PARTS ? null : new Limit(limitBytes, leastAssuredBytes);
    }
}
