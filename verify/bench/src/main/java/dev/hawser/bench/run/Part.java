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
import dev.hawser.bench.run.Meeting.Stage;
import dev.hawser.bench.workload.Workload;
import dev.hawser.launch.ServerProcess;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Conducts one part of a run. Part 0 also loads and audits the data. */
public final class Part {
    private final Plan plan;
    private final PartSettings settings;
    private final Access access;
    private final List<ServerProcess> servers;
    private final Audience audience;
    private final Measurements measurements = new Measurements();
    private @Nullable Responders responders;
    private List<URI> monitors = List.of();
    private Runnable moreStores = () -> {};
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

    /** Has the run measure the floor too, if its workload has a hot share. That needs the admin right. */
    public Part withFloor(Responders beside) {
        responders = beside;
        return this;
    }

    /** Has the run read the servers' stages from their monitors. One part is enough, so the others ignore this. */
    public Part withStagesFrom(List<URI> serverMonitors) {
        monitors = isFirst() ? serverMonitors : List.of();
        return this;
    }

    /** Says how to start the stores that {@code --fault add-stores} adds, if that is for this process to do. */
    public Part withMoreStores(Runnable start) {
        moreStores = start;
        return this;
    }

    public PartResult run() {
        ViewBoard.fileOf(plan.run()).toFile().deleteOnExit();
        try (Hawser hawser = Dataset.connect(access)) {
            if (servers.isEmpty() && (plan.parts() > 1 || responders != null)) {
                conductAmongOthers(hawser);
            } else {
                conduct(hawser, stage -> {});
            }
        }
        return new PartResult(plan.lasting(durationSeconds), settings.index(), settings.seed(), measurements);
    }

    private void conductAmongOthers(Hawser hawser) {
        var meeting = new Meeting(hawser, plan.run());
        try {
            conduct(hawser, meeting.attendedBy(plan, settings.index()));
        } catch (RuntimeException failure) {
            meeting.abandon(settings.index(), String.valueOf(failure.getMessage()));
            throw failure;
        }
    }

    private void conduct(Hawser hawser, Consumer<Stage> meet) {
        var dataset = new Dataset(hawser, plan.workload());
        var local = new LocalServers(servers, hawser);
        Map<Integer, Long> talliesBefore = prepare(dataset);
        meet.accept(Stage.LOADED);
        if (isFirst()) {
            dataset.markLoaded();
        }

        Plan.Fault fault = plan.fault();
        ServerFault serverFault = fault != null && fault.strikesServers()
                ? new ServerFault(fault, () -> Placement.of(hawser, plan.workload()), local, access)
                : null;
        try (var drivers = new Drivers(plan, access, settings);
                Floor floor = connectFloor(hawser)) {
            audience.onNews("Starting " + plan.processesOf(settings.index()).size() + " clients in " + drivers.count()
                    + " JVMs, each client with its own connection and live copy");
            drivers.take(Step.of(Step.Kind.OPEN));
            noteServerMemory(local, Figure.SERVER_START_BYTES);
            if (isFirst() && (!servers.isEmpty() || floor != null)) {
                local.awaitSettled();
            }
            meet.accept(Stage.READY);
            Optional.ofNullable(floor).ifPresent(Floor::measureIdle);
            meet.accept(Stage.STARTING);

            Timetable timetable = Timetable.startingSoon(plan);
            drivers.take(Step.at(Step.Kind.START, timetable.startNanos()));
            AtOnce.run(
                    () -> reportSeconds(timetable, drivers),
                    () -> noteCores(timetable, drivers, local),
                    () -> ServerStages.measure(
                            keepsServers() ? monitors : List.of(), timetable, measurements.stages, audience),
                    () -> Optional.ofNullable(floor).ifPresent(present -> present.measureDuring(timetable)),
                    () -> {
                        if (serverFault != null) {
                            serverFault.cause(timetable, drivers, measurements, audience, isFirst());
                        } else if (fault == Plan.Fault.MOVE_HOT_SHARE) {
                            new HotShareMoves(hawser, plan.workload(), timetable, measurements, audience)
                                    .cause(isFirst());
                        } else if (fault == Plan.Fault.ADD_STORES) {
                            if (isFirst()) {
                                new Growth(hawser, plan.workload(), timetable, measurements, audience)
                                        .cause(moreStores);
                            }
                        } else if (fault != null) {
                            new Faults(timetable, drivers, measurements, audience).cause(fault);
                        }
                    });
            drivers.take(Step.of(Step.Kind.DRAIN));
            meet.accept(Stage.DRAINED);

            audience.onNews("Comparing every copy, and auditing the data");
            drivers.take(Step.of(Step.Kind.FINISH), Measurements.class).forEach(measurements::add);
            noteServerMemory(local, Figure.SERVER_END_BYTES);
            if (floor != null) {
                floor.alignHotCalls();
            } else if (plan.parts() > 1) {
                // Without a clock that all parts can read, their calls cannot be put in order.
                measurements.hotCalls.clear();
            }
        }
        if (isFirst()) {
            measurements.evidence.onAudited(talliesBefore, dataset.audit(access, measurements));
            if (plan.computed() && !servers.isEmpty()) {
                // A consumer would stay behind on a cluster that outlives the run.
                measurements.evidence.answers.onFeedRead(dataset.countInFeed("computed"));
            }
        }
        meet.accept(Stage.FINISHED);
    }

    private boolean isFirst() {
        return settings.index() == 0;
    }

    private @Nullable Floor connectFloor(Hawser hawser) {
        Responders known = responders;
        if (known == null || plan.workload().hotShare().isEmpty()) {
            return null;
        }
        List<String> route = Floor.routeOf(Placement.of(hawser, plan.workload()), known, measurements);
        return new Floor(route, plan.parts(), measurements);
    }

    /** Returns the sum of each share's tallies before the run, which only the first part needs. */
    private Map<Integer, Long> prepare(Dataset dataset) {
        Workload workload = plan.workload();
        audience.onNews(String.format(
                Locale.ROOT,
                "Loading %,d containers in %,d shares",
                workload.containers(),
                workload.shares().size()));
        if (!dataset.isLoaded()) {
            dataset.loadSlice(settings.index(), plan.parts());
            return Map.of();
        }
        if (!isFirst()) {
            return Map.of();
        }
        audience.onNews("The data is there from an earlier run, and is audited instead");
        var earlier = new Measurements();
        Map<Integer, Long> tallies = dataset.audit(access, earlier);
        measurements.violations.add(earlier.violations);
        return tallies;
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

    private boolean measuresServers() {
        return !servers.isEmpty() && keepsServers() && plan.fault() != Plan.Fault.ADD_STORES;
    }

    /** A server that is killed takes its counters with it. */
    private boolean keepsServers() {
        return plan.fault() == null || !plan.fault().endsServers();
    }
}
