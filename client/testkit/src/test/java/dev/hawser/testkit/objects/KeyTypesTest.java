package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hawser.Hawser;
import dev.hawser.Lease;
import dev.hawser.MappingException;
import dev.hawser.Range;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** A map or set has one type of key, and every way to use it with another throws. */
class KeyTypesTest extends TwoProcesses {
    record Picky(String block, int row, int tier) {
        Picky {
            if (block.length() == 1) {
                throw new IllegalArgumentException("too short");
            }
        }
    }

    record Slot(String block, int row, int tier) {}

    record Bay(int row, int tier) {}

    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final LocalDate DAY = LocalDate.of(2027, 2, 1);
    private static final Slot SLOT = new Slot("A", 12, 3);
    private static final List<Object> KEYS = List.of("7", 7L, new UUID(0, 7), SLOT);

    @Test
    void ofTwoProgramsThatFillAnEmptyCollectionAtOnceOnlyOneTypeWins() {
        for (Object ours : KEYS) {
            for (Object theirs : KEYS) {
                String name =
                        ours.getClass().getSimpleName() + theirs.getClass().getSimpleName();
                if (ours.equals(theirs)) {
                    assertNoConflict(put(yard, name, ours), put(yard, name, theirs));
                } else {
                    assertWrong(() -> race(put(yard, name, ours), put(yard, name, theirs)));
                    assertWrong(() -> race(add(name, ours), add(name, theirs)));
                    assertNoConflict(put(yard, "map and set " + name, ours), add("map and set " + name, theirs));
                }
            }
        }
    }

    @Test
    void oneTransactionCannotFillAMapWithTwoTypes() {
        try (Hawser stranger = cluster.connect()) {
            Share remote = stranger.remote(yard.name());
            assertWrong(() -> us.run(put(yard, "jobs", 7L).andThen(put(yard, "jobs", "7"))));
            assertWrong(() -> stranger.run(put(remote, "jobs", 7L).andThen(put(remote, "jobs", "7"))));
        }
    }

    @Test
    void norWithTwoRecords() {
        assertWrong(() -> us.run(put(yard, "slots", SLOT).andThen(put(yard, "slots", new Bay(12, 3)))));
    }

    @Test
    void ofTwoRecordsOrKindsOfDateThatRaceForAnEmptyMapOnlyOneWins() {
        List<Object> keys = List.of(SLOT, new Bay(12, 3), LocalDate.EPOCH, Instant.EPOCH);
        for (Object ours : keys) {
            for (Object theirs : keys) {
                String name =
                        ours.getClass().getSimpleName() + theirs.getClass().getSimpleName();
                if (ours.equals(theirs)) {
                    assertNoConflict(put(yard, name, ours), put(yard, name, theirs));
                } else {
                    assertWrong(() -> race(put(yard, name, ours), put(yard, name, theirs)));
                    assertWrong(() -> race(add(name, ours), add(name, theirs)));
                }
            }
        }
    }

    @Test
    void aWriteThatRacesTheRefillingOfItsMapWithAnotherRecordLoses() throws Exception {
        us.run(put(yard, "slots", SLOT));
        Consumer<Transaction> putWhileItIsEmptied = put(yard, "slots", new Slot("B", 1, 1))
                .andThen(tx -> CompletableFuture.supplyAsync(() ->
                                us.runAsync(other -> mapFor(yard, "slots", SLOT).delete(other, SLOT)))
                        .join()
                        .join());

        assertWrong(() -> race(putWhileItIsEmptied, put(yard, "slots", new Bay(12, 3))));

        assertThat(us.<List<Bay>>transact(yard.map("slots", Bay.class, String.class)::keys))
                .containsExactly(new Bay(12, 3));
    }

    @Test
    void aMapThatWasRightBecomesWrongWhenItIsRefilledWithAnotherType() throws Exception {
        try (Hawser stranger = cluster.connect()) {
            SharedMap<String, String> open = yard.map("jobs", String.class);
            SharedMap<String, String> remote = stranger.remote(yard.name()).map("jobs", String.class);
            us.run(tx -> open.put(tx, "7", "old"));
            stranger.run(tx -> remote.put(tx, "7", "older"));
            us.run(tx -> open.delete(tx, "7"));
            us.run(put(yard, "jobs", 7L));

            assertWrong(() -> open.size(us.snapshot()));
            assertWrong(() -> us.run(tx -> open.put(tx, "8", "new")));
            assertWrong(() -> stranger.run(tx -> remote.put(tx, "8", "new")));
        }
    }

    @Test
    void referencesAndLeasesCheckTheTypeToo() throws Exception {
        us.run(put(yard, "cranes", SLOT));
        try (Hawser stranger = cluster.connect()) {
            for (Hawser process : List.of(us, stranger)) {
                for (Object key : List.of("7", new Bay(12, 3))) {
                    SharedMap<Object, String> wrong = mapFor(process.remote(yard.name()), "cranes", key);
                    assertWrong(() -> process.run(wrong.ref(key)::get));
                    assertWrong(() -> process.run(tx -> wrong.ref(key).set(tx, "second")));
                    assertWrong(() -> process.run(wrong.ref(key)::delete));
                    try (Lease<String> lease = process.lease(wrong, key, PATIENCE)) {
                        assertWrong(() -> process.run(tx -> lease.tryAcquire(tx, "second")));
                        assertWrong(() -> process.run(lease::isHeld));
                    }
                }
            }
        }
    }

    @Test
    void soDoAWatchersChanges() throws Exception {
        us.run(put(yard, "cranes", 7L).andThen(add("cranes", 7L)));
        var call = new CompletableFuture<dev.hawser.Changes>();
        us.watch((now, changes) -> call.complete(changes));
        SharedMap<String, String> wrong = yard.map("cranes", String.class);

        assertWrong(() -> wrong.changes(call.join()));
        assertWrong(() -> wrong.changedKeys(call.join()));
        assertWrong(() -> wrong.changedIn(call.join()));
        assertWrong(() -> yard.set("cranes", String.class).changedElements(call.join()));
    }

    @Test
    void aRangeWithBoundsOfAnotherRecordOrOfDatesDoesNotLookEmpty() throws Exception {
        us.run(put(yard, "slots", SLOT).andThen(put(yard, "calls", "Emma")));
        LocalDate day = LocalDate.of(2027, 1, 5);
        try (Hawser mistaken = cluster.connect()) {
            Share part = mistaken.open(
                    yard.name(),
                    Range.of("slots", new Bay(12, 0), new Bay(13, 0)),
                    Range.of("calls", day, day.plusDays(1)));

            assertWrong(() -> part.map("slots", Bay.class, String.class).get(mistaken.snapshot(), new Bay(12, 3)));
            assertWrong(() -> mapFor(part, "calls", day).get(mistaken.snapshot(), day));
        }
    }

    @Test
    void norDoesItTakeAWriteIfTheMapWasFilledAfterItWasOpened() throws Exception {
        try (Hawser mistaken = cluster.connect()) {
            Share part = mistaken.open(yard.name(), Range.of("slots", new Bay(12, 0), new Bay(13, 0)));
            us.run(put(yard, "slots", SLOT));

            assertWrong(() -> mistaken.run(put(part, "slots", new Bay(12, 3))));
        }
    }

    @Test
    void norDoesItThenLookEmpty() throws Exception {
        try (Hawser mistaken = cluster.connect()) {
            Share part = mistaken.open(yard.name(), Range.of("slots", new Bay(12, 0), new Bay(13, 0)), Range.of("log"));
            us.run(put(yard, "slots", SLOT));
            // Its own commit brings its view past ours.
            mistaken.run(put(part, "log", "later"));

            assertWrong(() -> part.map("slots", Bay.class, String.class).get(mistaken.snapshot(), new Bay(12, 3)));
        }
    }

    @Test
    void aRangeThrowsJustWhileItsMapHasKeysOfAnotherFormAndNoneOfItsOwn() throws Exception {
        record Deep(int row, int tier, int depth) {}
        var deep = new Deep(99, 1, 1);
        var bay = new Bay(12, 3);
        try (Hawser ranged = cluster.connect()) {
            Share part = ranged.open(
                    yard.name(),
                    Range.of("slots", new Bay(12, 0), new Bay(13, 0)),
                    Range.of("calls", LocalDate.EPOCH, LocalDate.EPOCH.plusDays(1)),
                    Range.of("log"));
            us.run(put(yard, "slots", deep)
                    .andThen(put(yard, "calls", LocalDate.EPOCH))
                    .andThen(put(yard, "calls", "(none)")));
            ranged.run(put(part, "log", "filled"));
            assertWrong(() -> mapFor(part, "slots", bay).get(ranged.snapshot(), bay));
            assertThat(mapFor(part, "calls", LocalDate.EPOCH).get(ranged.snapshot(), LocalDate.EPOCH))
                    .isEqualTo("value");

            us.run(tx -> mapFor(yard, "slots", deep).delete(tx, deep));
            ranged.run(put(part, "slots", bay));
            assertThat(mapFor(part, "slots", bay).get(ranged.snapshot(), bay)).isEqualTo("value");
        }
    }

    @Test
    void aStrayKeyLeavesAnEmptyRangeUsableWhicheverComesFirst() throws Exception {
        for (String order : List.of("dso", "sdo", "dos", "sod", "ods", "osd")) {
            try (Hawser ranged = cluster.connect()) {
                Share part = ranged.open(yard.name(), Range.of("log"));
                SharedMap<Object, String> days = mapFor(part, order, DAY);
                var shown = new CompletableFuture<Boolean>();
                for (int step : order.chars().toArray()) {
                    if (step == 'o') {
                        ranged.open(yard.name(), Range.of(order, DAY, DAY.plusDays(1)));
                        ranged.liveQuery(now -> days.get(now, DAY) == null, shown::complete);
                    } else {
                        us.run(tx ->
                                yard.map(order, String.class).put(tx, step == 'd' ? "1970-01-01" : "default", "value"));
                    }
                    ranged.run(put(part, "log", "later"));
                }

                assertThat(days.get(ranged.snapshot(), DAY)).as(order).isNull();
                assertThat(shown).as(order).succeedsWithin(PATIENCE).isEqualTo(true);
                ranged.run(put(part, order, DAY));
            }
        }
    }

    @Test
    void aRangeTakesNoWriteOnceItsMapHasBeenRefilledInAnotherForm() throws Exception {
        try (Hawser ranged = cluster.connect()) {
            Share part = openBeforeARefill(ranged);

            assertWrong(() -> ranged.run(put(part, "calls", DAY)));
        }
    }

    @Test
    void norCanItThenBeRead() throws Exception {
        try (Hawser ranged = cluster.connect()) {
            Share part = openBeforeARefill(ranged);

            assertWrong(() -> mapFor(part, "calls", DAY).get(ranged.snapshot(), DAY));
        }
    }

    private Share openBeforeARefill(Hawser ranged) throws Exception {
        Share part = ranged.open(yard.name(), Range.of("calls", DAY, DAY.plusDays(1)), Range.of("log"));
        ranged.run(put(part, "calls", DAY));
        us.run(put(yard, "calls", "Emma")
                .andThen(tx -> yard.map("calls", String.class).delete(tx, DAY.toString())));
        ranged.run(put(part, "log", "later"));
        return part;
    }

    @Test
    void aFirstKeyThatThisVersionCannotBuildLeavesTheOthersUsable() throws Exception {
        enum Zone {
            EXPORT
        }
        record Known(Zone zone, int row, int tier) {}
        us.run(put(yard, "slots", SLOT));
        try (Hawser stranger = cluster.connect()) {
            for (Hawser process : List.of(us, stranger)) {
                for (Object key : List.of(new Known(Zone.EXPORT, 1, 1), new Picky("IMPORT", 1, 1))) {
                    SharedMap<Object, String> slots = mapFor(process.remote(yard.name()), "slots", key);
                    process.run(tx -> slots.put(tx, key, "box"));
                    assertThat(process.<String>transact(tx -> slots.require(tx, key)))
                            .isEqualTo("box");
                }
            }
        }
    }

    @Test
    void aTimeThatAnotherLanguageHasSpelledItsOwnWayIsNeitherListedNorMissed() throws Exception {
        LocalDateTime ten = LocalDateTime.of(2027, 1, 5, 10, 0);
        Instant noon = Instant.parse("2027-01-05T12:00:00Z");
        assertNamed("2027-01-05T10:00:00", ten, ten.minusDays(1));
        assertNamed("10:00:00.000", ten.toLocalTime(), LocalTime.MIDNIGHT);
        assertNamed("2027-01-05T12:00:00.000Z", noon, Instant.EPOCH);
    }

    @Test
    void aFirstKeyInAnotherSpellingBlocksNoOther() throws Exception {
        LocalDateTime later = LocalDateTime.of(2027, 1, 6, 10, 0);
        us.run(put(yard, "times", "2027-01-05T10:00:00"));

        us.run(put(yard, "times", later));
        try (Hawser stranger = cluster.connect()) {
            stranger.run(put(stranger.remote(yard.name()), "times", later.plusDays(1)));
        }

        SharedMap<Object, String> times = mapFor(yard, "times", later);
        assertThat(us.<Integer>transact(tx -> times.scan(tx, later, null, 5).size()))
                .isEqualTo(2);
    }

    private void assertNamed(String odd, Object key, Object earlier) throws Exception {
        String name = key.getClass().getSimpleName();
        SharedMap<Object, String> times = mapFor(yard, name, key);
        us.run(put(yard, name, odd).andThen(put(yard, name, earlier)));

        assertThatThrownBy(() -> times.keys(us.snapshot())).hasMessageContaining(odd);
        assertThatThrownBy(() -> times.get(us.snapshot(), key)).hasMessageContaining(odd);
        assertThatThrownBy(() -> us.run(put(yard, name, key))).hasMessageContaining(odd);
        assertThat(times.get(us.snapshot(), earlier)).isEqualTo("value");
        try (Hawser stranger = cluster.connect()) {
            Share remote = stranger.remote(yard.name());
            assertThatThrownBy(() -> stranger.run(put(remote, name, key))).hasMessageContaining(odd);
            assertThatThrownBy(() -> stranger.fetch(now -> times.get(now, key))).hasMessageContaining(odd);
        }
    }

    @Test
    void anInstantThatIsSpelledWithAnOffsetIsNotBookedAgain() throws Exception {
        Instant noon = Instant.parse("2027-01-05T12:00:00Z");
        String odd = "2027-01-06T01:45:00+13:45";
        assertNamed(odd, noon, Instant.EPOCH);

        try (Hawser stranger = cluster.connect()) {
            Share remote = stranger.remote(yard.name());
            assertThatThrownBy(() -> stranger.run(tx -> IntStream.range(-50, 50)
                            .forEach(i ->
                                    put(remote, "Instant", noon.plusSeconds(i)).accept(tx))))
                    .hasMessageContaining(odd);
            assertThatThrownBy(() ->
                            stranger.run(tx -> mapFor(remote, "Instant", noon).get(tx, noon)))
                    .hasMessageContaining(odd);
            Share part = stranger.open(yard.name(), Range.of("Instant", noon, noon.plusSeconds(1)));
            assertThatThrownBy(() -> stranger.run(put(part, "Instant", noon))).hasMessageContaining(odd);
            assertThatThrownBy(() -> mapFor(part, "Instant", noon).get(stranger.snapshot(), noon))
                    .hasMessageContaining(odd);
        }
        us.run(tx -> {
            yard.map("Instant", String.class).delete(tx, odd);
            put(yard, "Instant", noon).accept(tx);
        });
    }

    @Test
    void aLiveQueryRunsAgainWhenTheWrongKeyIsRemoved() throws Exception {
        us.run(put(yard, "owners", "17"));
        var first = new CompletableFuture<Throwable>();
        var result = new CompletableFuture<List<Long>>();
        SharedMap<Long, String> owners = yard.map("owners", Long.class, String.class);
        us.liveQuery(
                now -> {
                    first.complete(catchThrowable(() -> owners.keys(now)));
                    return owners.keys(now);
                },
                result::complete);
        assertThat(first.join()).isInstanceOf(MappingException.class);

        us.run(tx -> yard.map("owners", String.class).delete(tx, "17"));

        assertThat(result).succeedsWithin(PATIENCE).isEqualTo(List.of());
    }

    @Test
    void aBodyDoesNotThrowForAWrongKeyThatHasBeenRemovedSinceItsSnapshot() throws Exception {
        us.run(put(yard, "owners", "17"));

        us.run(tx -> {
            CompletableFuture.supplyAsync(() -> them.runAsync(
                            theirs -> yard.map("owners", String.class).delete(theirs, "17")))
                    .join()
                    .join();
            put(yard, "owners", 17L).accept(tx);
        });

        assertThat(mapFor(yard, "owners", 17L).keys(us.snapshot())).containsExactly(17L);
    }

    @SuppressWarnings("unchecked") // It is only given keys of that class.
    private static Class<Object> classOf(Object key) {
        return (Class<Object>) key.getClass();
    }

    private static SharedMap<Object, String> mapFor(Share share, String name, Object key) {
        return share.map(name, classOf(key), String.class);
    }

    private static Consumer<Transaction> put(Share share, String name, Object key) {
        return tx -> mapFor(share, name, key).put(tx, key, "value");
    }

    private Consumer<Transaction> add(String name, Object element) {
        return tx -> yard.set(name, classOf(element)).add(tx, element);
    }

    private static void assertWrong(ThrowingCallable use) {
        assertThatThrownBy(use).isInstanceOf(MappingException.class);
    }
}
