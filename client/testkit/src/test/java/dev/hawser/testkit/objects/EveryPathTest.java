package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Identity;
import dev.hawser.MappingException;
import dev.hawser.Range;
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
            @Identity String number,
            BigDecimal fee,
            double latitude,
            List<Double> readings,
            @Nullable String owner) {}

    record Older(@Identity String number, int fee, float latitude, List<Float> readings) {}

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

        void update(String key, Update update) {
            map().update(tx, key, update);
        }
    }

    private static Map<String, Consumer<Use>> writes() {
        Map<String, Consumer<Use>> writes = new TreeMap<>();
        STORED.keySet().forEach(key -> writes.put("put " + key, it -> it.put(key, key)));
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
            Newer exact = STORED.getOrDefault(key, owned(key));
            us.run(tx -> new Use(tx, yard, write).put(key, key));

            try {
                race(
                        tx -> writes().getOrDefault(write, it -> {}).accept(new Use(tx, yard, write)),
                        tx -> newer.put(tx, key, exact));
            } catch (MappingException refusal) {
                assertThat(write).isEqualTo("set series");
            }

            assertThat(recordsIn(yard, write)).as(write).containsExactly(exact);
        }
    }

    @Test
    void andTheDigitsOfAWholeNumberThatNoFloatHolds() throws Exception {
        record Wide(@Identity String number, double grams) {}
        record Narrow(@Identity String number, float grams) {}
        var exact = new Wide("A", (1 << 24) + 1);
        SharedMap<String, Wide> newer = yard.map("boxes", Wide.class);
        Consumer<Transaction> putRounded =
                tx -> yard.map("boxes", Narrow.class).put(tx, "a", new Narrow("A", (float) exact.grams()));
        us.run(putRounded);

        race(putRounded, tx -> newer.put(tx, "a", exact));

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
