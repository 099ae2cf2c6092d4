package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of overlapping writes where bodies wait for their fetches in place, which they never do in the simulation. */
class OverlappingRemoteWritesTest extends TwoProcesses {
    /** A burst that took longer may have had a slow body, for which no order is promised. */
    private static final Duration QUICK = Duration.ofMillis(200);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallWhoseFirstFetchIsStaleIsNotOvertaken(boolean readsAnother) throws Exception {
        try (Hawser stranger = cluster.connect()) {
            SharedMap<String, Integer> texts = stranger.remote(yard.name()).map("texts", Integer.class);
            for (int burst = 0, judged = 0; judged < 100; burst++) {
                String key = "k" + burst;
                long startNanos = System.nanoTime();
                List<CompletableFuture<? extends Outcome<?>>> calls = new ArrayList<>();
                for (int i = 0; i < 6; i++) {
                    int letters = i;
                    if (readsAnother) {
                        calls.add(us.runAsync(
                                tx -> yard.map("texts", Integer.class).put(tx, "busy", letters)));
                    }
                    calls.add(stranger.runAsync(tx -> {
                        if (letters % 2 == 0) {
                            var unused = texts.containsKey(tx, readsAnother ? "busy" : key);
                        }
                        texts.put(tx, key, letters);
                    }));
                    if (i == burst % 4) {
                        // The next snapshots are then taken just as the earlier calls commit.
                        calls.get(0).join();
                    }
                }
                assertThat(calls).allMatch(call -> call.join() instanceof Outcome.Committed);
                if (System.nanoTime() - startNanos < QUICK.toNanos()) {
                    judged++;
                    assertThat(stranger.<Integer>transact(tx -> texts.require(tx, key)))
                            .isEqualTo(5);
                }
            }
        }
    }
}
