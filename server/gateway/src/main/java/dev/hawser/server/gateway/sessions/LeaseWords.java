package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.peers.ToGroup;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What one session's process says about its leases. Its words queue behind an upload, so they are repeated while that arrives. */
final class LeaseWords {
    private static final long REPEAT_MICROS = Micros.ofMillis(LeaseNote.MIN_TTL_MILLIS) / 4;

    private final Routes routes;
    private final RoomForShares room;
    private final Map<Long, ToGroup.KeepLease> openByToken = new HashMap<>();

    /** The open leases whose last words could not be sent on. */
    private final Set<Long> unheard = new HashSet<>();

    private long repeatAtMicros = Long.MIN_VALUE;
    private boolean hasHadAny;

    LeaseWords(Routes routes, RoomForShares room) {
        this.routes = routes;
        this.room = room;
    }

    /** The leader will ask for the word. It is also sent on, so that a close takes effect at once. */
    void take(ShareEntry share, ToGateway.KeepLease keep) {
        hasHadAny = true;
        var word = new ToGroup.KeepLease(share.id(), keep.token(), keep.ends());
        routes.leaseHolders().hear(word, routes.clock().running());
        routes.send(share.group(), word);
        if (share.isMoving()) {
            routes.send(share.movingTo(), word);
        }
        if (keep.ends()) {
            forget(keep.token());
        } else if (room.tryCover(openByToken.size() + 1)) {
            openByToken.put(keep.token(), word);
            if (routes.isUnreachable(share.group()) || (share.isMoving() && routes.isUnreachable(share.movingTo()))) {
                unheard.add(keep.token());
            } else {
                unheard.remove(keep.token());
            }
        }
    }

    void forget(long token) {
        openByToken.remove(token);
        unheard.remove(token);
    }

    boolean isAnyUnheard() {
        return !unheard.isEmpty();
    }

    /** Notes that the process's bytes are arriving, but hold up its messages. */
    void onHeldUp() {
        long nowMicros = routes.loop().nowMicros();
        if (nowMicros >= repeatAtMicros) {
            repeatAtMicros = nowMicros + REPEAT_MICROS;
            openByToken
                    .values()
                    .forEach(word ->
                            routes.leaseHolders().hear(word, routes.clock().running()));
        }
    }

    boolean hasHadAny() {
        return hasHadAny;
    }

    void close() {
        room.giveBack();
    }
}
