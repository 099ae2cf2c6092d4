package dev.hawser.bench;

import dev.hawser.Hawser;
import dev.hawser.bench.api.ApiCommand;
import dev.hawser.bench.check.Violations;
import dev.hawser.bench.plan.Access;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.run.Chair;
import dev.hawser.bench.run.Dataset;
import dev.hawser.bench.run.Part;
import dev.hawser.bench.run.PartResult;
import dev.hawser.bench.run.PartSettings;
import dev.hawser.bench.run.Responders;
import dev.hawser.launch.DurationConverter;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a reference workload, or one part of it. */
@Command(
        name = "bench",
        sortOptions = false,
        abbreviateSynopsis = true,
        subcommands = {ApiCommand.class, MergeCommand.class, FloorCommand.class, FollowCommand.class, JoinCommand.class
        },
        description = {
            "Run a reference workload, check it, and report its speed.",
            "Without --connect it starts a local cluster, and removes it afterwards. It exits with 1 on any violation.",
            "SIGUSR1 ends the load early, and the checks and the report follow as usual."
        })
public final class BenchCommand implements Callable<Integer> {
    private static final int HOT_WRITERS = 400;
    private static final int MOVES_IN_FLIGHT = 1_024;
    private static final int MAX_CLIENTS = 100;
    private static final int MAX_PORTS = 32;
    private static final double MIN_SCALE = 0.001;
    private static final double MAX_SCALE = 10;

    @Parameters(arity = "0..1", paramLabel = "WORKLOAD", description = "One of: ${COMPLETION-CANDIDATES}.")
    private Plan.@Nullable Kind kind;

    @Option(names = "--scale", paramLabel = "F", description = "The size of peak or moves. 0.25 suits one big machine.")
    private double scale = 1;

    @Option(
            names = "--ports",
            paramLabel = "N",
            description = "Whole ports of peak, side by side, each kept in one group.")
    private int ports = 1;

    @Option(
            names = "--writers",
            paramLabel = "N",
            description = "Writers of the hot objects (400), or for moves each client's transactions in flight (1024).")
    private @Nullable Integer writers;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "The client processes of moves (1). Each is a JVM of its own, with all shares open.")
    private @Nullable Integer clients;

    @Option(
            names = "--computed",
            description = "In storm, send updates that the leader computes and that return a value.")
    private boolean computed;

    @Option(names = "--rate", paramLabel = "F", description = "Multiplies every rate of peak.")
    private double rate = 1;

    @Option(
            names = "--warmup",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            defaultValue = "10s",
            description = "Not measured, as in 10s or 1m.")
    private Duration warmup = Duration.ZERO;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            defaultValue = "30s",
            description = "Measured, as in 30s or 5m.")
    private Duration duration = Duration.ZERO;

    @Option(names = "--seed", paramLabel = "N", description = "Each run has a new one, unless given.")
    private long seed = ThreadLocalRandom.current().nextLong(1L << 48);

    @Option(names = "--fault", paramLabel = "NAME", description = "Adds one event: ${COMPLETION-CANDIDATES}.")
    private Plan.@Nullable Fault fault;

    @Option(
            names = "--jvms",
            paramLabel = "N",
            description = "JVMs for the simulated processes, or 0 to go by the cores.")
    private int jvms;

    @Option(names = "--driver-jvm", paramLabel = "OPTION", description = "An option for those JVMs. Repeatable.")
    private List<String> jvmOptions = new ArrayList<>();

    // Off by default, as clients take shortcuts. It gains only a comparison: in one noisy run, 16.5 ms at the median
    // without them and 11.1 with (journal/decisions/client/shortcut.md). Turn it on to measure what they are worth.
    @Option(names = "--no-shortcuts", description = "Take all turns through each process's own gateway.")
    private boolean noShortcuts;

    @Mixin
    private final ReportOptions report = new ReportOptions();

    @ArgGroup(validate = false, heading = "%nA local cluster:%n")
    private LocalClusterOptions local = new LocalClusterOptions();

    @ArgGroup(validate = false, heading = "%nA running cluster:%n")
    private RemoteOptions remote = new RemoteOptions();

    @ArgGroup(validate = false, heading = "%nA crowd of small machines, each of which runs 'bench join':%n")
    private CrowdOptions crowd = new CrowdOptions();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Plan plan = plan();
        PrintWriter out = commandLine().getOut();
        var log = new ProgressLog(out, (int) warmup.toSeconds());
        if (remote.addresses == null) {
            log.onNews("Starting a local cluster");
            local.suit(plan);
            var heaps = new WarmHeaps(plan, local.processes());
            var settings = new PartSettings(remote.index(), seed, chosenJvms(), heaps.forDrivers(jvmOptions));
            try (LocalCluster cluster = local.start(heaps)) {
                var part = new Part(
                                plan, settings, Access.to(cluster).withShortcuts(!noShortcuts), cluster.servers(), log)
                        .withMoreStores(() -> local.addTheRest(cluster))
                        .withFloor(Responders.startFor(cluster))
                        .withStagesFrom(cluster.servers().stream()
                                .map(ServerProcess::monitor)
                                .toList());
                return report.publish(List.of(run(part, plan, log)), out);
            }
        }
        if (remote.loadOnly) {
            try (Hawser hawser = Dataset.connect(remote.access())) {
                log.onNews(new Dataset(hawser, plan.workload()).loadIfMissing() ? "Loaded" : "Loaded already");
                return 0;
            }
        }
        if (crowd.machines > 0) {
            return chair(plan, log, out);
        }
        var settings =
                new PartSettings(remote.index(), seed, chosenJvms(), new WarmHeaps(plan, 0).forDrivers(jvmOptions));
        var part = new Part(plan, settings, remote.access().withShortcuts(!noShortcuts), List.of(), log);
        part.withStagesFrom(remote.monitors());
        if (remote.floorPort != null) {
            part.withFloor(Responders.onPort(remote.floorPort));
        }
        PartResult result = run(part, plan, log);
        return plan.parts() == 1 && remote.result == null ? report.publish(List.of(result), out) : save(result, log);
    }

    private int chair(Plan plan, ProgressLog log, PrintWriter out) throws IOException {
        Responders responders = remote.floorPort == null ? null : Responders.onPort(remote.floorPort);
        var settings = new Chair.Settings(crowd.machines, crowd.patience, seed, responders, remote.monitors());
        Access cluster = remote.access().withShortcuts(!noShortcuts);
        var chair = new Chair(
                plan.followedBy((int) crowd.after.toSeconds()),
                settings,
                cluster,
                cluster.through(Objects.requireNonNull(remote.assembly)),
                log);
        EndSignal.handleWith(chair::hurry);
        PartResult whole = chair.run();
        Path file = Objects.requireNonNullElse(remote.result, Path.of(plan.run() + ".json.gz"));
        whole.save(file);
        log.onNews("Wrote " + file + ", from which 'hawser bench merge' makes this report again");
        return report.publish(List.of(whole), out);
    }

    private static PartResult run(Part part, Plan plan, ProgressLog log) {
        // Faults are timed by the planned length, and parts must agree on it.
        Runnable onSignal = plan.fault() == null && plan.parts() == 1
                ? part::endEarly
                : () -> log.onNews("A run with a fault, or in parts, cannot be ended early");
        EndSignal.handleWith(onSignal);
        return part.run();
    }

    private int save(PartResult result, ProgressLog log) throws IOException {
        Path file = Objects.requireNonNullElse(
                remote.result, Path.of(result.plan().run() + "-" + result.part() + ".part.json"));
        result.save(file);
        Violations violations = result.measurements().violations;
        violations.examples().forEach(example -> log.onNews("VIOLATION  " + example));
        log.onNews("Wrote " + file + ". The verdict needs all parts: give their files to 'hawser bench merge'.");
        return violations.count() == 0 ? 0 : 1;
    }

    private Plan plan() {
        if (kind == null) {
            throw new ParameterException(commandLine(), "Name a workload: " + Arrays.toString(Plan.Kind.values()));
        }
        int chosenWriters =
                Objects.requireNonNullElse(writers, kind == Plan.Kind.MOVES ? MOVES_IN_FLIGHT : HOT_WRITERS);
        int chosenClients = Objects.requireNonNullElse(clients, 1);
        String run = Objects.requireNonNullElse(
                remote.run, Long.toHexString(ThreadLocalRandom.current().nextLong()));
        boolean isLocal = remote.addresses == null;
        require(scale >= MIN_SCALE && scale <= MAX_SCALE, "--scale must be from " + MIN_SCALE + " to " + MAX_SCALE);
        require(
                chosenWriters > 0 && rate > 0 && !duration.isZero(),
                "--writers, --rate and --duration must be above 0");
        require(clients == null || kind == Plan.Kind.MOVES, "--clients is for moves. Give other workloads --writers");
        require(chosenClients >= 1 && chosenClients <= MAX_CLIENTS, "--clients must be from 1 to " + MAX_CLIENTS);
        require(clients == null || jvms == 0, "--clients gives each process a JVM of its own, so leave out --jvms");
        require(ports >= 1 && ports <= MAX_PORTS, "--ports must be from 1 to " + MAX_PORTS);
        require(ports == 1 || kind == Plan.Kind.PEAK, "--ports is for peak");
        require(!computed || kind == Plan.Kind.STORM, "--computed is for storm");
        require(remote.hasValidPart(), "--part must be I/N, with I from 0 to N - 1");
        require(run.matches("[\\w.-]{1,40}"), "--run takes up to 40 letters, digits, dots and hyphens");
        require(remote.parts() == 1 || (!isLocal && remote.run != null), "--part needs --connect and --run");
        require(
                crowd.machines == 0 || (!isLocal && remote.run != null && remote.assembly != null),
                "--machines needs --connect, --assembly and --run");
        require(
                crowd.machines == 0 || (kind == Plan.Kind.PEAK && fault == null && remote.parts() == 1),
                "--machines runs peak, without --fault or --part");
        require(crowd.machines > 0 || crowd.after.isZero(), "--then needs --machines");
        require(!remote.loadOnly || !isLocal, "--load-only needs --connect");

        require(kind == Plan.Kind.PEAK || fault != Plan.Fault.OVERLOAD, "--fault overload needs the open loop of peak");
        require(
                kind == Plan.Kind.PEAK || fault != Plan.Fault.LOSE_GROUP,
                "--fault lose-group needs the shares of peak");
        var plan = new Plan(
                        run,
                        kind,
                        scale,
                        chosenWriters,
                        rate,
                        (int) warmup.toSeconds(),
                        (int) duration.toSeconds(),
                        fault,
                        remote.parts())
                .withClients(chosenClients)
                .withComputed(computed)
                .withPorts(ports);
        int processes = plan.workload().processes();
        require(plan.parts() <= processes, "There are only " + processes + " processes to divide among the parts");
        require(processes > 1 || fault != Plan.Fault.PAUSE_CONSOLES, "--fault pause-consoles needs several processes");
        return plan;
    }

    private int chosenJvms() {
        return Objects.requireNonNullElse(clients, jvms);
    }

    private void require(boolean condition, String advice) {
        if (!condition) {
            throw new ParameterException(commandLine(), advice + ".");
        }
    }

    private CommandLine commandLine() {
        return Objects.requireNonNull(spec).commandLine();
    }
}
