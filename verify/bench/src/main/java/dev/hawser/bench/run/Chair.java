package dev.hawser.bench.run;

import dev.hawser.Hawser;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Access;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.run.Assembly.Agenda;
import dev.hawser.bench.run.Meeting.Stage;
import dev.hawser.bench.run.Seating.Seat;
import dev.hawser.bench.workload.Workload;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Directs a crowd, which is a run on so many machines that some are bound to be missing or to fail. It loads the data, divides
 * the processes among the {@link Member}s that have come, keeps them in step, audits the data, and gathers their results.
 * It runs no process itself.
 */
public final class Chair {
    /** While fewer of the members than this have reached a stage, the chair waits as long as they would wait for it. */
    private static final double QUORUM = 0.9;

    private static final int RESULTS_AT_ONCE = 50;
    private static final long NEWS_NANOS = 5 * Timetable.SECOND_NANOS;

    /** Lets every member hear of the end before it. */
    private static final int NOTICE_SECONDS = 3;

    /**
     * How a crowd is run.
     *
     * @param machines how many members are expected
     * @param patience how long to wait for the rest, once most of the members have reached a stage and no more arrive
     */
    public record Settings(
            int machines,
            Duration patience,
            long seed,
            @Nullable Responders responders,
            List<URI> monitors) {}

    private final Settings settings;
    private final Access cluster;
    private final Access assemblyAccess;
    private final Audience audience;
    private final Measurements measurements = new Measurements();
    private final Map<Integer, Seat> present = new TreeMap<>();
    private Plan plan;
    private volatile boolean hurried;

    public Chair(Plan plan, Settings settings, Access cluster, Access assemblyAccess, Audience audience) {
        this.plan = plan;
        this.settings = settings;
        this.cluster = cluster;
        this.assemblyAccess = assemblyAccess;
        this.audience = audience;
    }

    /**
     * Ends what the chair is waiting for just now: the members that are missing, or the load that follows the measured
     * time. Any thread may call it.
     */
    public void hurry() {
        hurried = true;
    }

    /** Returns the results of all members together. */
    public PartResult run() {
        try (Hawser hawser = Dataset.connect(cluster);
                Hawser own = Dataset.connect(assemblyAccess)) {
            var assembly = new Assembly(own, plan.run());
            if (assembly.isRollClosed()) {
                throw new RunFailedException(
                        "The run '" + plan.run() + "' has been started before. Choose a new --run.");
            }
            CompletableFuture<?> rollCall = CompletableFuture.runAsync(
                    () -> awaitMost(() -> assembly.roll().size(), settings.machines(), arrived -> "machines have come"),
                    Waits.thread("bench-roll"));
            Workload workload = plan.workload();
            var dataset = new Dataset(hawser, workload);
            Map<Integer, Long> talliesBefore = prepare(dataset);
            new LocalServers(List.of(), hawser).awaitSettled();
            rollCall.join();
            seatMembers(assembly, floorOf(hawser));

            List<Seat> seats = List.copyOf(present.values());
            seat(Seating.without(pass(assembly, Stage.READY), seats, workload));
            pass(assembly, Stage.STARTING).forEach(present::remove);
            Timetable timetable = Timetable.startingAfterTheIdleFloor(plan);
            excuseUnseatedProcesses();
            AtOnce.run(
                    () -> ServerStages.measure(settings.monitors(), timetable, measurements.stages, audience),
                    () -> followLoad(assembly, timetable));
            pass(assembly, Stage.DRAINED);
            audience.onNews("Comparing every copy, and auditing the data");
            AtOnce.run(() -> audit(dataset, talliesBefore), () -> gather(assembly));
        }
        return PartResult.whole(plan, settings.seed(), measurements);
    }

    /** Returns the sum of each share's tallies before the run. */
    private Map<Integer, Long> prepare(Dataset dataset) {
        if (dataset.isLoaded()) {
            audience.onNews("Auditing the data that an earlier run has left");
            var earlier = new Measurements();
            Map<Integer, Long> tallies = dataset.audit(cluster, earlier);
            measurements.violations.add(earlier.violations);
            return tallies;
        }
        audience.onNews("Loading the data");
        int slices = Runtime.getRuntime().availableProcessors();
        AtOnce.map(IntStream.range(0, slices).boxed().toList(), slice -> {
            try (Hawser loader = Dataset.connect(cluster)) {
                new Dataset(loader, plan.workload()).loadSlice(slice, slices);
            }
            return slice;
        });
        dataset.markLoaded();
        audience.onNews("The data has been loaded");
        return Map.of();
    }

    private List<String> floorOf(Hawser hawser) {
        Responders responders = settings.responders();
        return responders == null || plan.workload().hotShare().isEmpty()
                ? List.of()
                : Floor.routeOf(Placement.of(hawser, plan.workload()), responders, measurements);
    }

    private void seatMembers(Assembly assembly, List<String> floor) {
        assembly.closeRoll();
        seat(Seating.of(plan.workload(), assembly.roll()));
        plan = plan.inParts(present.size() + 1);
        measurements.note(Figure.MACHINES_EXPECTED, settings.machines());
        measurements.note(Figure.MACHINES_SEATED, present.size());
        audience.onNews("Dividing " + plan.workload().processes() + " processes among the " + present.size()
                + " machines that have come, of " + settings.machines());
        int patienceSeconds = (int) settings.patience().toSeconds();
        assembly.announce(new Agenda(plan, settings.seed(), cluster.shortcuts(), floor, patienceSeconds));
    }

    private void seat(List<Seat> seats) {
        present.clear();
        seats.forEach(seat -> present.put(seat.part(), seat));
    }

    /** Notes the processes that have missed the start. They have written nothing, so every tally can still be checked. */
    private void excuseUnseatedProcesses() {
        Set<Integer> seated = new HashSet<>();
        present.values().forEach(seat -> seated.addAll(seat.processes()));
        IntStream.range(0, plan.workload().processes())
                .filter(process -> !seated.contains(process))
                .forEach(process -> {
                    measurements.commitsByProcess.put(process, 0L);
                    measurements.note(Figure.PROCESSES_NOT_STARTED, 1);
                });
    }

    private void followLoad(Assembly assembly, Timetable timetable) {
        long fromEpochMillis = Timetable.epochMillisOf(timetable.measureNanos());
        measurements.note(Figure.MEASURED_FROM_EPOCH_MILLIS, (double) fromEpochMillis);
        audience.onNews(String.format(
                Locale.ROOT,
                "The load starts. It is measured from %d to %d, in seconds of the epoch",
                fromEpochMillis / 1_000,
                fromEpochMillis / 1_000 + plan.durationSeconds()));
        timetable.await(timetable.measureNanos());
        audience.onNews("The measured time has begun");
        timetable.awaitMeasured(Long.MAX_VALUE);
        hurried = false;
        audience.onNews("The measured time is over");
        for (int second = 0; timetable.await(timetable.afterMeasuring(second)); second++) {
            if (hurried && second + NOTICE_SECONDS < plan.afterSeconds()) {
                plan = plan.followedBy(second + NOTICE_SECONDS);
                timetable.endAt(timetable.afterMeasuring(plan.afterSeconds()));
                assembly.endAfter(plan.afterSeconds());
            }
        }
        audience.onNews("The load has ended");
    }

    /** Waits for the members to reach a stage, lets them go on, and returns the parts that have not reached it. */
    private List<Integer> pass(Assembly assembly, Stage stage) {
        awaitMost(
                () -> present.size() - awaited(assembly, stage).size(),
                present.size(),
                arrived -> "machines are " + stage + " or have failed"
                        + (isQuorum(arrived, present.size())
                                ? ". Waiting for: " + String.join(" ", awaited(assembly, stage))
                                : ""));
        List<Integer> absent = new ArrayList<>(present.keySet());
        absent.removeAll(Set.copyOf(assembly.signed(stage)));
        assembly.pass(stage, absent);
        Map<Integer, String> failures = assembly.failures();
        present.forEach((part, seat) -> {
            if (absent.contains(part)) {
                String mishap = seat.machine() + ", with the processes " + seat.processes() + ", was not " + stage
                        + ": " + failures.getOrDefault(part, "it did not answer in time.");
                audience.onNews(mishap);
                measurements.mishaps.add(mishap);
            }
        });
        // A machine that is gone would otherwise be waited for at each stage. One that was only slow can still hand in.
        if (stage == Stage.DRAINED) {
            present.keySet().removeAll(absent);
        }
        return absent;
    }

    private List<String> awaited(Assembly assembly, Stage stage) {
        Map<Integer, Seat> silent = new TreeMap<>(present);
        assembly.signed(stage).forEach(silent::remove);
        assembly.failures().keySet().forEach(silent::remove);
        return silent.values().stream().map(Seat::machine).toList();
    }

    private static boolean isQuorum(int arrived, int expected) {
        return arrived >= QUORUM * expected;
    }

    private void awaitMost(IntSupplier arrivals, int expected, IntFunction<String> news) {
        long arrivalNanos = System.nanoTime();
        long newsNanos = arrivalNanos;
        int arrived = 0;
        hurried = false;
        while (arrived < expected && !hurried) {
            Waits.until(System.nanoTime() + Timetable.SECOND_NANOS / 10);
            long nowNanos = System.nanoTime();
            int now = arrivals.getAsInt();
            arrivalNanos = now > arrived ? nowNanos : arrivalNanos;
            arrived = now;
            if (nowNanos - arrivalNanos
                    > (isQuorum(arrived, expected) ? settings.patience() : Assembly.LIMIT).toNanos()) {
                break;
            }
            if (arrived < expected && nowNanos - newsNanos > NEWS_NANOS) {
                audience.onNews(arrived + " of " + expected + " " + news.apply(arrived));
                newsNanos = nowNanos;
            }
        }
    }

    /** A failed audit is a violation, and must not cost the figures too. */
    private void audit(Dataset dataset, Map<Integer, Long> talliesBefore) {
        try {
            measurements.evidence.onAudited(talliesBefore, dataset.audit(cluster, measurements));
            audience.onNews("The data has been audited");
        } catch (RuntimeException failure) {
            measurements.violations.report("the audit failed: " + failure);
        }
    }

    private void gather(Assembly assembly) {
        pass(assembly, Stage.FINISHED);
        List<Integer> parts = assembly.signed(Stage.FINISHED);
        audience.onNews("Merging the results of " + parts.size() + " machines");
        for (int from = 0; from < parts.size(); from += RESULTS_AT_ONCE) {
            assembly.collect(parts.subList(from, Math.min(parts.size(), from + RESULTS_AT_ONCE))).parallelStream()
                    .forEach(bytes -> measurements.add(PartResult.read(bytes).measurements()));
        }
    }
}
