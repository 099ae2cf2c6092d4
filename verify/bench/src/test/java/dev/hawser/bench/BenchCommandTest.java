package dev.hawser.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.Hawser;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.bench.floor.FloorResponder;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.workload.Holdings;
import dev.hawser.bench.workload.Note;
import dev.hawser.bench.workload.Storm;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Tiny runs against one real server. They show that the command works, and judge no speed. */
class BenchCommandTest {
    private static final String TINY = " --scale 0.002 --writers 3 --warmup 0s --duration 6s"
            + " --driver-jvm=-XX:+UseSerialGC --driver-jvm=-XX:TieredStopAtLevel=1";

    private static LocalCluster cluster;

    @TempDir
    Path folder;

    private final StringWriter printed = new StringWriter();

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(ClusterPlan.servers(1).jvmOptions("-Xmx1g"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "peak --fault reconnect",
                "peak --fault stutter-clients",
                "moves",
                "storm --fault pause-consoles",
                "storm --computed --fault reconnect",
                "schedule"
            })
    void aWorkloadRunsWithoutViolation(String workload) throws IOException {
        int status = bench(workload + TINY + " --connect " + cluster.addresses() + " --json " + folder.resolve("json"));

        assertThat(status).as(printed.toString()).isZero();
        assertThat(report().get("commitsPerSecond").asDouble()).isPositive();
        assertThat(report().get("comparedCopies").asInt()).isPositive();
    }

    @Test
    void eachClientOfMovesHasAJvmAndAllShares() throws IOException {
        int status = bench(
                "moves --clients 2" + TINY + " --connect " + cluster.addresses() + " --json " + folder.resolve("json"));

        assertThat(status).as(printed.toString()).isZero();
        assertThat(report().get("processes").asInt()).isEqualTo(2);
        assertThat(report().get("driverJvms").asInt()).isEqualTo(2);
        assertThat(report().get("comparedCopies").asInt()).isEqualTo(2 * 2);
        assertThat(report().get("visibleSamples").asInt()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "moves --clients 0, --clients must be from 1 to 100",
        "moves --clients 101, --clients must be from 1 to 100",
        "moves --clients 4 --jvms 2, leave out --jvms",
        "storm --clients 4, --clients is for moves"
    })
    void aBadNumberOfClientsIsExplained(String arguments, String advice) {
        assertThat(bench(arguments)).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(printed.toString()).contains(advice);
    }

    @Test
    @DisabledOnOs(OS.WINDOWS)
    void aSignalEndsTheLoadAndTheChecksFollow() throws IOException {
        String endless = "moves" + TINY.replace("6s", "60m") + " --connect " + cluster.addresses() + " --json "
                + folder.resolve("json");
        var status = CompletableFuture.supplyAsync(() -> bench(endless));

        signalAt("Starting");

        assertThat(status.orTimeout(2, TimeUnit.MINUTES).join())
                .as(printed.toString())
                .isZero();
        assertThat(report().get("durationSeconds").asInt()).isLessThan(120);
        assertThat(report().get("comparedCopies").asInt()).isPositive();
    }

    @Test
    void partsMeetThroughTheClusterAndAreMerged() throws IOException {
        var responder = new FloorResponder(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), folder);
        CompletableFuture.runAsync(responder::serve, Waits.thread("floor"));
        String where = " --connect " + cluster.addresses() + " --run parts";
        var following = CompletableFuture.supplyAsync(() -> bench("follow" + where), Waits.thread("follow"));
        String run = "storm" + TINY + where + " --floor-port " + responder.port() + " --monitors "
                + cluster.server(1).monitor().getAuthority();
        var first = CompletableFuture.supplyAsync(() -> bench(run + " --part 0/2 --result " + folder.resolve("0")));
        assertThat(bench(run + " --part 1/2 --jvms 2 --result " + folder.resolve("1")))
                .as(printed.toString())
                .isZero();
        assertThat(first.join()).as(printed.toString()).isZero();

        assertThat(bench("merge " + folder.resolve("0") + " " + folder.resolve("1") + " --json "
                        + folder.resolve("json")))
                .isZero();
        assertThat(report().get("processesPerJvm").asInt()).isEqualTo(1);
        assertThat(report().get("visibleSamples").asInt()).isPositive();
        assertThat(report().at("/floor/fourHopMeanMs").asDouble()).isPositive();
        assertThat(report().at("/floor/idle/queuedP99Ms").asDouble()).isPositive();
        for (String stage : List.of("sent", "leaderHolder", "leaderLog", "gatewayVotes")) {
            assertThat(report().at("/stages/rewrite/" + stage + "/meanMs").asDouble())
                    .as(stage)
                    .isPositive();
        }
        assertThat(following.join()).isZero();
        assertThat(printed.toString()).containsSubsequence("measuring", "measured", "drained", "finished");
        responder.close();
    }

    @Test
    @DisabledOnOs(OS.WINDOWS)
    void aCrowdRunsAllProcessesOnTheMachinesThatCame() throws IOException {
        String where = " --connect " + cluster.addresses() + " --assembly " + cluster.addresses() + " --run crowd";
        var chair = CompletableFuture.supplyAsync(
                () -> bench("peak --scale 0.001 --warmup 0s --duration 6s --then 60m --machines 5 --patience 10m"
                        + where + " --result " + folder.resolve("whole.gz")),
                Waits.thread("chair"));
        var members = IntStream.range(0, 4)
                .mapToObj(number -> CompletableFuture.supplyAsync(
                        () -> bench("join --name load-" + number + where + " --result " + folder.resolve(number + ".gz")
                                + " --console-jvm=-XX:+UseSerialGC --console-jvm=-XX:TieredStopAtLevel=1"
                                + " --service-jvm=-XX:+UseSerialGC --service-jvm=-XX:TieredStopAtLevel=1"),
                        Waits.thread("member")))
                .toList();

        signalAt("4 of 5 machines have come");
        signalAt("The measured time is over");

        assertThat(chair.orTimeout(2, TimeUnit.MINUTES).join())
                .as(printed.toString())
                .isZero();
        assertThat(members).allSatisfy(member -> assertThat(member.join()).isZero());
        assertThat(bench("merge " + folder.resolve("whole.gz") + " --json " + folder.resolve("json")))
                .isZero();
        assertThat(printed.toString()).contains("4 of 5 came, and 4 finished").doesNotContain("INCOMPLETE");
        assertThat(report().get("driverJvms").asInt())
                .isEqualTo(report().get("processes").asInt());
        assertThat(report().get("commitsPerSecond").asDouble()).isPositive();
        assertThat(report().at("/after/seconds").asInt()).isBetween(1, 120);
    }

    @Test
    void aCommitThatIsUndoneBehindTheWritersBacksFailsTheRun() throws OutcomeUnknownException {
        try (Hawser vandal = Hawser.connect(cluster.addresses())) {
            SharedMap<String, Note> notes = Holdings.of(
                            vandal.create(new Storm("undone", 1, false).shares().get(0)))
                    .notes();
            CompletableFuture<Integer> status = CompletableFuture.supplyAsync(
                    () -> bench("storm" + TINY + " --connect " + cluster.addresses() + " --run undone"));
            vandal.run(TransactionOptions.DEFAULT.withDeadline(Duration.ofMinutes(1)), tx -> {
                Note object = notes.get(tx, Holdings.HEADER);
                if (object == null || object.tally() == 0) {
                    tx.awaitChange();
                }
                notes.put(tx, Holdings.HEADER, Note.ofSize(1024));
            });

            assertThat(status.join()).isEqualTo(1);
            assertThat(printed.toString()).contains("a confirmed commit is missing");
        }
    }

    @Test
    void aPartWithoutAClusterIsExplained() {
        assertThat(bench("peak --part 1/2")).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(printed.toString()).contains("--part needs --connect and --run");
    }

    private void signalAt(String news) throws IOException {
        assertThat(Waits.until(() -> printed.toString().contains(news), Duration.ofMinutes(2)))
                .as(printed.toString())
                .isTrue();
        new ProcessBuilder("sh", "-c", "kill -USR1 " + ProcessHandle.current().pid()).start();
    }

    private int bench(String arguments) {
        var out = new PrintWriter(printed, true);
        return new CommandLine(new BenchCommand()).setOut(out).setErr(out).execute(arguments.split(" ", -1));
    }

    private JsonNode report() throws IOException {
        return new ObjectMapper().readTree(folder.resolve("json").toFile());
    }
}
