package dev.hawser.server.store.leader;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Tenancy;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.GroupContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Does for all shares of a confined writer together what {@link ConfinedShares} does for each. While some heap is past that point, the
 * cluster counts as full for a writer whose shares take more than it is assured of. Each group that has some of them allows it
 * an equal part of that.
 */
final class ConfinedTenants {
    private static final int MOST_WRITERS = 4_096;
    private static final long WEIGHING_MICROS = Micros.ofSeconds(1);

    private final GroupContext context;
    private final IntFunction<ShareObjects> objectsOf;
    private final IntPredicate hasQuota;

    /** By owner. Gateways name them only from the warning on. */
    private final Map<Long, Tenancy> writers = new LinkedHashMap<>();

    private final Map<Tenancy, Boolean> areLarge = new HashMap<>();
    private final Set<Long> stopped = new HashSet<>();
    private long renewAtMicros;
    private long weighAtMicros;

    ConfinedTenants(GroupContext context, IntFunction<ShareObjects> objectsOf, IntPredicate hasQuota) {
        this.context = context;
        this.objectsOf = objectsOf;
        this.hasQuota = hasQuota;
    }

    void take(ToGroup.TenancyOf writer) {
        writers.remove(writer.owner());
        if (!writer.patterns().isEmpty()) {
            writers.put(writer.owner(), new Tenancy(writer.patterns()));
        }
        if (writers.size() > MOST_WRITERS) {
            writers.remove(writers.keySet().iterator().next());
        }
    }

    /** Follows the heaps, once in a tick. */
    void refresh() {
        if ((writers.isEmpty() && stopped.isEmpty()) || context.nowMicros() < renewAtMicros) {
            return;
        }
        renewAtMicros = context.nowMicros() + context.paths().silence().tickMicros();
        stopped.clear();
        List<Room> rooms = context.paths().liveness().rooms();
        if (Room.allStayBelow(rooms, Heap.CONFINED_PERCENT, 0)) {
            return;
        } else if (context.nowMicros() >= weighAtMicros) {
            weighAtMicros = context.nowMicros() + WEIGHING_MICROS;
            areLarge.clear();
        }
        writers.forEach((owner, tenancy) -> {
            if (areLarge.computeIfAbsent(tenancy, unknown -> isLarge(tenancy, rooms))) {
                stopped.add(owner);
            }
        });
    }

    boolean stopsAny() {
        return !stopped.isEmpty();
    }

    boolean stops(long owner) {
        return !stopped.isEmpty() && stopped.contains(owner);
    }

    private boolean isLarge(Tenancy tenancy, List<Room> rooms) {
        long assuredBytes = rooms.stream()
                .filter(room -> room.replicaOf(context.group()) != null)
                .mapToLong(ConfinedShares::assuredBytesIn)
                .min()
                .orElse(Long.MAX_VALUE);
        Set<Integer> groups = new HashSet<>(Set.of(context.group()));
        long bytes = 0;
        for (Iterator<ShareEntry> shares =
                        tenancy.sharesAmong(context.roster()::sharesWithPrefix).iterator();
                shares.hasNext() && bytes <= assuredBytes / groups.size(); ) {
            ShareEntry share = shares.next();
            groups.add(share.group());
            if (share.group() == context.group() && !hasQuota.test(share.id())) {
                bytes += ShareObjects.OWN_BYTES + objectsOf.apply(share.id()).heldBytes();
            }
        }
        return bytes > assuredBytes / groups.size();
    }
}
