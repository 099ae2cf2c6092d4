package dev.hawser.web;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.Hawser;
import dev.hawser.bench.plan.Access;
import dev.hawser.demo.harbour.Harbour;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.testkit.TestCluster;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ForkJoinPool;

/**
 * A cluster for a TypeScript test. It prints its addresses, answers each line of input with one of output, and ends
 * with its input. Answers start with {@code = }, which tells them from logs.
 */
public final class ClusterFixture {
    private ClusterFixture() {}

    /**
     * Takes {@code plain} or {@code secured} for one server in this process, {@code replicated} for three apart, {@code
     * with-gateway} for those and a fourth that is only a gateway, or {@code secured-port} and the console's folder for the demo's port on three secured ones.
     */
    public static void main(String[] args) throws Exception {
        switch (args[0]) {
            case "plain" -> servePlain();
            case "secured" -> serveSecured();
            case "secured-port" -> serveSecuredPort(Path.of(args[1]));
            case "with-gateway" -> serveReplicated(ClusterPlan.servers(3).gateways(1));
            default -> serveReplicated(ClusterPlan.servers(3));
        }
    }

    private static void servePlain() throws Exception {
        try (TestCluster cluster = TestCluster.start(ClusterPlan.servers(1).groups(2))) {
            var cargo = new Cargo(cluster.connect());
            var writer = new WritePlayer(cluster.connect());
            var player = new ScriptPlayer(cluster.connect());
            converse(cluster.addresses(), words -> switch (words[0]) {
                case "write-cargo" -> cargo.write();
                case "check-cargo" -> cargo.check();
                case "write-jobs" -> cargo.writeJobs();
                case "check-jobs" -> cargo.checkJobs();
                case "write" -> writer.play(words[1], words[2], words[3], words[4]);
                case "play" -> player.play(words[1], words[2]);
                default -> throw new IllegalArgumentException("There is no command " + words[0]);
            });
        }
    }

    private static void serveSecured() throws Exception {
        try (TestCluster cluster =
                TestCluster.start(ClusterPlan.servers(1).groups(2).secured())) {
            TrialSecurity security = cluster.folder().security().orElseThrow();
            converse(
                    cluster.addresses(),
                    words -> words[0].equals("authority")
                            ? security.authority()
                            : security.token(
                                    words[1],
                                    Duration.ofSeconds(Long.parseLong(words[2])),
                                    Arrays.copyOfRange(words, 3, words.length)));
        }
    }

    private static void serveReplicated(ClusterPlan plan) throws Exception {
        try (var cluster = LocalCluster.start(plan.groups(6).jvmOptions("-Xmx512m"));
                Hawser hawser = Hawser.connect(cluster.addresses());
                var contender = new Contender(hawser)) {
            converse(cluster.addresses(), words -> switch (words[0]) {
                case "address" -> cluster.server(Integer.parseInt(words[1])).address();
                case "contend" -> contender.start();
                case "applied" -> contender.applied();
                case "finish" -> new ObjectMapper().writeValueAsString(contender.finish());
                case "kill" -> {
                    cluster.server(Integer.parseInt(words[1])).kill();
                    yield "killed";
                }
                default -> throw new IllegalArgumentException("There is no command " + words[0]);
            });
        }
    }

    private static void serveSecuredPort(Path console) throws Exception {
        try (var cluster = LocalCluster.start(
                        ClusterPlan.servers(3).groups(6).secured().jvmOptions("-Xmx512m"));
                Hawser hawser = Access.to(cluster).builder().connect()) {
            TrialSecurity security = cluster.folder().security().orElseThrow();
            var harbour = new Harbour(cluster, System.out::println);
            ForkJoinPool.commonPool().execute(() -> keepWorking(harbour, console));
            converse(cluster.addresses(), words -> switch (words[0]) {
                case "certificate" -> security.folder().resolve("server.pem");
                case "token" -> security.token(words[1], Duration.ofHours(1), "write:port/*");
                case "kill-leader-of" -> {
                    int leader = hawser.locate(words[1]).leader();
                    cluster.server(leader).kill();
                    yield leader;
                }
                default -> throw new IllegalArgumentException("There is no command " + words[0]);
            });
        }
        // The port's threads would keep the process alive.
        System.exit(0);
    }

    private static void keepWorking(Harbour harbour, Path console) {
        try {
            System.out.println("FAILED: " + harbour.serve(console, 0));
        } catch (Exception failure) {
            System.out.println("FAILED: " + failure);
        }
    }

    private static void converse(String greeting, Responder responder) throws Exception {
        System.out.println("= " + greeting);
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            System.out.println("= " + responder.answer(line.split(" ", -1)));
        }
    }

    private interface Responder {
        Object answer(String[] words) throws Exception;
    }
}
