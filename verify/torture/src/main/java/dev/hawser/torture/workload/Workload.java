package dev.hawser.torture.workload;

import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.ListId;
import dev.hawser.checker.history.Read;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** All that one client process does at once, each on a thread of its own. */
final class Workload {
    private static final int MAX_IN_FLIGHT = 24;
    private static final int MAX_LISTS_APPENDED = 4;
    private static final int MAX_LISTS_READ = 6;
    private static final int MIN_OPEN_SHARES = 2;
    private static final int MAX_OPEN_SHARES = 8;
    private static final int BALLAST_ONCE_IN = 30;
    private static final int MAX_BALLAST_OBJECTS = 20;
    private static final int MAX_PROCESSES = 10_000;
    private static final Duration VIEW_INTERVAL = Duration.ofMillis(25);
    private static final Duration SHARE_INTERVAL = Duration.ofMillis(1_500);
    private static final Duration SLOW_WATCHER_DELAY = Duration.ofMillis(700);

    /** Short ones end in the middle of a fault, as unknown. Long ones are carried through a failover. */
    private static final List<Duration> DEADLINES =
            List.of(Duration.ofMillis(300), Duration.ofSeconds(2), Duration.ofSeconds(6));

    private final Witness witness;
    private final Assignment assignment;
    private final SplittableRandom seeds;
    private final Semaphore room = new Semaphore(MAX_IN_FLIGHT);
    private final AtomicLong appended = new AtomicLong();
    private volatile boolean stopping;
    private @Nullable Held held;

    /** A snapshot, and an instant just before it was taken. */
    private record Held(Snapshot snapshot, long askedNanos) {}

    Workload(Witness witness, Assignment assignment) {
        this.witness = witness;
        this.assignment = assignment;
        this.seeds = new SplittableRandom(assignment.seed());
    }

    void start() {
        watch(1, Duration.ZERO);
        watch(2, SLOW_WATCHER_DELAY);
        repeat("shares", SHARE_INTERVAL, this::changeShares);
        repeat("views", VIEW_INTERVAL, this::view);
        repeat("transactions", Duration.ofSeconds(1).dividedBy(assignment.rate()), this::transact);
    }

    /** Starts nothing more, and waits for the outcomes of what has been started. */
    void finish() {
        stopping = true;
        room.acquireUninterruptibly(MAX_IN_FLIGHT);
    }

    private void transact(RandomGenerator random) {
        List<String> shares = witness.sharesIn(witness.hawser().snapshot());
        if (shares.isEmpty() || !room.tryAcquire()) {
            return;
        }
        boolean readOnly = random.nextInt(4) == 0;
        List<ListId> toAppend = Lists.pick(readOnly ? 0 : 1 + random.nextInt(MAX_LISTS_APPENDED), shares, random);
        List<ListId> toRead =
                Lists.pick(readOnly ? 1 + random.nextInt(MAX_LISTS_READ) : random.nextInt(3), shares, random);
        TransactionOptions options =
                TransactionOptions.labelled("torture").withDeadline(DEADLINES.get(random.nextInt(DEADLINES.size())));
        // Without ballast no log would grow enough to be checkpointed, and no part would span entries.
        int ballastObjects = random.nextInt(BALLAST_ONCE_IN) == 0 ? random.nextInt(MAX_BALLAST_OBJECTS) : 0;
        var unused = new Job(witness, toRead, toAppend, ballastObjects, this::uniqueValue)
                .start(random.nextInt(4) == 0 ? options.untilDurable() : options)
                .thenRun(room::release);
    }

    private long uniqueValue() {
        return appended.incrementAndGet() * MAX_PROCESSES + assignment.number() % MAX_PROCESSES;
    }

    /** Reads the newest snapshot, and now and then one that has been held for a while. */
    private void view(RandomGenerator random) {
        long askedNanos = System.nanoTime();
        var newest = new Held(witness.hawser().snapshot(), askedNanos);
        Held chosen = held != null && random.nextInt(10) == 0 ? held : newest;
        if (random.nextInt(100) == 0) {
            held = newest;
        }
        Snapshot snapshot = chosen.snapshot();
        List<String> shares = witness.sharesIn(snapshot);
        if (shares.isEmpty()) {
            return;
        }
        long atNanos = System.nanoTime();
        long ageNanos = TimeUnit.NANOSECONDS.convert(snapshot.age());
        List<Read> reads = witness.readAllBeyondDoubt(snapshot, Lists.pick(MAX_LISTS_READ, shares, random));
        witness.record(
                new Event.Viewed(witness.name(), chosen.askedNanos(), atNanos, snapshot.time(), ageNanos, reads));
    }

    private void changeShares(RandomGenerator random) {
        List<String> open = witness.sharesIn(witness.hawser().snapshot());
        if (open.size() > MIN_OPEN_SHARES + random.nextInt(MAX_OPEN_SHARES - MIN_OPEN_SHARES)) {
            witness.share(open.get(random.nextInt(open.size()))).close();
            return;
        }
        List<String> all = assignment.lists().shares();
        try {
            witness.open(random.ints(open.isEmpty() ? MAX_OPEN_SHARES / 2 : 1, 0, all.size())
                    .distinct()
                    .mapToObj(all::get)
                    .toList());
        } catch (UnavailableException duringFault) {
            // The next turn tries again.
        }
    }

    private void watch(int number, Duration delay) {
        var unused = witness.hawser()
                .watch(Executors.newSingleThreadExecutor(), new Watch(witness, number, delay, seeds.split()));
    }

    private void repeat(String name, Duration meanInterval, Consumer<RandomGenerator> step) {
        RandomGenerator random = seeds.split();
        Runnable steps = () -> {
            while (!stopping) {
                step.accept(random);
                LockSupport.parkNanos((long) (random.nextExponential() * meanInterval.toNanos()));
            }
        };
        new Thread(steps, name).start();
    }
}
