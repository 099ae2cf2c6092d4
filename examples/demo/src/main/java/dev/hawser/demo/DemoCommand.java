package dev.hawser.demo;

import dev.hawser.bench.plan.Access;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.report.Report;
import dev.hawser.bench.run.Part;
import dev.hawser.bench.run.PartResult;
import dev.hawser.bench.run.PartSettings;
import dev.hawser.demo.harbour.Harbour;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.DurationConverter;
import dev.hawser.launch.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A small {@code peak}, with every console and service in a JVM of its own, that loses a leader midway. */
@Command(
        name = "demo",
        description = "Run a small port on three servers, kill a leader midway, and check that nothing was lost.")
public final class DemoCommand implements Callable<Integer> {
    private static final double SCALE = 0.002;
    private static final int HOT_WRITERS = 4;
    private static final int WARMUP_SECONDS = 3;
    /** A dozen JVMs must start quickly and fit a laptop. */
    private static final List<String> MODEST_JVM = List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            defaultValue = "24s",
            description = "How long the port works.")
    private Duration duration = Duration.ZERO;

    @Option(
            names = "--serve",
            description =
                    "Keep a smaller port working until Ctrl-C, and serve its planner console to a browser. Building the console needs Node.")
    private boolean serve;

    @Option(names = "--port", paramLabel = "PORT", description = "Where --serve listens, if that is free.")
    private int port = 7480;

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws Exception {
        var narrator = new Narrator(Objects.requireNonNull(spec).commandLine().getOut());
        return serve ? serveConsole(narrator) : tellStory(narrator);
    }

    private int tellStory(Narrator narrator) {
        String run = "demo-" + ProcessHandle.current().pid();
        var plan = new Plan(
                run,
                Plan.Kind.PEAK,
                SCALE,
                HOT_WRITERS,
                1,
                WARMUP_SECONDS,
                Math.max(1, (int) duration.toSeconds()),
                Plan.Fault.KILL_SERVER,
                1);
        try (var cluster = startCluster(narrator)) {
            Report report = runPort(plan, cluster, narrator);
            narrator.giveVerdict(report);
            return report.isClean() ? 0 : 1;
        }
    }

    private int serveConsole(Narrator narrator) throws Exception {
        // The launcher builds the console, and says here where it is.
        Path console = Path.of(System.getProperty("hawser.console", "examples/console/dist"));
        if (!Files.exists(console.resolve("index.html"))) {
            throw new IllegalStateException("There is no console in " + console
                    + ", as this copy was built without Node. The demo works without --serve.");
        }
        try (var cluster = startCluster(narrator)) {
            narrator.onNews("FAILED: " + new Harbour(cluster, narrator::onNews).serve(console, port));
            return 1;
        }
    }

    private static LocalCluster startCluster(Narrator narrator) {
        narrator.onNews("Starting three servers, each a process with its own log on disk");
        return LocalCluster.start(ClusterPlan.servers(3).jvmOptions("-Xmx1g"));
    }

    private static Report runPort(Plan plan, LocalCluster cluster, Narrator narrator) {
        var settings = new PartSettings(
                0, ThreadLocalRandom.current().nextLong(), plan.workload().processes(), MODEST_JVM);
        var part = new Part(plan, settings, Access.to(cluster), cluster.servers(), narrator);
        return new Report(PartResult.merge(List.of(part.run())));
    }
}
