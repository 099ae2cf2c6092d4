package dev.hawser.server.store.turns;

import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyFilter;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToLane;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which keys of a share have queues, to the lanes whose processes lose or ask for turns there. Their calls on those keys then ask for
 * a turn at once, so a call that has to queue costs one attempt. A process could not tell such a queue from a slow leader by itself.
 *
 * <p>Hot keys are left out, as they have hints of their own. Once the queues have gone, empty news end what the
 * processes have heard. They go on for a while, and until a hot key has worked off what has piled up meanwhile.
 */
final class QueueNews {
    private static final int EDITION_TICKS = 2;
    private static final int EMPTY_TICKS = 10;

    /** Shorter queues come and go by chance, before anybody has heard of them. So there are news only while one is this long. */
    private static final int LONG_QUEUE = 2 * TurnClaims.QUEUE;

    /** The news then stay under a kilobyte. */
    private static final int MAX_KEYS = 480;

    private record Edition(ToLane.Queues news, long madeAtMicros, long endsAtMicros, Set<Mailbox> told) {}

    private final TurnClaims claims;
    private final Turns.Host host;
    private final Silence silence;
    private final IntMap<Edition> byShare = new IntMap<>();

    QueueNews(TurnClaims claims, Turns.Host host, Silence silence) {
        this.claims = claims;
        this.host = host;
        this.silence = silence;
    }

    /** Tells the lane of the share's queues, unless it has had the latest news. */
    void tell(Mailbox lane, int share) {
        Edition edition = byShare.get(share);
        if (edition == null ? claims.hasQueuesIn(share) : isOld(edition)) {
            edition = renew(share, edition);
        }
        if (edition != null && edition.madeAtMicros < edition.endsAtMicros && edition.told.add(lane)) {
            host.onQueues(lane, edition.news);
        }
    }

    boolean areCurrent() {
        return byShare.values().stream().anyMatch(edition -> edition.endsAtMicros > host.nowMicros());
    }

    void tick() {
        for (Edition edition : byShare.values()) {
            if (isOld(edition) && edition.endsAtMicros <= host.nowMicros()) {
                byShare.remove(edition.news.share());
            }
        }
    }

    private boolean isOld(Edition edition) {
        return host.nowMicros() - edition.madeAtMicros >= silence.microsOf(EDITION_TICKS);
    }

    private Edition renew(int share, @Nullable Edition last) {
        long now = host.nowMicros();
        List<Key> keys = queuesIn(share, LONG_QUEUE).findAny().isEmpty()
                ? List.of()
                : queuesIn(share, TurnClaims.QUEUE).limit(MAX_KEYS).toList();
        long endsAtMicros = last == null ? now : last.endsAtMicros;
        boolean goesOn = endsAtMicros > now
                && claims.queuesIn(share, LONG_QUEUE).findAny().isPresent();
        var edition = new Edition(
                new ToLane.Queues(share, KeyFilter.of(keys)),
                now,
                keys.isEmpty() && !goesOn ? endsAtMicros : now + silence.microsOf(EMPTY_TICKS),
                new HashSet<>());
        byShare.put(share, edition);
        return edition;
    }

    private Stream<Key> queuesIn(int share, int length) {
        return claims.queuesIn(share, length).filter(key -> !host.isHot(share, key));
    }
}
