package dev.hawser.simulation.cluster;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.gateway.affinity.AffinitySettings;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.world.Dice;

/**
 * Draws a server's tunables from far below their defaults to far above them. Such a cluster may crawl, but must give no wrong answer.
 * The retentions of outcomes are left alone, since those are promised.
 */
final class ServerTunings {
    private ServerTunings() {}

    static StoreSettings drawStore(StoreSettings usual, Dice dice) {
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
                /* feedTailBytes= */ (int) dice.scaled(1, 1 << 24),
                /* chunkBytes= */ (int) dice.scaled(1, 1 << 20));
    }

    static GatewaySettings drawGateway(GatewaySettings usual, Dice dice) {
        return usual.withLimits((int) dice.scaled(1, 1_000), (int) dice.scaled(1, 10_000), (int) dice.scaled(1, 10_000))
                .withBeat(dice.scaled(Micros.ofMillis(2), Micros.ofSeconds(10)))
                .withTail(anyTime(dice), (int) dice.scaled(1, 1 << 24))
                .withAffinity(new AffinitySettings(
                        anyTime(dice), dice.between(0, 100) / 100.0, dice.oneOf(0, 1, 1_000), anyTime(dice)))
                .withTailBudget(dice.scaled(1, 1 << 30))
                .withTurns(anyTime(dice), anyTime(dice))
                .withRetentions(anyTime(dice), anyTime(dice));
    }

    private static long anyTime(Dice dice) {
        return dice.scaled(1, Micros.ofSeconds(60));
    }
}
