package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.world.Direction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One process loads data while another makes small commits to another share of the group. The servers' links carry 2.5 MB a second. */
class LargeCommitsTest {
    private static final int ITEM_KILOBYTES = 20;
    private static final TransactionOptions PATIENT = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(100));

    private final Scenario story = new Scenario(
            Shapes.with(Shape.plain(3, 3, 1), ReplicationSettings.defaults().withSizes(1 << 20, 512 << 10)));
    private final Writer loader = new Writer(story, story.shares);
    private final Writer crane = new Writer(story, List.of("crane"));
    private final List<Outcome<?>> large = new ArrayList<>();
    private final List<Outcome<?>> small = new ArrayList<>();
    private TransactionOptions smallOptions = TransactionOptions.DEFAULT;

    @ParameterizedTest
    @CsvSource({"24, 500", "120, 100", "600, 20"})
    void aFloodOfThemFailsNoSmallCommit(int commits, int kilobytesEach) {
        load(commits, kilobytesEach);

        assertThat(large).allMatch(Outcome.Committed.class::isInstance);
        assertThat(small).isNotEmpty().allMatch(Outcome.Committed.class::isInstance);
    }

    @ParameterizedTest
    @CsvSource({"5000, 10", "12000, 30"})
    void norDoesASingleOneThatTakesSecondsToReplicate(int kilobytes, int smallDeadlineSeconds) {
        smallOptions = smallOptions.withDeadline(Duration.ofSeconds(smallDeadlineSeconds));
        load(1, kilobytes);

        assertThat(large).allMatch(Outcome.Committed.class::isInstance);
        assertThat(small).isNotEmpty().allMatch(Outcome.Committed.class::isInstance);
    }

    @Test
    void distanceIsNotTakenForAQueue() {
        story.passMillis(5_000);
        story.cluster.meshes().makeLateBothWays(story.gateway().id(), Micros.ofMillis(220));
        story.passMillis(3_000);
        SharedMap<Integer, String> items = loader.share("share0").map("items", Integer.class, String.class);
        for (int commit = 0; commit < 300; commit++) {
            int key = commit;
            var unused = loader.client
                    .hawser()
                    .runAsync(tx -> items.put(tx, key, "x".repeat(50_000)))
                    .thenAccept(large::add);
            story.passMillis(33);
        }
        story.passMillis(12_000);

        assertThat(large).hasSize(300).allMatch(Outcome.Committed.class::isInstance);
    }

    private void load(int commits, int kilobytesEach) {
        story.passMillis(5_000);
        story.cluster
                .servers()
                .forEach(server -> story.cluster.meshes().narrow(server.id(), Direction.OUTWARDS, 2_500_000));
        crane.client.loop().every(Micros.ofMillis(200), () -> {
            var unused = crane.client
                    .hawser()
                    .runAsync(
                            smallOptions,
                            tx -> crane.share("crane").counter("lifts").add(tx, 1))
                    .thenAccept(small::add);
        });
        SharedMap<Integer, String> items = loader.share("share0").map("items", Integer.class, String.class);
        int itemsEach = kilobytesEach / ITEM_KILOBYTES;
        for (int commit = 0; commit < commits; commit++) {
            int first = commit * itemsEach;
            var unused = loader.client
                    .hawser()
                    .runAsync(
                            PATIENT,
                            tx -> IntStream.range(first, first + itemsEach)
                                    .forEach(key -> items.put(tx, key, "x".repeat(1_000 * ITEM_KILOBYTES))))
                    .thenAccept(large::add);
        }
        story.cluster.await(() -> large.size() == commits, Micros.ofSeconds(60), () -> "the load ends");
        story.passMillis(1_000);
    }
}
