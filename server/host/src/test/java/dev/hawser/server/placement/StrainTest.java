package dev.hawser.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StrainTest {
    private final Strain strain = new Strain();
    private Strain.Reading total = new Strain.Reading(0, 0, 0);

    @BeforeEach
    void lookOnce() {
        strain.isBusyUntil(total);
    }

    @Test
    void aThreadIsBusyOnlyNearItsLimit() {
        assertThat(isBusyAfterASecond(30, 20_000)).isFalse();
        assertThat(isBusyAfterASecond(85, 60_000)).isFalse();
        assertThat(isBusyAfterASecond(97, 70_000)).isTrue();
    }

    @Test
    void aRateThatWasEasyIsBlamedOnTheHostForTenMinutes() {
        isBusyAfterASecond(40, 60_000);

        assertThat(IntStream.range(0, 599).filter(second -> isBusyAfterASecond(100, 58_000)))
                .isEmpty();
        assertThat(isBusyAfterASecond(100, 58_000)).isTrue();
    }

    @Test
    void workWithoutCommitsDoesNotCount() {
        assertThat(isBusyAfterASecond(100, 0)).isFalse();
    }

    private boolean isBusyAfterASecond(int percent, int commits) {
        total = new Strain.Reading(
                total.atMicros() + 1_000_000, total.processorMicros() + percent * 10_000L, total.commits() + commits);
        return strain.isBusyUntil(total);
    }
}
