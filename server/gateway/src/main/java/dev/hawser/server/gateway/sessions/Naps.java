package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.runtime.Micros;
import java.util.Collection;

/**
 * Decides when a lane wakes only once in each period, and not for each packet. Waking costs more than reading an attempt.
 *
 * <p>It does so while it takes many commits for a paced group. Their first attempts wait for such a moment anyway, and so do the frames on the
 * beat, so only verdicts and reruns come later, by half a period on average. It stays awake for turns and shortcuts, as others queue behind
 * those (journal/decisions/gateway/fewer-packets.md).
 */
final class Naps {
    static final long PERIOD_MICROS = Micros.ofMillis(2);

    /** With fewer commits in a period, it would hardly wake less often. */
    private static final int WORTHWHILE_COMMITS = 2;

    private final Services services;
    private long committedBefore;
    private boolean isWorthwhile;

    Naps(Services services) {
        this.services = services;
    }

    void tick(long tickMicros, Collection<Connection> connections) {
        long committed = services.counts().committed - committedBefore;
        committedBefore += committed;
        isWorthwhile = committed * PERIOD_MICROS >= WORTHWHILE_COMMITS * tickMicros
                && services.catalog().dataGroups().stream().allMatch(services.routes()::isPaced)
                && connections.stream().noneMatch(Connection::isShortcut);
    }

    boolean areAllowed() {
        return isWorthwhile && services.turns().count() == 0;
    }
}
