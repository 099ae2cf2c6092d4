package dev.hawser.simulation.cluster;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.server.ServerSettings;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.gateway.affinity.AffinitySettings;
import dev.hawser.server.memory.Size;
import dev.hawser.server.memory.Sizes;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.world.Dice;
import java.util.EnumMap;
import java.util.Map;

/**
 * Draws a server's tunables from far below their defaults to far above them. Such a cluster may crawl, but must give no wrong answer.
 * The retentions of outcomes are left to the {@link Shape}, since the checks must know them.
 */
final class ServerTunings {
    private ServerTunings() {}

    static ServerSettings draw(ServerSettings usual, Dice dice) {
        // Servers whose ticks are far apart get little done together, so some keep the usual one.
        Silence silence = dice.chance(0.5) ? usual.silence() : drawSilence(dice);
        return usual.withSilence(silence)
                .withReplication(drawReplication(usual.replication(), silence, dice))
                .withStore(drawStore(usual.store(), dice))
                .withGateway(drawGateway(usual.gateway(), dice));
    }

    /** Draws every size. Those at which work is dropped, or waits for a tick, are drawn only if the cluster may stall. */
    static Sizes drawSizes(Dice dice, boolean mayStall) {
        Map<Size, Integer> drawn = new EnumMap<>(Size.class);
        // Some paths are taken only if several sizes are small together.
        int usualMost = dice.oneOf(8, 200, 200);
        for (Size size : Size.values()) {
            boolean stalls = switch (size) {
                case FEED_WINDOW_BYTES,
                        QUEUED_COMMANDS,
                        BUNDLED_ATTEMPTS,
                        WAITING_READS,
                        VOTE_EXCHANGES,
                        OPEN_COPIES,
                        VOTES_AT_FOLLOWER_BYTES -> true;
                default -> false;
            };
            if (mayStall || !stalls) {
                // A message here has some tens of bytes, and a queue a few items.
                int most = Math.min(size.shipped(), dice.chance(0.2) ? Integer.MAX_VALUE : usualMost);
                drawn.put(size, (int) dice.scaled(1, most));
            }
        }
        return size -> drawn.getOrDefault(size, size.shipped());
    }

    /** The order of the thresholds leaves the period of probes little freedom beside the tick. */
    static Silence drawSilence(Dice dice) {
        long tickMicros = dice.scaled(Micros.ofMillis(5), Micros.ofSeconds(2));
        return new Silence(tickMicros, tickMicros * dice.between(220, 280) / 100);
    }

    /** The shape has drawn the sizes. */
    private static ReplicationSettings drawReplication(ReplicationSettings usual, Silence silence, Dice dice) {
        long electionTimeoutMicros = dice.scaled(Micros.ofMillis(15), silence.unreachableMicros() / 2 - 1);
        return new ReplicationSettings(
                /* heartbeatMicros= */ dice.scaled(Micros.ofMillis(4), electionTimeoutMicros / 3),
                electionTimeoutMicros,
                usual.segmentBytes(),
                usual.entryBytes(),
                usual.checkpointLogBytes(),
                usual.checkpointEntries(),
                usual.checkpointBytesPerSecond());
    }

    private static StoreSettings drawStore(StoreSettings usual, Dice dice) {
        return new StoreSettings(
                usual.shortRetentionMicros(),
                usual.longRetentionMicros(),
                /* deleteRetentionMicros= */ anyTime(dice),
                /* parkAfterMicros= */ anyTime(dice),
                /* askForVotesMicros= */ dice.scaled(Micros.ofMillis(5), Micros.ofSeconds(30)),
                /* waitForMarkMicros= */ anyTime(dice),
                /* lingerMicros= */ dice.scaled(200, Micros.ofSeconds(3)),
                /* hotGapMicros= */ anyTime(dice),
                /* maxLagMicros= */ anyTime(dice),
                /* headroomFactor= */ dice.oneOf(0, 1, 30, 1_000),
                /* slowTurnFactor= */ dice.oneOf(0, 1, 3, 1_000),
                /* restFactor= */ dice.oneOf(0, 2, 1_000),
                /* pipelinedCommands= */ dice.oneOf(1, 3, 1_000),
                /* crowdedCommits= */ dice.oneOf(0, 1, 1_000_000),
                /* feedTailBytes= */ (int) dice.scaled(1, 1 << 24),
                /* chunkBytes= */ (int) dice.scaled(1, 1 << 20),
                /* handOverBytes= */ (int) dice.scaled(1, 1 << 12));
    }

    private static GatewaySettings drawGateway(GatewaySettings usual, Dice dice) {
        return usual.withLimits((int) dice.scaled(1, 1_000), (int) dice.scaled(1, 10_000), (int) dice.scaled(1, 10_000))
                .withBeat(dice.scaled(Micros.ofMillis(2), Micros.ofSeconds(10)))
                .withTail(anyTime(dice), (int) dice.scaled(1, 1 << 24))
                .withAffinity(drawAffinity(dice))
                .withTailBudget(dice.scaled(1, 1 << 30))
                .withOldCopies(dice.scaled(1 << 10, 1 << 30))
                .withTurns(anyTime(dice), anyTime(dice))
                .withRetentions(anyTime(dice), anyTime(dice));
    }

    /** In a quarter of the draws, every process that holds anything is dear to move. */
    private static AffinitySettings drawAffinity(Dice dice) {
        long steadyMicros = anyTime(dice);
        int tolerancePercent = dice.between(0, 100);
        long dearBytes = tolerancePercent % 4 == 0 ? 1 : AffinitySettings.DEFAULT.dearBytes();
        return new AffinitySettings(steadyMicros, tolerancePercent / 100.0, dice.oneOf(0, 1, 1_000), dearBytes);
    }

    private static long anyTime(Dice dice) {
        return dice.scaled(1, Micros.ofSeconds(60));
    }
}
