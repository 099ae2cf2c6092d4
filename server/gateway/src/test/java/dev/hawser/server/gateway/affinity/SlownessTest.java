package dev.hawser.server.gateway.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twenty gateways judge themselves once a second. */
class SlownessTest {
    private final List<Slowness> gateways = IntStream.range(0, 20)
            .mapToObj(server -> new Slowness(server, AffinitySettings.DEFAULT.steadyMicros()))
            .toList();
    private int second;
    private int verdicts;

    @Test
    void hostsThatStallInTurnSoonMoveNobody() {
        IntBinaryOperator roaming = (server, now) -> (server * 7 + now / 10) % 20 < 2 ? 40 : 3;
        pass(60, roaming);
        assertThat(verdicts).isBetween(1, 4);
        verdicts = 0;

        pass(3_600, roaming);

        assertThat(verdicts).isZero();
    }

    @Test
    void aBadTimeIsForgotten() {
        pass(10, (server, now) -> 40);
        pass(600, (server, now) -> 3);

        pass(1, (server, now) -> server == 4 ? 35 : 3);

        assertThat(slow()).containsExactly(4);
    }

    @Test
    void atMostATenthAreOutAtOnce() {
        pass(30, (server, now) -> server < 3 && now > server ? 40 : 0);

        assertThat(slow()).containsExactly(0, 1);
    }

    @Test
    void aGatewayWhoseOwnLoadStallsItTriesEverMoreRarely() {
        pass(1_200, (server, now) -> server == 0 && !gateways.get(0).isSlow() ? 40 : 0);

        assertThat(verdicts).isBetween(5, 9);
    }

    private void pass(int seconds, IntBinaryOperator percentOf) {
        for (int end = second + seconds; second < end; second++) {
            List<Integer> before = slow();
            List<GatewayLoad> heard = IntStream.range(0, gateways.size())
                    .mapToObj(server -> new GatewayLoad(
                            server,
                            "" + server,
                            false,
                            !before.contains(server),
                            1,
                            percentOf.applyAsInt(server, second)))
                    .toList();
            gateways.forEach(gateway -> gateway.review(heard, Micros.ofSeconds(second)));
            verdicts += (int)
                    slow().stream().filter(server -> !before.contains(server)).count();
        }
    }

    private List<Integer> slow() {
        return IntStream.range(0, gateways.size())
                .filter(server -> gateways.get(server).isSlow())
                .boxed()
                .toList();
    }
}
