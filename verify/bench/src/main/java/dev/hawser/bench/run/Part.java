package dev.hawser.bench.run;

import dev.hawser.Hawser;
import dev.hawser.bench.driver.Progress;
import dev.hawser.bench.driver.Step;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.measure.ViewBoard;
import dev.hawser.bench.plan.Access;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.workload.Workload;
import dev.hawser.launch.ServerProcess;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;

/** Conducts one part of a run. Part 0 also loads and audits the data. */
public final class Part {
    /** Leaves time for every driver to hear of the start before it. */
    private static final long LEAD_NANOS = Timetable.SECOND_NANOS;

    private final Plan plan;
    private final PartSettings settings;
    private final Access access;
    private final List<ServerProcess> servers;
    private final Audience audience;
    private final Measurements measurements = new Measurements();
    private volatile boolean endWanted;
    private volatile int durationSeconds;

    /** Takes the servers if they are this process's to measure and disturb, and otherwise none. */
    public Part(Plan plan, PartSettings settings, Access access, List<ServerProcess> servers, Audience audience) {
        this.plan = plan;
        this.settings = settings;
        this.access = access;
        this.servers = servers;
        this.audience = audience;
        durationSeconds = plan.durationSeconds();
    }

    /** Has the load end within two seconds, though not in the warm-up. The checks follow as usual. Any thread may call it. */
    public void endEarly() {
        endWanted = true;
    }

    public PartResult run() {
        ViewBoard.fileOf(plan.run()).toFile().deleteOnExit();
        try (Hawser hawser = Dataset.connect(access)) {
            if (plan.parts() == 1) {
                conduct(hawser, stage -> {});
            } else {
                conductAmongOthers(hawser);
            }
        }
        return new PartResult(plan.lasting(durationSeconds), settings.index(), settings.seed(), measurements);
    }

    private void conductAmongOthers(Hawser hawser) {
        var meeting = new Meeting(hawser, plan, settings.index());
        try {
            conduct(hawser, meeting::reach);
        } catch (RuntimeException failure) {
            meeting.abandon(String.valueOf(failure.getMessage()));
            throw failure;
        }
    }

    private void conduct(Hawser hawser, Consumer<String> meet) {
        var dataset = new Dataset(hawser, plan.workload());
        var local = new LocalServers(servers, hawser);
        boolean isFirst = settings.index() == 0;
        long tallyBefore = isFirst ? prepare(dataset) : 0;
        meet.accept("loaded");
        try (var drivers = new Drivers(plan, access, settings)) {
            audience.onNews("Starting " + plan.processesOf(settings.index()).size() + " clients in " + drivers.count()
                    + " JVMs, each client with its own connection and live copy");
            drivers.take(Step.of(Step.Kind.OPEN));
            noteServerMemory(local, Figure.SERVER_START_BYTES);
            local.awaitSettled();
            meet.accept("ready");

            Timetable timetable = Timetable.of(plan, System.nanoTime() + LEAD_NANOS);
            drivers.take(Step.at(Step.Kind.START, timetable.startNanos()));
            var faults = new Faults(timetable, drivers, local, measurements, audience);
            AtOnce.run(
                    () -> reportSeconds(timetable, drivers),
                    () -> noteCores(timetable, drivers, local),
                    () -> Optional.ofNullable(plan.fault()).ifPresent(faults::cause));
            drivers.take(Step.of(Step.Kind.DRAIN));
            meet.accept("drained");

            audience.onNews("Comparing every copy, and auditing the data");
            drivers.take(Step.of(Step.Kind.FINISH), Measurements.class).forEach(measurements::add);
            noteServerMemory(local, Figure.SERVER_END_BYTES);
        }
        if (isFirst) {
            measurements.evidence.onAudited(dataset.audit(measurements) - tallyBefore);
        }
    }

    /** Returns the sum of the tallies before the run. */
    private long prepare(Dataset dataset) {
        Workload workload = plan.workload();
        audience.onNews(String.format(
                Locale.ROOT,
                "Loading %,d containers in %,d shares",
                workload.containers(),
                workload.shares().size()));
        if (dataset.loadIfMissing()) {
            return 0;
        }
        audience.onNews("The data is there from an earlier run, and is audited instead");
        var earlier = new Measurements();
        long tally = dataset.audit(earlier);
        measurements.violations.add(earlier.violations);
        return tally;
    }

    private void reportSeconds(Timetable timetable, Drivers drivers) {
        Progress before = Progress.NONE;
        for (int second = 1; second <= plan.warmupSeconds() + durationSeconds; second++) {
            Waits.until(timetable.startNanos() + second * Timetable.SECOND_NANOS);
            Progress now = drivers.progress();
            audience.onSecond(second, now.since(before));
            before = now;
            // One second more, so that every driver hears of the end before it.
            int earliestSeconds = Math.max(1, second + 1 - plan.warmupSeconds());
            if (endWanted && earliestSeconds < durationSeconds) {
                durationSeconds = earliestSeconds;
                timetable.endAt(timetable.measureNanos() + earliestSeconds * Timetable.SECOND_NANOS);
                drivers.take(Step.at(Step.Kind.END_EARLY, timetable.endNanos()));
            }
        }
    }

    private void noteCores(Timetable timetable, Drivers drivers, LocalServers local) {
        Waits.until(timetable.measureNanos());
        Duration driversBefore = drivers.cpuTime();
        Duration serversBefore = local.cpuTime();
        timetable.await(Long.MAX_VALUE);
        double millis = durationSeconds * 1e3;
        measurements.note(
                Figure.DRIVER_CORES, drivers.cpuTime().minus(driversBefore).toMillis() / millis);
        if (measuresServers()) {
            measurements.note(
                    Figure.SERVER_CORES, local.cpuTime().minus(serversBefore).toMillis() / millis);
        }
    }

    private void noteServerMemory(LocalServers local, Figure figure) {
        if (measuresServers()) {
            measurements.note(figure, (double) local.liveBytes());
        }
    }

    /** A server that is killed takes its counters with it. */
    private boolean measuresServers() {
        return !servers.isEmpty() && (plan.fault() == null || !plan.fault().endsServers());
    }
}
