package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.FeedCommit;
import dev.hawser.Hawser;
import dev.hawser.HistoryQuery;
import dev.hawser.MappingException;
import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.Transaction;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The calls that read a part of a collection or of the history give what is left of the whole. */
class PartsTest extends TwoProcesses {
    record Slot(String block, int row, UUID id) {}

    @Test
    void aSliceIsAPartOfTheEntriesInEveryContext() throws Exception {
        var random = new Random(1);
        us.run(tx -> IntStream.range(0, 3_000).forEach(i -> jobsIn(yard).append(tx, "j" + i, i)));
        try (Hawser stranger = cluster.connect()) {
            SharedList<Integer> remote = jobsIn(stranger.remote(yard.name()));
            for (int round = 0; round < 30; round++) {
                int from = round == 0 ? 3_000 : random.nextInt(3_100);
                int count = round == 1 ? Integer.MAX_VALUE : random.nextInt(300);
                String moved = "j" + random.nextInt(3_000);
                Consumer<ReadContext> compare =
                        context -> assertThat(remote.slice(context, from, count).entrySet())
                                .containsExactlyElementsOf(remote.entries(context).entrySet().stream()
                                        .skip(from)
                                        .limit(count)
                                        .toList());
                compare.accept(us.snapshot());
                stranger.fetch(now -> {
                    compare.accept(now);
                    return true;
                });
                (round % 2 == 0 ? us : stranger).run(tx -> {
                    remote.moveBefore(tx, moved, "j" + from);
                    compare.accept(tx);
                });
            }
        }
        assertThatThrownBy(() -> jobsIn(yard).slice(us.snapshot(), -1, 5)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aSliceConflictsOnlyWithWhatCouldChangeIt() throws Exception {
        us.run(tx -> IntStream.range(0, 10).forEach(i -> jobsIn(yard).append(tx, "j" + i, i)));
        Consumer<Transaction> ours = tx -> berth.map("seen", String.class)
                .put(tx, "a", jobsIn(yard).slice(tx, 2, 2).toString());

        assertNoConflict(ours, tx -> jobsIn(yard).replace(tx, "j8", 80));
        assertConflict(ours, tx -> jobsIn(yard).replace(tx, "j3", 30));
        assertConflict(ours, tx -> jobsIn(yard).remove(tx, "j0"));
    }

    @Test
    void getAllTakesKeysBeyondOneRoundTripAndThrowsForTheWrongType() throws Exception {
        List<Integer> keys = IntStream.range(-100, 6_000).boxed().toList();
        us.run(tx -> IntStream.range(0, 6_000)
                .forEach(i -> yard.map("texts", Integer.class, String.class)
                        .put(tx, i, "x".repeat(i < 200 ? 5_000 : i % 9))));
        try (Hawser stranger = cluster.connect()) {
            Share remote = stranger.remote(yard.name());
            var texts = remote.map("texts", Integer.class, String.class);

            assertThat(stranger.fetch(now -> texts.getAll(now, keys)).equals(texts.entries(us.snapshot())))
                    .isTrue();
            stranger.run(tx -> {
                texts.delete(tx, 1);
                texts.put(tx, -1, "new");
                assertThat(texts.getAll(tx, List.of(2, 1, -1, -2)).keySet()).containsExactly(2, -1);
            });
            assertThatThrownBy(() -> stranger.fetch(
                            now -> remote.map("texts", String.class).getAll(now, List.of("3", "4"))))
                    .isInstanceOf(MappingException.class);
        }
    }

    @Test
    void aSearchOfTheHistoryFindsEveryKindOfKey() throws Exception {
        var id = UUID.randomUUID();
        var slot = new Slot("a, \"b\"\n", -7, id);
        us.run(tx -> {
            yard.map("slots", Slot.class, String.class).put(tx, slot, "x");
            yard.map("slots", Slot.class, String.class).put(tx, new Slot("c", 1, id), "x");
            yard.set("ids", UUID.class).add(tx, id);
            yard.map("bays", Long.class, String.class).put(tx, -12L, "x");
            yard.map("names", String.class).put(tx, "ΟΔΟΣ", "x");
            yard.map("names", String.class).put(tx, "", "x");
            yard.queue("gate", String.class).append(tx, "x");
            yard.counter("moves").add(tx, 1);
            jobsIn(yard).append(tx, "j1", 1);
        });
        var all = HistoryQuery.of(yard.name());
        var changes = us.history(all).toList().get(0).changes();

        assertThat(changes).hasSize(10).allSatisfy(change -> {
            assertThat(changesOf(all.key(change.key()))).contains(change.toString());
            assertThat(changesOf(all.collection(change.collection()).key(change.key())))
                    .contains(change.toString());
        });
        for (Object key : List.of(slot, id, id.toString().toUpperCase(Locale.ROOT), -12L)) {
            assertThat(changesOf(all.key(key))).hasSize(1);
        }
    }

    private List<String> changesOf(HistoryQuery query) {
        return us.history(query)
                .map(FeedCommit::changes)
                .flatMap(List::stream)
                .map(Object::toString)
                .toList();
    }

    private static SharedList<Integer> jobsIn(Share share) {
        return share.list("jobs", Integer.class);
    }
}
