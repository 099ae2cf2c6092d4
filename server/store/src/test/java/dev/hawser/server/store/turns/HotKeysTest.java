package dev.hawser.server.store.turns;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.peers.ToGroup;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HotKeysTest {
    private final HotKeys hotKeys = new HotKeys(Micros.ofMillis(50), Silence.SHIPPED);
    private long nowMicros;

    @Test
    void aKeyThatIsAskedForOftenIsHotUntilThatStops() {
        for (int turn = 0; turn < 20; turn++) {
            requestAfter(10, turn, "header");
        }
        assertThat(requestAfter(10, 20, "header")).extracting(Claim::span).containsExactly(Key.of("header"));
        assertThat(hotKeys.shares(nowMicros)).hasSize(1);

        assertThat(requestAfter(1_000, 21, "header")).isEmpty();
        assertThat(hotKeys.shares(nowMicros)).isEmpty();
    }

    @Test
    void manyTurnsOnScatteredKeysMakeNoneHot() {
        var random = new Random(1);
        for (int turn = 0; turn < 10_000; turn++) {
            assertThat(requestAfter(1, turn, "entry" + random.nextInt(256))).isEmpty();
        }
    }

    @Test
    void aBurstOfRequestsThatWereHeldUpMakesOnlyAFewKeysHotAndTheBusiestAmongThem() {
        var random = new Random(1);
        for (int turn = 0; turn < 10_000; turn++) {
            requestAfter(0, turn, turn > 5_000 && turn % 20 == 0 ? "header" : "entry" + random.nextInt(256));
        }

        assertThat(requestAfter(0, -1, "header")).isNotEmpty();
        assertThat(IntStream.range(0, 256)
                        .filter(entry -> !requestAfter(0, -1, "entry" + entry).isEmpty()))
                .hasSizeLessThan(20);
    }

    @Test
    void oneProcessCannotKeepAKeyHotByItself() {
        for (int turn = 0; turn < 100; turn++) {
            assertThat(requestAfter(1, 7, "header")).isEmpty();
        }
    }

    private List<Claim> requestAfter(long millis, long origin, String key) {
        nowMicros += Micros.ofMillis(millis);
        var claim = new Claim(1, Key.of(key), Claim.Mode.WRITE);
        var turn = new ToGroup.QueueForTurn(
                0,
                new TxId(0, origin, nowMicros),
                1,
                nowMicros,
                ToGroup.QueueForTurn.Scope.ONE_GROUP,
                false,
                0,
                0,
                0,
                "",
                List.of(claim));
        return hotKeys.onRequest(turn, nowMicros);
    }
}
