package dev.hawser.server.gateway;

import java.util.List;

/**
 * What a gateway is doing. The totals run from its start.
 *
 * @param slowest the sessions whose views are furthest behind, the slowest first
 * @param unreachableGroups the groups in use that have not answered lately
 */
public record GatewayReport(
        int sessions,
        int sharesHeld,
        long tailBytes,
        int commitsInFlight,
        int turns,
        Totals totals,
        List<Subscriber> slowest,
        List<Integer> unreachableGroups) {

    /** Counts of what has happened. */
    public record Totals(
            long committed,
            long denied,
            long refused,
            long turnsGranted,
            long frames,
            long netChanges,
            long freshCopies,
            long bytesSent,
            long sessionsDropped) {}

    /**
     * One session.
     *
     * @param lagMicros how far the last frame that it was sent in full is behind what the gateway has
     */
    public record Subscriber(long session, String identity, int shares, long lagMicros, boolean congested) {}
}
