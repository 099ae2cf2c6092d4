package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Added;
import dev.hawser.DroppedFields;
import dev.hawser.Hawser;
import dev.hawser.MappingException;
import dev.hawser.Range;
import dev.hawser.Required;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.StoredAs;
import dev.hawser.Transaction;
import dev.hawser.Update;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A change to a record or a key either keeps the meaning of what is stored, or throws. */
class ChangedRecordsTest extends TwoProcesses {
    record Box(String number, int weightKg) {}

    record Slot(String block, int row, int tier) {}

    record Reordered(String block, int tier, int row) {}

    @Test
    void theFirstStepOfADeploymentRefusesNothingAndTheSecondLosesNothing() throws Exception {
        record First(String number) {}
        record Second(
                String number,
                @Added int tier,
                @Added List<String> seals,
                @Added String owner,
                @Added String payer) {
            Second {
                owner = Objects.requireNonNullElse(owner, "Harborline");
                payer = Objects.requireNonNullElse(payer, owner);
            }
        }
        SharedMap<String, First> older = yard.map("boxes", First.class);
        SharedMap<String, Second> newer = yard.map("boxes", Second.class);

        us.run(tx -> newer.put(tx, "a", new Second("X", 0, List.of(), "Harborline", "Harborline")));
        us.run(tx -> newer.update(tx, "a", Update.set("tier", 0).onlyIf("tier", 0)));
        us.run(tx -> {
            older.put(tx, "b", new First(older.require(tx, "a").number()));
            older.delete(tx, "a");
        });

        for (Second filled : List.of(
                new Second("X", 1, List.of(), "Harborline", "Harborline"),
                new Second("X", 0, List.of("S"), "Harborline", "Harborline"),
                new Second("X", 0, List.of(), "Acme", "Acme"),
                new Second("X", 0, List.of(), "Acme", "Harborline"))) {
            us.run(tx -> newer.put(tx, "b", filled));
            assertFails(us, tx -> older.delete(tx, "b"), "unknown fields");
            assertThat(newer.get(us.snapshot(), "b")).isEqualTo(filled);
        }
    }

    @Test
    void anAddedFieldCannotBeRequired() {
        record Both(@Added @Required String owner) {}

        assertThatThrownBy(() -> yard.map("boxes", Both.class)).hasMessageContainingAll("owner", "@Added", "@Required");
    }

    @Test
    void aFieldThatWasRenamedOrMisspeltIsNotReadAsZero() throws Exception {
        record Renamed(String number, int grossKg) {}
        record Listed(String number, List<Integer> weights) {}
        SharedMap<String, Renamed> renamed = yard.map("boxes", Renamed.class);
        us.run(tx -> yard.map("boxes", Box.class).put(tx, "a", new Box("X", 21_000)));

        assertFails(us, tx -> renamed.get(tx, "a"), "boxes/a", "grossKg", "[weightKg]", "@StoredAs", "@Added");
        assertFails(us, tx -> yard.map("boxes", Listed.class).get(tx, "a"), "weights", "[weightKg]");
        assertFails(us, tx -> renamed.update(tx, "a", Update.add("grossKg", 5)), "grossKg", "[weightKg]");
        assertFails(us, tx -> renamed.update(tx, "a", Update.set("number", "Y").onlyIf("grossKg", 0)), "grossKg");
    }

    @Test
    void eachAnnotationThatTheErrorNamesMakesItReadable() throws Exception {
        record Kept(String number, @StoredAs("weightKg") int grossKg) {}
        record Fresh(String number, @Added int tier) {}
        @DroppedFields("weightKg")
        record Replaced(String number, int tier) {}
        record Longer(String number, int weightKg, int tier) {}
        us.run(tx -> yard.map("boxes", Box.class).put(tx, "a", new Box("X", 21_000)));

        assertThat(yard.map("boxes", Kept.class).get(us.snapshot(), "a")).isEqualTo(new Kept("X", 21_000));
        assertThat(yard.map("boxes", Fresh.class).get(us.snapshot(), "a")).isEqualTo(new Fresh("X", 0));
        assertThat(yard.map("boxes", Replaced.class).get(us.snapshot(), "a")).isEqualTo(new Replaced("X", 0));
        assertThat(yard.map("boxes", Longer.class).get(us.snapshot(), "a")).isEqualTo(new Longer("X", 21_000, 0));
    }

    @Test
    void aKeyWhoseComponentsWereReorderedNamesNoOtherEntry() throws Exception {
        us.run(tx -> {
            yard.map("slots", Slot.class, String.class).put(tx, new Slot("A", 1, 2), "X");
            yard.set("taken", Slot.class).add(tx, new Slot("A", 1, 2));
        });
        var other = new Reordered("A", 1, 2);

        try (Hawser stranger = cluster.connect();
                Hawser partial = cluster.connect()) {
            List<Hawser> processes = List.of(us, stranger, partial);
            List<Share> shares = List.of(
                    yard,
                    stranger.remote(yard.name()),
                    partial.open(yard.name(), Range.of("slots"), Range.of("taken")));
            for (int i = 0; i < shares.size(); i++) {
                Share share = shares.get(i);
                SharedMap<Reordered, String> slots = share.map("slots", Reordered.class, String.class);
                for (Consumer<Transaction> use : List.<Consumer<Transaction>>of(
                        tx -> slots.get(tx, other),
                        tx -> slots.put(tx, other, "Y"),
                        tx -> slots.delete(tx, other),
                        tx -> slots.ref(other).get(tx),
                        slots::keys,
                        tx -> share.set("taken", Reordered.class).contains(tx, other))) {
                    assertFails(processes.get(i), use, "[block, row, tier]", "[block, tier, row]");
                }
                assertThatThrownBy(() -> stranger.fetch(slots::keys)).isInstanceOf(MappingException.class);
            }
        }
        assertThatThrownBy(
                        () -> yard.map("slots", Reordered.class, String.class).get(us.snapshot(), other))
                .isInstanceOf(MappingException.class);
    }

    @Test
    void aKeysComponentsMayBeRenamed() throws Exception {
        record Renamed(String block, int bay, int tier) {}
        us.run(tx -> yard.map("slots", Slot.class, String.class).put(tx, new Slot("A", 1, 2), "X"));

        us.run(tx -> yard.map("slots", Renamed.class, String.class).put(tx, new Renamed("A", 1, 3), "Y"));

        assertThat(yard.map("slots", Slot.class, String.class).keys(us.snapshot()))
                .containsExactly(new Slot("A", 1, 2), new Slot("A", 1, 3));
    }

    @Test
    void ofTwoOrdersThatRaceForAnEmptyMapOnlyOneWins() {
        assertThatThrownBy(() -> race(
                        tx -> yard.map("slots", Reordered.class, String.class).put(tx, new Reordered("A", 1, 2), "Y"),
                        tx -> yard.map("slots", Slot.class, String.class).put(tx, new Slot("A", 1, 2), "X")))
                .isInstanceOf(MappingException.class);

        assertThat(yard.map("slots", Slot.class, String.class).values(us.snapshot()))
                .containsExactly("X");
    }

    private static void assertFails(Hawser process, Consumer<Transaction> body, String... parts) {
        assertThatThrownBy(() -> process.run(body))
                .isInstanceOf(MappingException.class)
                .hasMessageContainingAll(parts);
    }
}
