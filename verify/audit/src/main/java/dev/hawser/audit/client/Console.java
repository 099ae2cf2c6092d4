package dev.hawser.audit.client;

import dev.hawser.Changes;
import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.TransactionId;
import dev.hawser.UnavailableException;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Occasion;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Recorder;
import dev.hawser.audit.record.Step;
import dev.hawser.launch.ChildJvm;
import dev.hawser.rig.ClientProcess;
import dev.hawser.rig.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A client process. One connection works and watches. A second opens and closes shares, and resolves the first one's
 * transactions while they are in flight. A third only watches one or two shares, and a fourth visits ships. The process works until its input ends, and
 * it has committed once more. In a rush, the first two also write the hot object without a pause, and a fifth works in a large share.
 */
public final class Console {
    private static final int WORKERS = 6;
    private static final int COUNTERS_IN_A_RUSH = 3;
    private static final Duration FOR_EVER = Duration.ofDays(1);
    private static final Duration LAST_WAIT = Duration.ofSeconds(30);
    private static final long PAUSE_NANOS = Duration.ofMillis(250).toNanos();

    private final String name;
    private final Endpoint endpoint;
    private final Path folder;
    private final Recorder recorder;
    private final Random seeds;
    private final boolean rush;
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicLong lastCommitBeganNanos = new AtomicLong(Long.MIN_VALUE);
    private volatile boolean working = true;
    private volatile @Nullable TransactionId inFlight;

    private Console(String name, Endpoint endpoint, Path folder, long seed, boolean rush) throws IOException {
        this.name = name;
        this.endpoint = endpoint;
        this.folder = folder;
        this.recorder = new Recorder(folder, name);
        this.seeds = new Random(seed);
        this.rush = rush;
    }

    /** Starts a console. It prints a line once it is at work. */
    public static ClientProcess start(String name, Endpoint endpoint, Path folder, long seed, boolean rush) {
        return new ClientProcess(
                ChildJvm.of(Console.class, name, folder.toString(), String.valueOf(seed), String.valueOf(rush))
                        .arguments(endpoint.toArguments())
                        .jvmOptions("-Xmx192m")
                        .jvmOptions(endpoint.toJvmOptions())
                        .errorsTo(folder.resolve(name + ".log")));
    }

    public static void main(String[] arguments) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            LoggerFactory.getLogger(Console.class).error("{} failed", thread.getName(), error);
            Runtime.getRuntime().halt(1);
        });
        Endpoint endpoint = Endpoint.fromArguments(List.of(arguments).subList(4, arguments.length));
        Path folder = Path.of(arguments[1]);
        new Console(arguments[0], endpoint, folder, Long.parseLong(arguments[2]), Boolean.parseBoolean(arguments[3]))
                .run();
        System.exit(0);
    }

    private void run() throws IOException {
        Waits.inBackground("pauses", this::notePauses);
        Hawser main = Waits.patiently(FOR_EVER, () -> endpoint.builder().connect());
        Hawser second = Waits.patiently(FOR_EVER, () -> endpoint.builder().connect());
        List<Block> blocks = Block.all(Waits.patiently(FOR_EVER, () -> main.open(endpoint.shareNames())));
        Clerk clerk = new Clerk(main, name + "/w", blocks, recorder);
        for (int n = 0; n < WORKERS; n++) {
            boolean hasty = n % 2 == 0;
            repeat("worker", dice -> work(main, clerk, hasty, dice));
        }
        repeat("rival", new Rival(main, clerk, folder.resolve("ids"))::useAnId);
        Onlooker onlooker = new Onlooker(main, name + "/w", recorder);
        repeat("onlooker", dice -> look(onlooker, blocks, dice));
        watch(main, (snapshot, changes) -> onlooker.onChanges(snapshot, changes, blocks, Set.of()));
        Onlooker lookout = postLookout();
        Planner planner = new Planner(main, clerk, blocks, recorder);
        repeat("form", dice -> planner.saveForm(second.snapshot().time(), dice));
        repeat("quick planner", planner::planQuickly);
        repeat("slow planner", planner::planSlowly);
        Pilot pilot = sendPilot();
        List<Block> kept = rush ? startRush(clerk, second) : List.of();
        repeat("roamer", dice -> roam(new Onlooker(second, name + "/r", recorder), kept, dice));
        repeat("meddler", dice -> meddle(second, dice));
        if (rush) {
            runWarehouse();
        }
        System.out.println("at work");
        System.in.readAllBytes();
        long stopNanos = System.nanoTime();
        while (lastCommitBeganNanos.get() < stopNanos) {
            Waits.sleepMillis(100);
        }
        working = false;
        Waits.join(threads);
        onlooker.awaitReturns(LAST_WAIT);
        lookout.awaitReturns(LAST_WAIT);
        pilot.awaitDeletions(LAST_WAIT);
    }

    /** The view of few shares moves on while another's group is down, which is when commits come late. */
    private Onlooker postLookout() {
        Hawser hawser = Waits.patiently(FOR_EVER, () -> endpoint.builder().connect());
        Onlooker lookout = new Onlooker(hawser, name + "/l", recorder);
        List<Integer> numbers = seeds.ints(0, Step.SHARES)
                .distinct()
                .limit(1 + seeds.nextInt(2))
                .boxed()
                .toList();
        List<Block> blocks = Waits.patiently(FOR_EVER, () -> lookout.open(endpoint, numbers, Occasion.OPENED));
        watch(hawser, (snapshot, changes) -> lookout.onChanges(snapshot, changes, blocks, Set.of()));
        return lookout;
    }

    private Pilot sendPilot() {
        Hawser hawser = Waits.patiently(FOR_EVER, () -> endpoint.builder().connect());
        Onlooker onlooker = new Onlooker(hawser, name + "/p", recorder);
        List<Integer> numbers = List.of(0, 1 + seeds.nextInt(Step.SHARES - 1));
        List<Block> blocks = Waits.patiently(FOR_EVER, () -> onlooker.open(endpoint, numbers, Occasion.OPENED));
        Pilot pilot = new Pilot(hawser, new Clerk(hawser, name + "/p", blocks, recorder), onlooker, blocks, recorder);
        watch(hawser, pilot::onChanges);
        endpoint.shipNames().forEach(ship -> repeat("pilot", pilot.visitorOf(ship)));
        return pilot;
    }

    /** Returns the block of the hot object, which the second connection keeps open while it roams. */
    private List<Block> startRush(Clerk clerk, Hawser second) {
        repeat("reviser", dice -> {
            Job job = dice.nextInt(10) == 0 ? Job.REVISE_AND_SHUFFLE : Job.REVISE_HEADER;
            rush(clerk, job, dice);
        });
        for (int n = 0; n < COUNTERS_IN_A_RUSH; n++) {
            repeat("counter", dice -> rush(clerk, Job.COUNT_MOVES, dice));
        }
        List<Block> hot = List.of(Block.of(0, Waits.patiently(FOR_EVER, () -> second.open(endpoint.shareName(0)))));
        Clerk roaming = new Clerk(second, name + "/r", hot, recorder);
        repeat("roaming reviser", dice -> rush(roaming, Job.REVISE_HEADER, dice));
        return hot;
    }

    /** It has a connection of its own, as the watcher must hear only of commits that are in the record. */
    private void runWarehouse() {
        Hawser own = Waits.patiently(FOR_EVER, () -> endpoint.builder().connect());
        Share share = Waits.patiently(FOR_EVER, () -> own.create(endpoint.warehouseName()));
        repeat("warehouse", new Warehouse(own, share, recorder)::workAndCount);
    }

    /** A refusal can come at once, and would otherwise flood the record. */
    private static void rush(Clerk clerk, Job job, Random dice) {
        if (clerk.run(job, dice.nextLong()) != Result.COMMITTED) {
            Waits.sleepMillis(20);
        }
    }

    private void repeat(String role, Consumer<Random> round) {
        Random dice = new Random(seeds.nextLong());
        threads.add(Waits.inBackground(role, () -> {
            while (working) {
                round.accept(dice);
            }
        }));
    }

    /** A hasty worker's deadlines are short enough to leave outcomes unknown, and keep it busy during a fault. */
    private void work(Hawser hawser, Clerk clerk, boolean hasty, Random dice) {
        TransactionId id = hawser.newTransactionId();
        Duration deadline = Clerk.USUAL_DEADLINE;
        if (hasty) {
            inFlight = id;
            deadline = Duration.ofMillis(dice.nextInt(8) == 0 ? 1 + dice.nextInt(20) : 100 + dice.nextInt(900));
        }
        long beganNanos = System.nanoTime();
        Result result = clerk.run(Job.draw(dice), dice.nextLong(), id, deadline);
        if (result == Result.COMMITTED) {
            lastCommitBeganNanos.accumulateAndGet(beganNanos, Math::max);
        }
        if (result == Result.UNKNOWN && dice.nextBoolean()) {
            hawser.resolveAsync(id).thenAccept(resolution -> Clerk.record(recorder, id, resolution));
        }
        Waits.sleepMillis(dice.nextInt(40));
    }

    private void look(Onlooker onlooker, List<Block> blocks, Random dice) {
        Snapshot held = onlooker.lookAtLatest(blocks);
        for (int n = dice.nextInt(100); n > 0 && working; n--) {
            Waits.sleepMillis(dice.nextInt(200));
            onlooker.lookAtLatest(blocks);
        }
        onlooker.lookAgain(held, blocks);
    }

    private void watch(Hawser hawser, BiConsumer<Snapshot, Changes> watcher) {
        Random dice = new Random(seeds.nextLong());
        hawser.watch(Executors.newSingleThreadExecutor(), (snapshot, changes) -> {
            try {
                watcher.accept(snapshot, changes);
            } catch (RuntimeException e) {
                // The library would only log it.
                Thread.getDefaultUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
            }
            Waits.sleepMillis(dice.nextInt(300) == 0 ? dice.nextInt(15_000) : dice.nextInt(100));
        });
    }

    private void roam(Onlooker onlooker, List<Block> kept, Random dice) {
        List<Integer> numbers = new ArrayList<>(
                IntStream.range(kept.size(), Step.SHARES).boxed().toList());
        Collections.shuffle(numbers, dice);
        List<Block> open = new ArrayList<>(kept);
        try {
            for (int number : numbers.subList(0, 1 + dice.nextInt(3))) {
                open.addAll(onlooker.open(endpoint, List.of(number), Occasion.OPENED));
                // An open ends a shortcut, and a new one needs time to form.
                for (int looks = rush ? 1 + dice.nextInt(12) : 1; looks > 0; looks--) {
                    Waits.sleepMillis(dice.nextInt(200));
                    onlooker.lookAtLatest(open);
                }
            }
        } catch (UnavailableException e) {
            Waits.sleepMillis(100);
        }
        open.subList(kept.size(), open.size()).forEach(block -> block.share().close());
    }

    private void meddle(Hawser hawser, Random dice) {
        Waits.sleepMillis(dice.nextInt(400));
        TransactionId id = inFlight;
        if (id != null) {
            Clerk.record(recorder, id, hawser.resolve(id));
        }
    }

    private void notePauses() {
        long lastNanos = System.nanoTime();
        while (true) {
            Waits.sleepMillis(20);
            long nowNanos = System.nanoTime();
            if (nowNanos - lastNanos > PAUSE_NANOS) {
                recorder.add(new Event.Paused(name, lastNanos, nowNanos));
            }
            lastNanos = nowNanos;
        }
    }
}
