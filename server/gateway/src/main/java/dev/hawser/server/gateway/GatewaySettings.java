package dev.hawser.server.gateway;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.gateway.affinity.AffinitySettings;
import java.util.function.Consumer;

/**
 * What can be set of a gateway.
 *
 * @param beatMicros how often a process that only watches is sent a frame
 * @param tailMicros how long a share's commits are kept one by one
 * @param tailBytes how many bytes of them are kept for each share, apart from the very latest
 * @param tailBudgetBytes how many bytes the shares that are over that size keep between them, however recent. All shares
 *     together keep at most twice that
 * @param oldCopiesBytes how many bytes of what has been overwritten the frames on slow links may keep alive between them. The copies
 *     that no session holds may take as much
 * @param deleteRetentionMicros how long deletes are remembered, and so how far behind a process may be and still get
 *     the net change and not a fresh copy
 * @param idleShareMicros how long the copy of a share is kept after its last session has gone
 * @param turnMicros the longest that one turn may keep others waiting
 * @param longTurnMicros the same for a transaction that has said that it is long
 * @param affinity how processes are spread over the gateways
 * @param maxSessions how many sessions the gateway serves
 * @param commitsPerSession how many commits of one session may be in flight
 * @param commitsPerLane how many commits of all a lane's sessions may be in flight
 */
public record GatewaySettings(
        long beatMicros,
        long tailMicros,
        int tailBytes,
        long tailBudgetBytes,
        long oldCopiesBytes,
        long deleteRetentionMicros,
        long idleShareMicros,
        long turnMicros,
        long longTurnMicros,
        AffinitySettings affinity,
        int maxSessions,
        int commitsPerSession,
        int commitsPerLane) {

    public static final GatewaySettings DEFAULT = new GatewaySettings(
            Micros.ofMillis(20),
            Micros.ofSeconds(10),
            2 << 20,
            1L << 30,
            1L << 30,
            Micros.ofSeconds(60),
            Micros.ofSeconds(60),
            Micros.ofSeconds(1),
            Micros.ofSeconds(10),
            AffinitySettings.DEFAULT,
            20_000,
            8_192,
            16_384);

    public GatewaySettings withBeat(long micros) {
        return with(draft -> draft.beatMicros = micros);
    }

    public GatewaySettings withTailBudget(long bytes) {
        return with(draft -> draft.tailBudgetBytes = bytes);
    }

    public GatewaySettings withOldCopies(long bytes) {
        return with(draft -> draft.oldCopiesBytes = bytes);
    }

    public GatewaySettings withTail(long micros, int bytes) {
        return with(draft -> {
            draft.tailMicros = micros;
            draft.tailBytes = bytes;
        });
    }

    public GatewaySettings withRetentions(long deleteMicros, long idleMicros) {
        return with(draft -> {
            draft.deleteRetentionMicros = deleteMicros;
            draft.idleShareMicros = idleMicros;
        });
    }

    public GatewaySettings withTurns(long usualMicros, long longMicros) {
        return with(draft -> {
            draft.turnMicros = usualMicros;
            draft.longTurnMicros = longMicros;
        });
    }

    public GatewaySettings withSteady(long micros) {
        return withAffinity(affinity.withSteady(micros));
    }

    public GatewaySettings withAffinity(AffinitySettings settings) {
        return with(draft -> draft.affinity = settings);
    }

    public GatewaySettings withLimits(int sessions, int perSession, int perLane) {
        return with(draft -> {
            draft.maxSessions = sessions;
            draft.commitsPerSession = perSession;
            draft.commitsPerLane = perLane;
        });
    }

    private GatewaySettings with(Consumer<Draft> change) {
        var draft = new Draft();
        change.accept(draft);
        return draft.finish();
    }

    /** A copy of these settings that can be changed. */
    private final class Draft {
        long beatMicros = beatMicros();
        long tailMicros = tailMicros();
        int tailBytes = tailBytes();
        long tailBudgetBytes = tailBudgetBytes();
        long oldCopiesBytes = oldCopiesBytes();
        long deleteRetentionMicros = deleteRetentionMicros();
        long idleShareMicros = idleShareMicros();
        long turnMicros = turnMicros();
        long longTurnMicros = longTurnMicros();
        AffinitySettings affinity = affinity();
        int maxSessions = maxSessions();
        int commitsPerSession = commitsPerSession();
        int commitsPerLane = commitsPerLane();

        GatewaySettings finish() {
            return new GatewaySettings(
                    beatMicros,
                    tailMicros,
                    tailBytes,
                    tailBudgetBytes,
                    oldCopiesBytes,
                    deleteRetentionMicros,
                    idleShareMicros,
                    turnMicros,
                    longTurnMicros,
                    affinity,
                    maxSessions,
                    commitsPerSession,
                    commitsPerLane);
        }
    }
}
