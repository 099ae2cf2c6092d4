package dev.hawser.server.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ClusterClock;
import org.junit.jupiter.api.Test;

class StampsTest {
    private static final long ROUND_MICROS = Micros.ofMillis(2);

    private long now;
    private final ClusterClock clock = new ClusterClock(() -> now);
    private final Stamps stamps = new Stamps(() -> now, clock);

    @Test
    void anOccasionalCommitOnSeveralGroupsWaitsForNoHeadroom() {
        exchangeVotesEvery(Micros.ofMillis(50));

        assertThat(stamps.proposal()).isEqualTo(clock.now());
        assertThat(stamps.stamp()).isEqualTo(clock.now());
    }

    @Test
    void aBusyGroupProposesATimeByWhichTheVotesAreUsuallyIn() {
        exchangeVotesEvery(Micros.ofMillis(1));

        assertThat(stamps.proposal() - clock.now()).isBetween(2 * ROUND_MICROS, 3 * ROUND_MICROS);
        assertThat(stamps.stamp()).isEqualTo(clock.now());
    }

    @Test
    void aStalledPartnerDoesNotPushProposalsFarAhead() {
        exchangeVotesEvery(Micros.ofMillis(1));
        for (int attempt = 0; attempt < 1_000; attempt++) {
            stamps.onVotesIn(Micros.ofSeconds(1));
        }

        assertThat(stamps.proposal() - clock.now()).isLessThanOrEqualTo(Stamps.MAX_HEADROOM_MICROS);
    }

    @Test
    void aGroupLagsOnlyWhileWritersQueue() {
        exchangeVotesEvery(Micros.ofMillis(1));
        stamps.onLongQueue();
        assertThat(clock.now() - stamps.stamp()).isBetween(2 * ROUND_MICROS, 3 * ROUND_MICROS);

        exchangeVotesEvery(Micros.ofMillis(5));
        assertThat(stamps.stamp()).isEqualTo(clock.now());
    }

    private void exchangeVotesEvery(long gapMicros) {
        for (int attempt = 0; attempt < 500; attempt++) {
            now += gapMicros;
            stamps.onRound(ROUND_MICROS);
            stamps.onVotesIn(ROUND_MICROS);
        }
    }
}
