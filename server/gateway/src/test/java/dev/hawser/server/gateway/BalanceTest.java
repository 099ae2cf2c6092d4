package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import java.util.Collections;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each gateway decides on the counts of the round's start, and all who are referred move. */
class BalanceTest {
    private static final long PATIENCE_MICROS = Micros.ofSeconds(15);

    private final Map<Integer, Balance> balances = new TreeMap<>();
    private final Map<Integer, Integer> processes = new TreeMap<>();
    private final Set<Integer> givers = new TreeSet<>();
    private final Set<Integer> takers = new TreeSet<>();
    private long nowMicros;

    @ParameterizedTest
    @ValueSource(strings = {"3 0 0", "9 8 6", "120 100 80", "1200 1000 900 850"})
    void nobodyMovesInAClusterThatIsRoughlyEven(String counts) {
        have(counts);

        passSeconds(600);

        assertThat(givers).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"4 2 0", "2000 1000 0", "3000 0 0", "4 4 4 4 4 4 4 4 0", "400 390 380 410 400 395 405 400 0"})
    void anEmptyGatewayIsFilledAndNoneBothGivesAndTakes(String counts) {
        have(counts);

        passSeconds(120);

        int most = Collections.max(processes.values());
        assertThat(most - Collections.min(processes.values())).isLessThanOrEqualTo(Math.max(3, most / 8));
        assertThat(givers).isNotEmpty().doesNotContainAnyElementsOf(takers);
    }

    @Test
    void everyClusterComesToRestWithNoWideGap() {
        var random = new Random(1);
        for (int trial = 0; trial < 300; trial++) {
            int bound = 2 << random.nextInt(10);
            have(String.join(
                    " ",
                    IntStream.range(0, 2 + random.nextInt(10))
                            .mapToObj(unused -> "" + random.nextInt(bound))
                            .toList()));
            passSeconds(120);
            givers.clear();

            passSeconds(60);

            assertThat(givers).as("%s", processes).isEmpty();
            int most = Collections.max(processes.values());
            assertThat(most - Collections.min(processes.values())).isLessThanOrEqualTo(Math.max(3, most / 3));
        }
    }

    @Test
    void aGapCountsOnlyOnceItHasBeenWideForTheWholePatience() {
        have("100 0");
        passSeconds(14);
        processes.remove(1);
        passSeconds(1);
        processes.put(1, 0);
        passSeconds(14);
        processes.put(1, 80);

        passSeconds(60);

        assertThat(givers).isEmpty();
    }

    private void have(String counts) {
        processes.clear();
        balances.clear();
        for (String count : counts.split(" ", -1)) {
            balances.put(processes.size(), new Balance(processes.size(), PATIENCE_MICROS));
            processes.put(processes.size(), Integer.parseInt(count));
        }
    }

    private void passSeconds(int seconds) {
        for (long end = nowMicros + Micros.ofSeconds(seconds); nowMicros < end; nowMicros += Balance.ROUND_MICROS) {
            Map<Integer, Integer> heard = new TreeMap<>(processes);
            balances.forEach((server, balance) -> {
                Balance.Advice advice = balance.review(heard, nowMicros);
                if (advice != null) {
                    processes.merge(server, -advice.atOnce(), Integer::sum);
                    processes.merge(advice.servers().get(0), advice.atOnce(), Integer::sum);
                    givers.add(server);
                    takers.add(advice.servers().get(0));
                }
            });
        }
    }
}
