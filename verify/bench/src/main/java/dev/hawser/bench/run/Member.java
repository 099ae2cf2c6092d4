package dev.hawser.bench.run;

import com.sun.management.OperatingSystemMXBean;
import dev.hawser.Hawser;
import dev.hawser.bench.driver.Progress;
import dev.hawser.bench.driver.Step;
import dev.hawser.bench.floor.FloorProbe;
import dev.hawser.bench.floor.FloorProbe.ClockReading;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.MachineFigures;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.measure.ViewBoard;
import dev.hawser.bench.plan.Access;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.run.Assembly.Agenda;
import dev.hawser.bench.run.Meeting.Stage;
import dev.hawser.bench.run.Seating.Seat;
import dev.hawser.bench.workload.Workload;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** One machine of a crowd. It runs the processes that fall to it, each in a JVM of its own, as the {@link Chair} directs. */
public final class Member {
    /** If all took turns, each would probe so seldom that the floor would be that of a path gone cold. */
    private static final int FLOOR_PROBERS = 20;

    /**
     * What a machine knows before it comes.
     *
     * @param consoleOptions for the JVMs of consoles, and {@code serviceOptions} for all others
     * @param resultFile keeps the result, in case it does not reach the chair
     */
    public record Settings(String machine, List<String> consoleOptions, List<String> serviceOptions, Path resultFile) {}

    private final Assembly assembly;
    private final Agenda agenda;
    private final Plan plan;
    private final Workload workload;
    private final Settings settings;
    private final Audience audience;
    private final Measurements measurements = new Measurements();
    private final CompletableFuture<Timetable> started = new CompletableFuture<>();
    private Seat seat;

    private Member(Assembly assembly, Agenda agenda, Seat seat, Settings settings, Audience audience) {
        this.assembly = assembly;
        this.agenda = agenda;
        this.plan = agenda.plan();
        this.workload = plan.workload();
        this.seat = seat;
        this.settings = settings;
        this.audience = audience;
    }

    /** Answers the roll call, and takes part in the run until its result has been handed in. */
    public static void attend(String run, Access cluster, Access assemblyAccess, Settings settings, Audience audience) {
        ViewBoard.fileOf(run).toFile().deleteOnExit();
        try (Hawser hawser = Dataset.connect(assemblyAccess)) {
            var assembly = new Assembly(hawser, run);
            assembly.answerRollCall(settings.machine(), Runtime.getRuntime().availableProcessors());
            audience.onNews("Waiting for the chair");
            Agenda agenda = assembly.awaitAgenda();
            List<Seat> seats = Seating.of(agenda.plan().workload(), assembly.roll());
            Seat seat = seatOf(settings.machine(), seats);
            try {
                new Member(assembly, agenda, seat, settings, audience)
                        .run(cluster.withShortcuts(agenda.shortcuts()), seats);
            } catch (RuntimeException failure) {
                assembly.abandon(seat.part(), String.valueOf(failure.getMessage()));
                throw failure;
            }
        }
    }

    private static Seat seatOf(String machine, List<Seat> seats) {
        return seats.stream()
                .filter(seat -> seat.machine().equals(machine))
                .findAny()
                .orElseThrow(() -> new RunFailedException("The roll was closed before this machine came."));
    }

    private void run(Access access, List<Seat> seats) {
        try (var drivers = new Drivers()) {
            open(seat.processes(), drivers, access);
            List<Integer> absent = meet(Stage.READY);
            int own = seat.processes().size();
            seat = seatOf(settings.machine(), Seating.without(absent, seats, workload));
            open(seat.processes().subList(own, seat.processes().size()), drivers, access);
            // Neither is waited for, as a responder may be out of reach or lose its power.
            CompletableFuture<LongUnaryOperator> commonClock = inBackground("bench-clock", this::readCommonClock);
            CompletableFuture<Measurements> floor = inBackground("bench-floor", this::measureFloor);
            meet(Stage.STARTING);

            Timetable timetable = Timetable.startingAfterTheIdleFloor(plan);
            started.complete(timetable);
            drivers.take(Step.at(Step.Kind.START, timetable.startNanos()));
            CompletableFuture<Usage> usage = inBackground("bench-usage", () -> Usage.during(timetable, drivers));
            followLoad(timetable, drivers);
            drivers.take(Step.of(Step.Kind.DRAIN));
            assembly.sign(Stage.DRAINED, seat.part());
            assembly.awaitPassed(Stage.DRAINED);

            drivers.take(Step.of(Step.Kind.FINISH), Measurements.class).forEach(measurements::add);
            resultOf(floor).ifPresent(measurements::add);
            resultOf(commonClock)
                    .ifPresentOrElse(
                            clock -> measurements.hotCalls.replaceAll(call -> call.by(clock)),
                            measurements.hotCalls::clear);
            resultOf(usage).ifPresent(used -> noteMachine(used, timetable));
        }
        var result = new PartResult(plan, seat.part(), agenda.seed(), measurements);
        assembly.handIn(seat.part(), result.save(settings.resultFile()));
        assembly.sign(Stage.FINISHED, seat.part());
        audience.onNews("Handed in the result, and kept it in " + settings.resultFile());
    }

    private void open(List<Integer> processes, Drivers drivers, Access access) {
        if (!processes.isEmpty()) {
            audience.onNews("Starting the processes " + processes + ", as part " + seat.part());
            drivers.openOneEach(plan, access, agenda.seed(), processes, this::optionsFor);
        }
    }

    /** Reaches a stage before the load, and returns the parts that have not. */
    private List<Integer> meet(Stage stage) {
        assembly.sign(stage, seat.part());
        return assembly.awaitPassed(stage)
                .filter(absent -> !absent.contains(seat.part()))
                .orElseThrow(() -> new RunFailedException("The run has gone on without this machine."));
    }

    private List<String> optionsFor(int process) {
        return workload.isConsole(process) ? settings.consoleOptions() : settings.serviceOptions();
    }

    /**
     * Ends the load when the chair says so. A member that cannot hear the chair ends it too, and soon enough that its
     * last commit has been made before the chair gives up on it and has the copies compared.
     */
    private void followLoad(Timetable timetable, Drivers drivers) {
        Duration longestSilence = Duration.ofSeconds(agenda.patienceSeconds()).dividedBy(2);
        Progress before = Progress.NONE;
        for (int second = 1; timetable.await(timetable.startNanos() + second * Timetable.SECOND_NANOS); second++) {
            Progress now = drivers.progress();
            audience.onSecond(second, now.since(before));
            before = now;
            long endNanos = assembly.end().map(timetable::afterMeasuring).orElse(timetable.endNanos());
            if (assembly.silence().compareTo(longestSilence) > 0 && System.nanoTime() < endNanos) {
                audience.onNews("The chair cannot be heard, so the load ends");
                measurements.note(Figure.MACHINES_STOPPED_EARLY, 1);
                endNanos = System.nanoTime();
            }
            if (endNanos < timetable.endNanos()) {
                timetable.endAt(endNanos);
                drivers.take(Step.at(Step.Kind.END_EARLY, endNanos));
            }
        }
    }

    /** Returns how to turn this machine's moments in the measured time into those of the hot leader's machine. */
    private LongUnaryOperator readCommonClock() {
        boolean writesHotShare = seat.processes().stream()
                .anyMatch(process -> workload.writableSharesOf(process)
                        .contains(workload.hotShare().orElse(-1)));
        if (!writesHotShare) {
            return LongUnaryOperator.identity();
        }
        if (agenda.floor().isEmpty()) {
            throw new RunFailedException("There is no responder whose clock could be read.");
        }
        try (var probe = new FloorProbe(agenda.floor().subList(0, 1))) {
            ClockReading first = probe.readClock();
            started.join().awaitMeasured(Long.MAX_VALUE);
            ClockReading last = probe.readClock();
            return nanos -> first.toRemote(nanos, last);
        }
    }

    private Measurements measureFloor() {
        var samples = new Measurements();
        int members = plan.parts() - 1;
        // The last parts have only consoles, as most writers of the hot object are.
        if (!agenda.floor().isEmpty() && seat.part() > members - FLOOR_PROBERS) {
            try (var floor = new Floor(agenda.floor(), Math.min(members, FLOOR_PROBERS), samples)) {
                Timetable timetable = started.join();
                floor.measureIdle();
                floor.measureDuring(timetable);
            }
        }
        return samples;
    }

    private void noteMachine(Usage usage, Timetable timetable) {
        Map<String, Double> confirmP99Ms = new TreeMap<>();
        measurements.classes.forEach((kind, bucket) -> confirmP99Ms.put(kind, bucket.confirm.millisAt(99)));
        measurements.note(Figure.DRIVER_CORES, usage.driverCores);
        measurements.machines.add(new MachineFigures(
                settings.machine(),
                Runtime.getRuntime().availableProcessors(),
                seat.processes(),
                usage.busy,
                usage.driverCores,
                Timetable.epochMillisOf(timetable.measureNanos()),
                measurements.generatorLateness.millisAt(99),
                confirmP99Ms));
    }

    private record Usage(double busy, double driverCores) {
        static Usage during(Timetable timetable, Drivers drivers) {
            var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
            timetable.await(timetable.measureNanos());
            Duration before = drivers.cpuTime();
            // Each reading is of the time since the last.
            double unused = machine.getCpuLoad();
            timetable.awaitMeasured(Long.MAX_VALUE);
            long nanos = Math.max(1, timetable.measuredUntilNanos() - timetable.measureNanos());
            return new Usage(
                    machine.getCpuLoad(),
                    (double) drivers.cpuTime().minus(before).toNanos() / (double) nanos);
        }
    }

    private static <T> CompletableFuture<T> inBackground(String name, Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Waits.thread(name));
    }

    private <T> Optional<T> resultOf(CompletableFuture<T> work) {
        try {
            return Optional.of(work.orTimeout(1, TimeUnit.SECONDS).join());
        } catch (CompletionException failure) {
            audience.onNews("A figure is left out: " + failure.getCause());
            return Optional.empty();
        }
    }
}
