package dev.hawser.server.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ClusterClock;
import org.junit.jupiter.api.Test;

class MarginsTest {
    private static final long ROUND_MICROS = Micros.ofMillis(2);

    private long now;
    private final ClusterClock clock = new ClusterClock(() -> now);
    private final Margins margins = new Margins(() -> now, clock);

    @Test
    void anOccasionalCommitOnSeveralGroupsWaitsForNoHeadroom() {
        exchangeVotesEvery(Micros.ofMillis(50));

        assertThat(margins.proposal()).isEqualTo(clock.now());
        assertThat(margins.stamp()).isEqualTo(clock.now());
    }

    @Test
    void aBusyGroupProposesATimeByWhichTheVotesAreUsuallyIn() {
        exchangeVotesEvery(Micros.ofMillis(1));

        assertThat(margins.proposal() - clock.now()).isBetween(2 * ROUND_MICROS, 3 * ROUND_MICROS);
        assertThat(margins.stamp()).isEqualTo(clock.now());
    }

    @Test
    void aStalledPartnerDoesNotPushProposalsFarAhead() {
        exchangeVotesEvery(Micros.ofMillis(1));
        for (int attempt = 0; attempt < 1_000; attempt++) {
            margins.onVotesIn(Micros.ofSeconds(1));
        }

        assertThat(margins.proposal() - clock.now()).isLessThanOrEqualTo(margins.maxHeadroomMicros());
    }

    @Test
    void aGroupLagsOnlyWhileWritersQueue() {
        exchangeVotesEvery(Micros.ofMillis(1));
        margins.onLongQueue();
        assertThat(clock.now() - margins.stamp()).isBetween(2 * ROUND_MICROS, 3 * ROUND_MICROS);

        exchangeVotesEvery(Micros.ofMillis(5));
        assertThat(margins.stamp()).isEqualTo(clock.now());
    }

    private void exchangeVotesEvery(long gapMicros) {
        for (int attempt = 0; attempt < 500; attempt++) {
            now += gapMicros;
            margins.onRound(ROUND_MICROS);
            margins.onVotesIn(ROUND_MICROS);
        }
    }
}
