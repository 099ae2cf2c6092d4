package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.KeyOccupiedException;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Plain calls that would destroy data throw, and each has an explicit form. */
class NothingLostInSilenceTest extends TwoProcesses {
    @Test
    void aMoveOntoAnOccupiedKeyThrowsUnlessThatIsDeletedFirst() throws Exception {
        SharedMap<String, String> bay = yard.map("bay", String.class);
        us.run(tx -> Map.of("1", "A", "2", "B").forEach((key, box) -> bay.put(tx, key, box)));

        us.run(tx -> {
            assertThatThrownBy(() -> bay.moveTo(tx, "1", bay, "2")).isInstanceOf(KeyOccupiedException.class);
            assertThat(bay.moveTo(tx, "1", bay, "1")).isTrue();
            assertThat(bay.moveTo(tx, "3", bay, "2")).isFalse();
        });
        assertThat(bay.entries(us.snapshot())).isEqualTo(Map.of("1", "A", "2", "B"));

        us.run(tx -> {
            bay.delete(tx, "2");
            bay.moveTo(tx, "1", bay, "2");
        });
        assertThat(bay.entries(us.snapshot())).isEqualTo(Map.of("2", "A"));
    }

    @Test
    void aMoveThrowsIfAnotherProcessFillsItsTargetMeanwhile() throws Exception {
        SharedMap<String, String> bay = yard.map("bay", String.class);
        SharedMap<String, String> deck = berth.map("deck", String.class);
        us.run(tx -> bay.put(tx, "1", "A"));

        assertOccupiedAfter(tx -> bay.moveTo(tx, "1", deck), tx -> deck.put(tx, "1", "B"));

        assertThat(us.<List<String>>transact(tx -> List.of(bay.require(tx, "1"), deck.require(tx, "1"))))
                .containsExactly("A", "B");
    }

    @Test
    void anInsertionUnderAnIdThatIsTakenThrowsUnlessThatIsRemovedFirst() throws Exception {
        SharedList<String> jobs = yard.list("jobs", String.class);

        assertOccupiedAfter(tx -> jobs.append(tx, "1", "ours"), tx -> jobs.append(tx, "1", "theirs"));
        assertThatThrownBy(() -> us.run(tx -> jobs.insertBefore(tx, "1", "1", "ours")))
                .isInstanceOf(KeyOccupiedException.class);
        assertThat(jobs.values(us.snapshot())).containsExactly("theirs");

        us.run(tx -> {
            jobs.remove(tx, "1");
            jobs.insertAfter(tx, "0", "1", "ours");
        });
        assertThat(jobs.values(us.snapshot())).containsExactly("ours");
    }

    @Test
    void aBodyReadsASnapshotOnlyIfItSaysSo() throws Exception {
        SharedMap<String, Integer> counts = yard.map("counts", Integer.class);
        us.run(tx -> counts.put(tx, "k", 1));
        Snapshot earlier = us.snapshot();

        List<Consumer<Transaction>> mistakes = List.of(
                tx -> us.snapshot(),
                tx -> them.snapshot(),
                tx -> counts.get(earlier, "k"),
                tx -> counts.ref("k").get(earlier),
                tx -> counts.index(count -> count).find(earlier, 1),
                tx -> yard.counter("lifts").get(earlier),
                tx -> yard.inspector().collections(earlier));
        mistakes.forEach(mistake -> assertThatThrownBy(() -> us.run(mistake))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("unchecked()"));

        us.run(tx ->
                counts.put(tx, "copy", counts.require(earlier.unchecked(), "k") + counts.require(tx.unchecked(), "k")));
        assertThat(counts.get(us.snapshot(), "copy")).isEqualTo(2);
    }

    /** Has the rival commit between the first run of our body and its commit. */
    private void assertOccupiedAfter(Consumer<Transaction> ours, Consumer<Transaction> rival) {
        assertThatThrownBy(() -> us.run(tx -> {
                    ours.accept(tx);
                    CompletableFuture.supplyAsync(() -> them.runAsync(rival).join(), task -> new Thread(task).start())
                            .join();
                }))
                .isInstanceOf(KeyOccupiedException.class);
    }
}
