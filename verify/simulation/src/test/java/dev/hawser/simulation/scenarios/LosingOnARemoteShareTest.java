package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transaction on a share that is not open loses to that share's writers. */
class LosingOnARemoteShareTest {
    private static final int KEYS = 150;

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient owner = story.connect();
    private final SimulatedClient stranger = story.connect("share0");
    private final SharedMap<Integer, Integer> slots =
            story.await(stranger.findRemote("share1")).map("slots", Integer.class, Integer.class);

    @Test
    void itCommitsThoughEachOfItsManyKeysIsWrittenEverySecond() {
        assertThatItCommitsFromADistanceOf(3);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-transaction-loses-once-for-each-unopened-key.md",
            withExceptions = AssertionError.class)
    void alsoIfFetchingThemOneByOneTakesAThirdOfItsDeadline() {
        assertThatItCommitsFromADistanceOf(12);
    }

    private void assertThatItCommitsFromADistanceOf(int millis) {
        story.await(owner.hawser().runAsync(tx -> IntStream.range(0, KEYS).forEach(key -> slots.put(tx, key, 0))));
        story.cluster.links().lengthen(stranger.name(), Micros.ofMillis(millis));

        var call = stranger.hawser()
                .runAsync(tx -> slots.put(
                        tx,
                        -1,
                        IntStream.range(0, KEYS)
                                .map(key -> slots.require(tx, key))
                                .sum()));
        for (int i = 0; !call.isDone(); i++) {
            int step = i;
            var unused = owner.hawser().runAsync(tx -> slots.put(tx, 37 * step % KEYS, step));
            story.passMillis(1_000 / KEYS);
        }

        assertThat(call.join()).isInstanceOf(Outcome.Committed.class);
    }

    // journal/bugs/a-call-that-follows-a-pointer-starves.md
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void itCommitsThoughItFollowsAPointerThatKeepsMoving(int millis) {
        int pointer = -1;
        int price = -2;
        story.await(owner.hawser().runAsync(tx -> slots.put(tx, pointer, 0)));
        story.cluster.links().lengthen(stranger.name(), Micros.ofMillis(millis));
        story.passMillis(4_000);

        var call = stranger.hawser().runAsync(tx -> {
            int batch = slots.require(tx, pointer);
            // Keys that nobody writes, and that no earlier run has read, take a round trip each.
            IntStream.range(0, 20).forEach(line -> slots.containsKey(tx, 1_000_000 + 20 * batch + line));
            slots.put(tx, -3, slots.containsKey(tx, batch) && slots.containsKey(tx, price) ? 1 : 0);
        });
        CompletableFuture<?> move = CompletableFuture.completedFuture(null);
        for (int i = 1; !call.isDone(); i++) {
            int step = i;
            var unused = owner.hawser().runAsync(tx -> slots.put(tx, price, step));
            if (move.isDone()) {
                move = owner.hawser().runAsync(tx -> {
                    slots.put(tx, slots.require(tx, pointer), step);
                    slots.put(tx, pointer, step);
                });
            }
            story.passMillis(10);
        }

        assertThat(call.join()).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void itIsRefusedAsUnavailableIfItThenWaitsForADeadGroup() {
        story.cluster.links().lengthen(stranger.name(), Micros.ofMillis(50));
        story.await(owner.hawser().runAsync(tx -> slots.put(tx, 1, 1)));
        var hasLost = new AtomicBoolean();
        var call = stranger.hawser().runAsync(TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(4)), tx -> {
            if (tx.attempt() > 1 && !hasLost.getAndSet(true)) {
                story.cluster.timeline().after(1, () -> story.cluster.silenceGroup(story.stage.groupOf("share1")));
            }
            slots.put(tx, 2, slots.require(tx, 1));
        });

        assertThat(story.await(call)).isInstanceOfSatisfying(Outcome.Refused.class, refused -> {
            assertThat(refused.reason()).isEqualTo(RefusalReason.UNAVAILABLE);
            assertThat(hasLost).isTrue();
        });
    }
}
