package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hawser.launch.TrialSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The chart's two jobs, against a stand-in for Kubernetes' API. A pod's state is its revision and a word, such as old-ready. */
@Timeout(120)
class StuckPodsTest {
    private static final String SET = """
            {"metadata": {"generation": 2, "annotations": {"checksum/pods": "present"}},
             "spec": {"replicas": %d}, "status": {"observedGeneration": 2, "updateRevision": "new"}}""";
    private static final String POD = """
            {"metadata": {%s "uid": "u", "labels": {"controller-revision-hash": "%s"}},
             "status": {"conditions": [{"type": "PodScheduled", "status": "True"}, {"type": "Ready", "status": "%s"}],
                        "containerStatuses": [{"name": "proxy", "started": true}, {"name": "hawser", "started": %b}]}}""";

    /** After so many looks all pods are ready, which ends a job that still waits. It would have had time for two replacements. */
    private static final int LAST_LOOK = 70;

    private final HttpServer api = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Path account;
    private final List<String> pods = new CopyOnWriteArrayList<>();
    private final List<String> deleted = new CopyOnWriteArrayList<>();
    private final AtomicInteger looks = new AtomicInteger();
    private final List<String> evicted = new CopyOnWriteArrayList<>();
    private volatile String replacement = "";
    private volatile int lastLook = LAST_LOOK;
    private volatile Runnable beforeEachAnswer = () -> {};

    StuckPodsTest(@TempDir Path account) throws IOException {
        this.account = account;
        Files.copy(TrialSecurity.create(account, List.of()).authority(), account.resolve("ca.crt"));
        Files.writeString(account.resolve("token"), "secret");
        api.createContext("/", this::answer);
        api.start();
    }

    @AfterEach
    void close() {
        api.stop(0);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the trustee of a pod that is being pulled, old-dead old-running new-waiting, new-running, ''",
        "the trustee of a pod that is stopping, old-running old-running old-stopping, new-running, ''",
        "the trustee of a pod that is between two lives, old-running old-running missing, new-running, ''",
        "a running server beside one that serves, old-running old-ready new-running, new-running, ''",
        "servers that do not run, old-waiting old-waiting new-running, new-running, 1 0",
        "one that does not run beside one that serves, old-ready old-waiting new-running missing, new-running, 1",
        "a cluster that stays down, old-running old-running new-running, new-running, 1 0",
        "the same beside a dead node, old-dead old-running new-running, new-running, 1",
        "a cluster that comes back, old-running old-running new-running, new-ready, 1",
        "a replacement that does not start, old-running old-running new-running, new-waiting, 1"
    })
    void aRunningServerIsReplacedOnlyWhileTheClusterIsDownAndNoOtherRestarts(
            String story, String states, String replacement, String replaced) {
        pods.addAll(List.of(states.split(" ", -1)));
        this.replacement = replacement;

        job("roll-out", "--look-millis", 1).succeeded();

        assertThat(String.join(" ", deleted)).as(story).isEqualTo(replaced);
    }

    @ParameterizedTest
    @CsvSource({
        "old-running old-ready old-ready, hawser-0",
        "old-ready missing old-ready, hawser-1",
        "old-stopping old-ready new-waiting, hawser-0",
        "old-ready old-ready old-ready, ''",
        "old-ready old-ready new-waiting, ''",
        "old-running old-waiting old-running, ''"
    })
    void anUpgradeIsRefusedIfItWouldStopAReadyServerWhileAnotherIsDown(String states, String obstacle) {
        pods.addAll(List.of(states.split(" ", -1)));

        Ran check = job("check-rollout", "--checksum", "next");

        assertThat(obstacle.isEmpty() ? check.succeeded() : check.failed()).contains(obstacle);
        assertThat(deleted).isEmpty();
    }

    /** Drains and faults take pods at any moment, also between the job's look and its eviction. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRolloutEndsAndStopsNoReadyServerWhileAnotherIsDown(int seed) {
        var random = new Random(seed);
        pods.addAll(Collections.nCopies(3 + 2 * (seed % 2), "old-ready"));
        replacement = "new-waiting";
        lastLook = Integer.MAX_VALUE;
        beforeEachAnswer = () -> {
            int pod = random.nextInt(pods.size());
            String revision = pods.get(pod).substring(0, 4);
            pods.set(pod, revision + (random.nextInt(10) == 0 ? "running" : "ready"));
        };

        job("roll-out", "--look-millis", 1).succeeded();

        assertThat(pods).allMatch(pod -> pod.startsWith("new"));
        assertThat(deleted).as("deletions pass the budget by").isEmpty();
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 10));
    }

    @ParameterizedTest
    @CsvSource({
        "old-ready old-ready old-ready, new-ready, 2 1 0",
        "old-ready old-ready old-ready, new-running, 2",
        "old-running old-ready old-ready, new-ready, 0 2 1",
        "missing old-ready new-ready, new-ready, ''",
        "new-ready old-running old-running, new-ready, ''"
    })
    void aServerIsEvictedOnlyWhileAllOthersAreReady(String states, String replacement, String expected) {
        pods.addAll(List.of(states.split(" ", -1)));
        this.replacement = replacement;

        job("roll-out", "--look-millis", 1).succeeded();

        assertThat(String.join(" ", evicted)).isEqualTo(expected);
        assertThat(deleted).isEmpty();
    }

    @Test
    void anUpgradeThatRestartsNobodyIsNeverRefused() {
        pods.addAll(List.of("old-dead", "old-ready", "old-ready"));

        job("check-rollout", "--checksum", "present").succeeded();
    }

    private Ran job(String command, Object... options) {
        String address = "http://127.0.0.1:" + api.getAddress().getPort();
        return hawser(Stream.concat(
                        Stream.of(command, "port", "hawser", "--api", address, "--account", account),
                        Stream.of(options))
                .toArray());
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String body;
        int status = 200;
        beforeEachAnswer.run();
        if (path.endsWith("/eviction")) {
            int number = Integer.parseInt(path.replaceAll(".*-|/eviction", ""));
            body = "{}";
            if (IntStream.range(0, pods.size())
                    .allMatch(other -> other == number || pods.get(other).endsWith("ready"))) {
                evicted.add(String.valueOf(number));
                pods.set(number, replacement);
            } else {
                status = 429;
            }
        } else if (path.contains("statefulsets")) {
            looks.incrementAndGet();
            body = SET.formatted(pods.size());
        } else {
            int number = Integer.parseInt(path.substring(path.lastIndexOf('-') + 1));
            if (exchange.getRequestMethod().equals("DELETE")) {
                deleted.add(String.valueOf(number));
                pods.set(number, replacement);
            }
            body = podIn(looks.get() > lastLook ? "new-ready" : pods.get(number));
        }
        // Without this, each answer would wait for a delayed acknowledgement.
        exchange.getResponseHeaders().add("Connection", "close");
        exchange.sendResponseHeaders(body.isEmpty() ? 404 : status, 0);
        exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }

    private static String podIn(String state) {
        if (state.equals("missing")) {
            return "";
        }
        String word = state.substring(state.indexOf('-') + 1);
        String deletion = switch (word) {
            case "stopping" -> "\"deletionTimestamp\": \"2999-01-01T00:00:00Z\",";
            case "dead" -> "\"deletionTimestamp\": \"2020-01-01T00:00:00Z\",";
            default -> "";
        };
        boolean isReady = word.equals("ready");
        return POD.formatted(deletion, state.substring(0, 3), isReady ? "True" : "False", !word.equals("waiting"));
    }
}
