package dev.hawser.bench;

import dev.hawser.bench.plan.Access;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.report.Report;
import dev.hawser.bench.run.Part;
import dev.hawser.bench.run.PartResult;
import dev.hawser.bench.run.PartSettings;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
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
        description = "Runs a small port on three servers, kills a leader midway, and checks that nothing was lost.")
public final class DemoCommand implements Callable<Integer> {
    private static final double SCALE = 0.002;
    private static final int HOT_WRITERS = 4;
    private static final int WARMUP_SECONDS = 3;
    /** A dozen JVMs must start quickly and fit a laptop. */
    private static final List<String> MODEST_JVM = List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "How long the port works.")
    private int durationSeconds = 24;

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() {
        String run = "demo-" + ProcessHandle.current().pid();
        var plan = new Plan(
                run,
                Plan.Kind.PEAK,
                SCALE,
                HOT_WRITERS,
                1,
                WARMUP_SECONDS,
                Math.max(1, durationSeconds),
                Plan.Fault.KILL_SERVER,
                1);
        var narrator = new Narrator(Objects.requireNonNull(spec).commandLine().getOut());
        narrator.onNews("Starting three servers, each a process with its own log on disk");
        try (var cluster = LocalCluster.start(ClusterPlan.servers(3).jvmOptions("-Xmx1g"))) {
            Report report = runPort(plan, cluster, narrator);
            narrator.giveVerdict(report);
            return report.isClean() ? 0 : 1;
        }
    }

    private static Report runPort(Plan plan, LocalCluster cluster, Narrator narrator) {
        var settings = new PartSettings(
                0, ThreadLocalRandom.current().nextLong(), plan.workload().processes(), MODEST_JVM);
        var part = new Part(plan, settings, Access.to(cluster), cluster.servers(), narrator);
        return new Report(PartResult.merge(List.of(part.run())));
    }
}
