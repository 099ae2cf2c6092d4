package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.MappingException;
import dev.hawser.Records;
import dev.hawser.SharedMap;
import dev.hawser.SharedSet;
import dev.hawser.Snapshot;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Sealed interfaces as values, and enums, dates and records as keys. */
class TypesTest extends TwoProcesses {
    sealed interface Job {
        record Lift(String box, @Nullable String crane) implements Job {}

        record Pause(int minutes) implements Job {}

        sealed interface Compound extends Job {}

        record Batch(List<Job> jobs) implements Compound {}
    }

    sealed interface OldJob {
        record Lift(String box) implements OldJob {}

        record Batch(List<OldJob> jobs) implements OldJob {}

        record Unknown() implements OldJob {}
    }

    sealed interface StrictJob {
        record Lift(String box) implements StrictJob {}
    }

    enum Side {
        STARBOARD,
        PORT
    }

    private static final Job LIFT = new Job.Lift("X", "north");
    private static final Job PAUSE = new Job.Pause(5);

    @Test
    void anOldProgramSwapsAndNestsRecordsThatItLacks() throws Exception {
        SharedMap<String, OldJob> older = yard.map("jobs", OldJob.class);
        us.run(tx -> {
            jobs().put(tx, "a", LIFT);
            jobs().put(tx, "b", PAUSE);
        });
        us.run(tx -> {
            List<OldJob> both = older.values(tx);
            assertThat(both).containsExactly(new OldJob.Lift("X"), new OldJob.Unknown());
            older.put(tx, "a", both.get(1));
            older.put(tx, "b", both.get(0));
            older.put(tx, "c", Records.asNew(new OldJob.Batch(both)));
        });

        assertThat(jobs().values(us.snapshot())).containsExactly(PAUSE, LIFT, new Job.Batch(List.of(LIFT, PAUSE)));
        assertThatThrownBy(() -> yard.map("jobs", StrictJob.class).get(us.snapshot(), "a"))
                .hasMessageContainingAll("jobs/a", "Pause", "Unknown()");
    }

    @Test
    void aBuiltChoiceIsRefusedOverUnknownFieldsAndReplacesOtherwiseEvenInARace() throws Exception {
        SharedMap<String, OldJob> older = yard.map("jobs", OldJob.class);
        us.run(tx -> jobs().put(tx, "a", LIFT));
        for (OldJob built : List.of(new OldJob.Lift("Y"), new OldJob.Batch(List.of()), new OldJob.Unknown())) {
            assertThatThrownBy(() -> us.run(tx -> older.put(tx, "a", built))).isInstanceOf(MappingException.class);
        }
        us.run(tx -> older.put(tx, "a", Records.with(older.require(tx, "a"), "box", "Y")));
        assertThat(jobs().get(us.snapshot(), "a")).isEqualTo(new Job.Lift("Y", "north"));

        assertNoConflict(tx -> jobs().put(tx, "b", PAUSE), tx -> jobs().put(tx, "b", LIFT));
        assertThat(json("jobs", "b")).isEqualTo("{\"$type\":\"Pause\",\"minutes\":5}");
    }

    @Test
    void aChoiceThatAVersionLacksIsRemovedOnlyByDiscard() throws Exception {
        us.run(tx -> jobs().put(tx, "a", new Job.Batch(List.of())));
        SharedMap<String, StrictJob> strict = yard.map("jobs", StrictJob.class);

        assertThatThrownBy(() -> race(tx -> strict.delete(tx, "b"), tx -> jobs().put(tx, "b", PAUSE)))
                .hasMessageContainingAll("jobs/b", "minutes", "discard");
        assertThatThrownBy(() -> us.run(tx -> yard.map("jobs", OldJob.class).delete(tx, "b")))
                .hasMessageContainingAll("jobs/b", "minutes", "discard");
        us.run(tx -> strict.discard(tx, "a"));

        assertThat(jobs().entries(us.snapshot())).containsOnlyKeys("b");
    }

    @Test
    void keysComeBackEqualAndInOrder() throws Exception {
        record Place(String block, int row) {}
        record Visit(Place place, Side side, LocalDate day, UUID id) {}
        Instant noon = Instant.parse("2027-01-05T12:00:00Z");
        LocalDateTime local = LocalDateTime.of(2027, 1, 5, 12, 0);
        LocalDate day = local.toLocalDate();

        assertOrder(Side.class, List.of(Side.PORT, Side.STARBOARD));
        assertOrder(LocalDate.class, List.of(day.withYear(999), day, day.plusMonths(10)));
        assertOrder(YearMonth.class, List.of(YearMonth.of(27, 2), YearMonth.of(2027, 1), YearMonth.of(2027, 10)));
        assertOrder(Instant.class, List.of(noon.minusNanos(1), noon, noon.plusNanos(1), noon.plusMillis(1)));
        assertOrder(
                LocalDateTime.class,
                List.of(local, local.plusNanos(1), local.plusNanos(1_000_000), local.plusSeconds(1)));
        assertOrder(
                Place.class,
                List.of(
                        new Place("", 0),
                        new Place("A", -300),
                        new Place("A", 2),
                        new Place("A", 256),
                        new Place("A\0", -1),
                        new Place("A\1", -2),
                        new Place("A\2", -3),
                        new Place("Å", -4)));
        assertOrder(
                Visit.class,
                List.of(
                        new Visit(new Place("A", 1), Side.STARBOARD, day, new UUID(0, 1)),
                        new Visit(new Place("A", 2), Side.PORT, day, new UUID(0, 0))));
        assertThat(json("Place-map", "[A, 256]")).isEqualTo("3");
    }

    @Test
    @SuppressWarnings("NullAway")
    void keysThatDoNotFitAreExplained() throws Exception {
        record Place(String block, int row) {}
        record Tiered(String block, int row, int tier) {}
        record Measured(double metres) {}
        Snapshot now = us.snapshot();
        SharedSet<Place> places = yard.set("places", Place.class);

        assertThatThrownBy(() -> yard.set("x", Measured.class)).hasMessageContaining("double cannot be a key");
        assertThatThrownBy(() -> places.contains(now, new Place(null, 1))).hasMessageContaining("The block of the key");
        assertThatThrownBy(() -> yard.set("days", LocalDate.class).contains(now, LocalDate.MAX))
                .hasMessageContaining("0 to 9999");

        us.run(tx -> places.add(tx, new Place("A", 1)));
        assertThatThrownBy(() -> yard.set("places", Tiered.class).contains(us.snapshot(), new Tiered("A", 1, 1)))
                .hasMessageContainingAll("places/[A, 1]", "too few parts");
    }

    private <K> void assertOrder(Class<K> type, List<K> rising) throws Exception {
        SharedMap<K, Integer> map = yard.map(type.getSimpleName() + "-map", type, Integer.class);
        SharedSet<K> set = yard.set(type.getSimpleName() + "-set", type);
        us.run(tx -> rising.forEach(key -> {
            map.put(tx, key, rising.indexOf(key));
            set.add(tx, key);
        }));
        assertThat(map.keys(us.snapshot())).isEqualTo(rising);
        assertThat(set.elements(us.snapshot())).isEqualTo(rising);
        assertThat(map.scan(us.snapshot(), rising.get(1), null, 1)).containsExactly(Map.entry(rising.get(1), 1));
    }

    private @Nullable String json(String collection, String key) {
        return Objects.requireNonNull(yard.inspector().item(us.snapshot(), collection, key))
                .json();
    }

    private SharedMap<String, Job> jobs() {
        return yard.map("jobs", Job.class);
    }
}
