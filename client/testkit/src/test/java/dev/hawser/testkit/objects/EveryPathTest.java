package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hawser.Hawser;
import dev.hawser.MappingException;
import dev.hawser.Range;
import dev.hawser.Records;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionAbortedException;
import dev.hawser.Update;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An older program's writes mean the same in an open share, in a range and in a share that is not open, and lose nothing of a newer one's. */
class EveryPathTest extends TwoProcesses {
    record Newer(
            String number,
            BigDecimal fee,
            double latitude,
            List<Double> readings,
            @Nullable String owner) {}

    record Older(String number, int fee, float latitude, List<Float> readings) {}

    record Ship(String name, int bays) {}

    private static final double LATITUDE = 51.949597123;

    /** Each has one thing that the older program cannot see. */
    private static final Map<String, Newer> STORED = Map.of(
            "owned", owned("owned"),
            "digits", new Newer("digits", BigDecimal.ONE, LATITUDE, List.of(), null),
            "scale", new Newer("scale", new BigDecimal("1.00"), (float) LATITUDE, List.of(), null),
            "series", new Newer("series", BigDecimal.ONE, (float) LATITUDE, List.of(LATITUDE), null));

    /** A map, a queue and a list of one name, as the older program uses them in a transaction. */
    private record Use(Transaction tx, Share share, String name) {
        SharedMap<String, Older> map() {
            return share.map(name, Older.class);
        }

        void put(String key, String number) {
            map().put(tx, key, built(number));
        }

        void putCopy(String key) {
            Older read = map().get(tx, key);
            if (read != null) {
                map().put(tx, key, Records.with(read, "fee", 1));
            }
        }

        void update(String key, Update update) {
            map().update(tx, key, update);
        }
    }

    private static Map<String, Consumer<Use>> writes() {
        Map<String, Consumer<Use>> writes = new TreeMap<>();
        STORED.keySet().forEach(key -> writes.put("put " + key, it -> it.put(key, key)));
        STORED.keySet().forEach(key -> writes.put("change " + key, it -> it.putCopy(key)));
        writes.put("put new", it -> it.map().put(it.tx, "owned", Records.asNew(built("new"))));
        writes.put("discard", it -> it.map().discard(it.tx, "owned"));
        Stream.of("owned", "queued", "listed")
                .forEach(number -> writes.put("copy " + number, it -> it.put("copy of " + number, number)));
        writes.put("delete", it -> it.map().delete(it.tx, "owned"));
        writes.put("overwrite", it -> it.map().overwrite(it.tx, "owned", built("new")));
        writes.put("poll", it -> it.share.queue(it.name, Older.class).poll(it.tx));
        writes.put(
                "overwrite in list", it -> it.share.list(it.name, Older.class).overwrite(it.tx, "1", built("new")));
        writes.put("set digits", it -> it.update("digits", Update.set("latitude", (float) LATITUDE)));
        writes.put("set scale", it -> it.update("scale", Update.set("fee", 1)));
        writes.put("max scale", it -> it.update("scale", Update.max("fee", 0)));
        writes.put("set series", it -> it.update("series", Update.set("readings", List.of((float) LATITUDE, 2f))));
        writes.put(
                "set unrelated",
                it -> it.share.map(it.name, Ship.class).update(it.tx, "digits", Update.set("bays", 1)));
        return writes;
    }

    @Test
    void eachPairOfWritesHasOneResultAndKeepsWhatItsWriterCannotSee() throws Exception {
        Map<String, Consumer<Use>> pairs = new TreeMap<>();
        writes().forEach((first, one) ->
                writes().forEach((second, other) -> pairs.put(first + ", " + second, one.andThen(other))));
        Share third = us.create("third/" + UUID.randomUUID());
        for (Share share : List.of(yard, berth, third)) {
            us.run(tx -> pairs.keySet().forEach(name -> stock(tx, share, name)));
        }
        try (Hawser older = cluster.connect()) {
            Range[] ranges = pairs.keySet().stream().map(Range::of).toArray(Range[]::new);
            List<Share> paths = List.of(
                    older.open(yard.name()), older.open(berth.name(), ranges[0], ranges), older.remote(third.name()));
            var softly = new SoftAssertions();
            for (var pair : pairs.entrySet()) {
                String name = pair.getKey();
                List<String> results = new ArrayList<>();
                for (Share path : paths) {
                    String result = "committed";
                    try {
                        older.run(tx -> pair.getValue().accept(new Use(tx, path, name)));
                    } catch (MappingException | TransactionAbortedException refusal) {
                        result = refusal.getClass().getSimpleName();
                    }
                    List<Newer> left = recordsIn(path, name);
                    results.add(result + left);
                    if (!name.contains("overwrite") && !name.contains("discard")) {
                        softly.assertThat(left)
                                .as("%s in %s", name, path.name())
                                .extracting(Newer::number)
                                .contains("owned", "queued", "listed", "digits", "scale", "series");
                    }
                    for (Newer record : left) {
                        if (!record.number().equals("new")) {
                            softly.assertThat(left)
                                    .as("%s in %s", name, path.name())
                                    .contains(STORED.getOrDefault(record.number(), owned(record.number())));
                        }
                    }
                }
                softly.assertThat(results).as(name).containsOnly(results.get(0));
            }
            softly.assertAll();
        }
    }

    @Test
    void aBlindWriteKeepsDigitsAndScalesThatArriveAfterItsSnapshot() throws Exception {
        for (String write : List.of("put digits", "put scale", "set digits", "set scale", "max scale", "set series")) {
            String key = write.substring("put ".length());
            SharedMap<String, Newer> newer = yard.map(write, Newer.class);
            SharedMap<String, Older> older = yard.map(write, Older.class);
            Newer exact = STORED.getOrDefault(key, owned(key));
            // A record that is declared new is stored even if another test has shown this process the newer version.
            Consumer<Transaction> put = tx -> older.put(tx, key, Records.asNew(built(key)));
            us.run(put);

            Throwable refusal = catchThrowable(() -> race(
                    write.startsWith("put")
                            ? put
                            : tx -> writes().getOrDefault(write, it -> {}).accept(new Use(tx, yard, write)),
                    tx -> newer.put(tx, key, exact)));

            assertThat(refusal instanceof MappingException)
                    .as(write)
                    .isEqualTo(write.startsWith("put") || write.equals("set series"));
            assertThat(recordsIn(yard, write)).as(write).containsExactly(exact);
        }
    }

    @Test
    void andTheDigitsOfAWholeNumberThatNoFloatHolds() throws Exception {
        record Wide(String number, double grams) {}
        record Narrow(String number, float grams) {}
        var exact = new Wide("A", (1 << 24) + 1);
        SharedMap<String, Wide> newer = yard.map("boxes", Wide.class);
        Consumer<Transaction> putRounded =
                tx -> yard.map("boxes", Narrow.class).put(tx, "a", new Narrow("A", (float) exact.grams()));
        us.run(putRounded);

        assertThatThrownBy(() -> race(putRounded, tx -> newer.put(tx, "a", exact)))
                .hasMessageContaining("use double");

        assertThat(newer.get(us.snapshot(), "a")).isEqualTo(exact);
    }

    @Test
    void soDoesAnUpdateThoughLongsWithTheSameBytesDoNotConflict() throws Exception {
        record Wide(long grams, List<Long> series) {}
        record Narrow(float grams, List<Float> series) {}
        long exact = (1 << 24) + 1;
        SharedMap<String, Wide> wide = yard.map("boxes", Wide.class);
        SharedMap<String, Narrow> narrow = yard.map("boxes", Narrow.class);
        Consumer<Transaction> refine = tx -> wide.put(tx, "a", new Wide(exact, List.of(exact)));

        for (Update rounded :
                List.of(Update.set("grams", (float) exact), Update.set("series", List.of((float) exact)))) {
            us.run(tx -> wide.put(tx, "a", new Wide(0, List.of())));
            race(tx -> narrow.update(tx, "a", rounded), refine);
            assertThat(wide.get(us.snapshot(), "a")).isEqualTo(new Wide(exact, List.of(exact)));
        }
        assertNoConflict(tx -> wide.update(tx, "a", Update.set("grams", exact - 1)), refine);
    }

    @Test
    void aBodyThatDrawsFreshKeysCommitsInAShareThatIsNotOpen() throws Exception {
        record Place(String block) {}
        record Arrival(String container, Place place) {}
        try (Hawser stranger = cluster.connect()) {
            Share remote = stranger.remote(yard.name());
            var runs = new AtomicInteger();

            stranger.run(tx -> {
                assertThat(runs.incrementAndGet()).isLessThan(50);
                remote.map("arrivals", UUID.class, Arrival.class)
                        .put(tx, UUID.randomUUID(), new Arrival("X", new Place("A")));
                remote.list("jobs", String.class).append(tx, UUID.randomUUID().toString(), "lift");
            });

            assertThat(us.<Integer>transact(yard.list("jobs", String.class)::size))
                    .isOne();
        }
    }

    private List<Newer> recordsIn(Share share, String name) {
        return us.fetch(now -> Stream.of(
                        share.map(name, Newer.class).values(now),
                        share.queue(name, Newer.class).values(now),
                        share.list(name, Newer.class).values(now))
                .flatMap(List::stream)
                .toList());
    }

    private static void stock(Transaction tx, Share share, String name) {
        STORED.forEach((key, value) -> share.map(name, Newer.class).put(tx, key, value));
        share.queue(name, Newer.class).append(tx, owned("queued"));
        share.list(name, Newer.class).append(tx, "1", owned("listed"));
    }

    private static Newer owned(String number) {
        return new Newer(number, BigDecimal.ONE, (float) LATITUDE, List.of(), "Acme");
    }

    private static Older built(String number) {
        return new Older(number, 1, (float) LATITUDE, number.equals("series") ? List.of((float) LATITUDE) : List.of());
    }
}
