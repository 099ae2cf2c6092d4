package dev.hawser.server.gateway;

import dev.hawser.server.gateway.access.EndedSessions;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What a gateway is doing. The totals run from its start.
 *
 * @param overloadedSessions those whose processes have had a call refused as overload in the last few seconds
 * @param slowest the sessions whose views are furthest behind, the slowest first
 * @param unreachableGroups the groups in use that have not answered lately
 * @param revoked the sessions that the latest revocations have ended. Release 0.5.0 leaves it out
 */
public record GatewayReport(
        int sessions,
        int overloadedSessions,
        int sharesHeld,
        long tailBytes,
        int commitsInFlight,
        int turns,
        Totals totals,
        List<Subscriber> slowest,
        List<Integer> unreachableGroups,
        List<EndedSessions.Count> revoked) {

    public GatewayReport {
        revoked = Objects.requireNonNullElse(revoked, List.of());
    }

    private static final int SLOWEST_REPORTED = 10;

    /** Returns the few of the sessions that are furthest behind, the slowest first. */
    public static List<Subscriber> slowestOf(List<Subscriber> sessions) {
        return sessions.stream()
                .sorted(Comparator.comparingLong(Subscriber::lagMicros).reversed())
                .limit(SLOWEST_REPORTED)
                .toList();
    }

    /** Adds the report on another part of the same gateway. */
    GatewayReport plus(GatewayReport other) {
        return new GatewayReport(
                sessions + other.sessions,
                overloadedSessions + other.overloadedSessions,
                sharesHeld + other.sharesHeld,
                tailBytes + other.tailBytes,
                commitsInFlight + other.commitsInFlight,
                turns + other.turns,
                totals.plus(other.totals),
                slowestOf(
                        Stream.concat(slowest.stream(), other.slowest.stream()).toList()),
                Stream.concat(unreachableGroups.stream(), other.unreachableGroups.stream())
                        .toList(),
                Stream.concat(revoked.stream(), other.revoked.stream()).toList());
    }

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
            long sessionsDropped) {

        Totals plus(Totals other) {
            return new Totals(
                    committed + other.committed,
                    denied + other.denied,
                    refused + other.refused,
                    turnsGranted + other.turnsGranted,
                    frames + other.frames,
                    netChanges + other.netChanges,
                    freshCopies + other.freshCopies,
                    bytesSent + other.bytesSent,
                    sessionsDropped + other.sessionsDropped);
        }
    }

    /**
     * One session.
     *
     * @param lagMicros how far the last frame that it was sent in full is behind what the gateway has
     */
    public record Subscriber(long session, String identity, int shares, long lagMicros, boolean congested) {}
}
