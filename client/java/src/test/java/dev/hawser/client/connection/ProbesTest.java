package dev.hawser.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProbesTest {
    @ParameterizedTest
    @CsvSource({"9, 30, 14, 2", "40, 44, 41, 40"})
    void theBestRoundTripIgnoresASlowSpellAndFollowsALongerWay(long first, long second, long third, long best) {
        var probes = new Probes();

        for (long tookMicros : new long[] {2, first, second, third}) {
            probes.onAnswered(probes.next(new Moment(0, 0)), tookMicros);
        }

        assertThat(probes.bestRoundTripMicros()).isEqualTo(best);
    }
}
