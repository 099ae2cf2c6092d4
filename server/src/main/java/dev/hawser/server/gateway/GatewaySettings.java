package dev.hawser.server.gateway;

import dev.hawser.kernel.runtime.Micros;

/**
 * What can be set of a gateway.
 *
 * @param beatMicros how often a process that only watches is sent a frame
 * @param tailMicros how long a share's commits are kept one by one, before they are folded into its base
 * @param tailBytes how many bytes of them are kept for each share, apart from the very latest
 * @param tailBudgetBytes how many bytes the shares that are over that size keep between them, however recent
 * @param deleteRetentionMicros how long deletes are remembered, and so how far behind a process may be and still get
 *     the net change and not a fresh copy
 * @param idleShareMicros how long the copy of a share is kept after its last session has gone
 * @param silenceMicros how long a session may go without sending anything or taking any of what waits for it
 * @param maxSessions how many sessions the gateway serves
 * @param commitsPerSession how many commits of one session may be in flight
 * @param commitsPerLane how many commits of all a lane's sessions may be in flight
 */
public record GatewaySettings(
        long beatMicros,
        long tailMicros,
        int tailBytes,
        long tailBudgetBytes,
        long deleteRetentionMicros,
        long idleShareMicros,
        long silenceMicros,
        int maxSessions,
        int commitsPerSession,
        int commitsPerLane) {

    public static final GatewaySettings DEFAULT = new GatewaySettings(
            Micros.ofMillis(20),
            Micros.ofSeconds(10),
            2 << 20,
            1L << 30,
            Micros.ofSeconds(60),
            Micros.ofSeconds(60),
            Micros.ofSeconds(10),
            20_000,
            8_192,
            16_384);

    public GatewaySettings withBeat(long micros) {
        return new GatewaySettings(
                micros,
                tailMicros,
                tailBytes,
                tailBudgetBytes,
                deleteRetentionMicros,
                idleShareMicros,
                silenceMicros,
                maxSessions,
                commitsPerSession,
                commitsPerLane);
    }

    public GatewaySettings withTailBudget(long bytes) {
        return new GatewaySettings(
                beatMicros,
                tailMicros,
                tailBytes,
                bytes,
                deleteRetentionMicros,
                idleShareMicros,
                silenceMicros,
                maxSessions,
                commitsPerSession,
                commitsPerLane);
    }

    public GatewaySettings withTail(long micros, int bytes) {
        return new GatewaySettings(
                beatMicros,
                micros,
                bytes,
                tailBudgetBytes,
                deleteRetentionMicros,
                idleShareMicros,
                silenceMicros,
                maxSessions,
                commitsPerSession,
                commitsPerLane);
    }

    public GatewaySettings withRetentions(long deleteMicros, long idleMicros) {
        return new GatewaySettings(
                beatMicros,
                tailMicros,
                tailBytes,
                tailBudgetBytes,
                deleteMicros,
                idleMicros,
                silenceMicros,
                maxSessions,
                commitsPerSession,
                commitsPerLane);
    }

    public GatewaySettings withLimits(int sessions, int perSession, int perLane) {
        return new GatewaySettings(
                beatMicros,
                tailMicros,
                tailBytes,
                tailBudgetBytes,
                deleteRetentionMicros,
                idleShareMicros,
                silenceMicros,
                sessions,
                perSession,
                perLane);
    }
}
