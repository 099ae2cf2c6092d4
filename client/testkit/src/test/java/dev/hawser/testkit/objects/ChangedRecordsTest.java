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
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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
                @Added @Nullable String owner,
                @Added @Nullable String payer) {
            Second {
                seals = List.copyOf(seals);
            }
        }
        SharedMap<String, First> older = yard.map("boxes", First.class);
        SharedMap<String, Second> newer = yard.map("boxes", Second.class);

        us.run(tx -> newer.put(tx, "a", new Second("X", 0, List.of(), null, null)));
        us.run(tx -> newer.update(tx, "a", Update.set("tier", 0).onlyIf("tier", 0)));
        us.run(tx -> {
            older.put(tx, "b", new First(older.require(tx, "a").number()));
            older.delete(tx, "a");
        });

        for (Second filled : List.of(
                new Second("X", 1, List.of(), null, null),
                new Second("X", 0, List.of("S"), null, null),
                new Second("X", 0, List.of(), "Acme", null),
                new Second("X", 0, List.of(), null, ""))) {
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
    void norIsATextOrANestedRecordReadAsNull() throws Exception {
        record Place(int berth) {}
        record Stop(int hour, String port, Place place) {}
        record Harbour(int hour, String harbour, Place place) {}
        record Spot(int hour, String port, Place spot) {}
        us.run(tx -> yard.map("stops", Stop.class).put(tx, "a", new Stop(1, "Oslo", new Place(2))));

        SharedMap<String, Harbour> harbours = yard.map("stops", Harbour.class);
        assertFails(us, tx -> harbours.get(tx, "a"), "harbour", "[port]", "@StoredAs", "@Nullable");
        assertFails(us, tx -> harbours.update(tx, "a", Update.set("hour", 2).onlyIf("harbour", null)), "harbour");
        assertFails(us, tx -> yard.map("stops", Spot.class).get(tx, "a"), "spot", "[place]");
    }

    @Test
    void aNullIsReadIfItIsDeclaredOrNoUnknownFieldCanHoldIt() throws Exception {
        record Declared(String number, @Nullable String note) {}
        record Dated(
                String number,
                LocalDate day,
                Duration stay,
                Locale locale,
                BigInteger grams,
                DayOfWeek weekday,
                Slot slot) {}
        record Owned(String number, String owner, BigDecimal fee) {}
        us.run(tx -> yard.map("boxes", Owned.class).put(tx, "a", new Owned("X", "Acme & Co", new BigDecimal("0.5"))));

        assertThat(yard.map("boxes", Declared.class).get(us.snapshot(), "a")).isEqualTo(new Declared("X", null));
        assertThat(yard.map("boxes", Dated.class).require(us.snapshot(), "a"))
                .hasAllNullFieldsOrPropertiesExcept("number");
    }

    @Test
    void aDefaultThatRestsOnAnotherAddedFieldIsRefusedBeforeThatIsFilled() {
        record Hazard(
                String number, @Added String code, @Added boolean isHazardous) {
            @SuppressWarnings("UnusedMethod") // The mapper calls it.
            Hazard {
                isHazardous = isHazardous || code != null;
            }
        }

        assertThatThrownBy(() -> yard.map("boxes", Hazard.class)).hasMessageContaining("Hazard.isHazardous");
    }

    @Test
    void aDefaultThatNoSampleShowsIsRefusedByTheFirstWriteOrRead() throws Exception {
        record Strict(String number, @Added String owner) {
            Strict {
                if (!number.startsWith("MSKU")) {
                    throw new IllegalArgumentException("no number");
                }
                owner = Objects.requireNonNullElse(owner, "Harborline");
            }
        }
        record First(String number) {}
        us.run(tx -> yard.map("boxes", First.class).put(tx, "a", new First("MSKU1")));
        SharedMap<String, Strict> boxes = yard.map("boxes", Strict.class);

        assertFails(us, tx -> boxes.put(tx, "b", new Strict("MSKU2", "Acme")), "Strict.owner", "ownerOrDefault()");
        assertFails(us, tx -> boxes.get(tx, "a"), "Strict.owner", "ownerOrDefault()");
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
