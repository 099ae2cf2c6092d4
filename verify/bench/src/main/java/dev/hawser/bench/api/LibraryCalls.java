package dev.hawser.bench.api;

import dev.hawser.Hawser;
import dev.hawser.Index;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.SharedSet;
import dev.hawser.Snapshot;
import dev.hawser.Subscription;
import dev.hawser.Table;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The Java client's calls on collections of one size. {@code client/typescript/bench} has the same for TypeScript. */
final class LibraryCalls {
    private static final int ROWS_PER_COMMIT = 10_000;
    private static final int LIVE_QUERIES = 5_000;

    private final Hawser hawser;
    private final Timings timings;
    private final int size;
    private final SplittableRandom random = new SplittableRandom();

    record Box(String number, String vessel, int weightKg, boolean reefer) {}

    LibraryCalls(Hawser hawser, Timings timings, int size) {
        this.hawser = hawser;
        this.timings = timings;
        this.size = size;
    }

    static String key(int number) {
        return "MSKU" + Integer.toHexString(number * 0x9E3779B1);
    }

    /** Leaves the share in place, with the map "boxes". */
    void timeMap(String name) {
        try (Share share = hawser.create(name)) {
            SharedMap<String, Box> boxes = share.map("boxes", Box.class);
            fill("map: put all", (tx, i) -> boxes.put(tx, key(i), box(i)));
        }
        once("open all", () -> hawser.open(name));
        SharedMap<String, Box> boxes = hawser.snapshot().share(name).map("boxes", Box.class);
        read("map: get", now -> boxes.get(now, anyKey()));
        read("map: size", boxes::size);
        read("map: scan 100", now -> boxes.scan(now, anyKey(), null, 100));
        read("map: all keys", boxes::keys);
        read(
                "map: filter all",
                now -> boxes.values(now).stream().filter(Box::reefer).count());
        commit("map: commit a put", (tx, i) -> boxes.put(tx, key(i), box(i)));
        commit("map: commit an update", (tx, i) -> boxes.update(tx, anyKey(), Update.set("weightKg", i)));
        commit("map: commit size and put", (tx, i) -> boxes.put(tx, key(size + i), box(boxes.size(tx))));
        commit("map: commit a move", (tx, i) -> boxes.moveTo(tx, key(size + i), boxes, "moved" + i));
        commit("map: commit a delete", (tx, i) -> boxes.delete(tx, "moved" + i));

        Index<String, String, Box> byVessel = boxes.index(Box::vessel);
        once("local index: build all", () -> byVessel.find(hawser.snapshot(), "V0"));
        read("local index: find 10", now -> byVessel.find(now, box(random.nextInt(size)).vessel));
        commit(
                "local index: commit find and put",
                (tx, i) -> boxes.put(tx, key(i), box(i + byVessel.find(tx, "V0").size())));

        var heaviest = Table.of(boxes)
                .orderBy(Comparator.comparing(Box::weightKg).reversed())
                .summing("kg", Box::weightKg);
        once("table: build all", () -> heaviest.size(hawser.snapshot()));
        read("table: page of 50", now -> heaviest.page(now, random.nextInt(size), 50));
        commit(
                "table: commit sum and put",
                (tx, i) -> boxes.put(tx, key(i), box(i + heaviest.sum(tx, "kg").signum())));

        var started = new Semaphore(0);
        List<Subscription> queries = IntStream.range(0, LIVE_QUERIES)
                .mapToObj(i -> hawser.liveQuery(now -> boxes.get(now, key(i)), box -> started.release()))
                .toList();
        started.acquireUninterruptibly(LIVE_QUERIES);
        commit("map: commit beside 5,000 live queries", (tx, i) -> boxes.put(tx, "other", box(i)));
        queries.forEach(Subscription::close);
    }

    void timeSet(Share share) {
        SharedSet<String> holds = share.set("holds", String.class);
        fill("set: add all", (tx, i) -> holds.add(tx, key(i)));
        read("set: contains", now -> holds.contains(now, anyKey()));
        read("set: size", holds::size);
        read("set: all elements", holds::elements);
        commit("set: commit a removal", (tx, i) -> holds.remove(tx, key(i)));
        commit("counter: commit an addition", (tx, i) -> share.counter("moves").add(tx, 1));
    }

    void timeQueue(Share share) {
        SharedQueue<Box> gate = share.queue("gate", Box.class);
        fill("queue: append all", (tx, i) -> gate.append(tx, box(i)));
        read("queue: peek", gate::peek);
        read("queue: size", gate::size);
        commit("queue: commit an append", (tx, i) -> gate.append(tx, box(i)));
        commit("queue: commit a poll", (tx, i) -> gate.poll(tx));
    }

    void timeList(Share share) {
        SharedList<Box> jobs = share.list("jobs", Box.class);
        fill("list: append all", (tx, i) -> jobs.append(tx, key(i), box(i)));
        read("list: get", now -> jobs.get(now, anyKey()));
        read("list: size", jobs::size);
        read("list: slice 50", now -> jobs.slice(now, random.nextInt(size), 50));
        read("list: all entries", jobs::entries);
        commit("list: commit an insertion", (tx, i) -> jobs.insertAfter(tx, anyKey(), "new" + i, box(i)));
        commit("list: commit a move", (tx, i) -> jobs.moveBefore(tx, "new0", anyKey()));
        commit("list: commit a removal", (tx, i) -> jobs.remove(tx, key(i)));
    }

    private void fill(String name, ObjIntConsumer<Transaction> row) {
        once(
                name,
                () -> IntStream.iterate(0, from -> from < size, from -> from + ROWS_PER_COMMIT)
                        .mapToObj(first -> run(
                                first,
                                (tx, from) -> IntStream.range(from, Math.min(size, from + ROWS_PER_COMMIT))
                                        .forEach(i -> row.accept(tx, i))))
                        .toList());
    }

    private void once(String name, Supplier<Object> call) {
        timings.time(name, size, 1, turn -> call.get());
    }

    private void read(String name, Function<Snapshot, @Nullable Object> call) {
        timings.time(name, size, 200 * Timings.MOST_REPEATS, turn -> call.apply(hawser.snapshot()));
    }

    private void commit(String name, ObjIntConsumer<Transaction> body) {
        timings.time(name, size, Timings.MOST_REPEATS, turn -> run(turn, body));
    }

    private Outcome<Integer> run(int turn, ObjIntConsumer<Transaction> body) {
        Outcome<Integer> outcome = hawser.tryTransact(TransactionOptions.DEFAULT, tx -> {
            body.accept(tx, turn);
            return turn;
        });
        if (!(outcome instanceof Outcome.Committed)) {
            throw new IllegalStateException("A transaction did not commit: " + outcome);
        }
        return outcome;
    }

    private String anyKey() {
        return key(random.nextInt(size));
    }

    private Box box(int number) {
        return new Box(key(number), "V" + number / 10, random.nextInt(30_000), random.nextInt(500) == 0);
    }
}
