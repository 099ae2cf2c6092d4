package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.launch.ChildJvm;
import dev.hawser.launch.ClusterFolder;
import dev.hawser.launch.FreePorts;
import dev.hawser.server.host.ServerMain;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands as an operator would, against server processes. */
@Timeout(180)
class CommandsTest {
    record Slot(String holds, int tier) {}

    private record Result(int status, String out, String err) {}

    private final Path folder;

    CommandsTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @AfterEach
    void stopTheCluster() {
        run("cluster", "down", "--folder", folder);
    }

    @Test
    void aLocalClusterIsStartedUsedStoppedAndStartedAgain() throws Exception {
        assertThat(run("cluster", "up", "--folder", folder, "--port", 0).out()).contains("Ready.");
        var files = new ClusterFolder(folder);
        String addresses = String.join(",", files.clientAddresses());

        try (Hawser hawser = Hawser.connect(addresses)) {
            SharedMap<String, Slot> slots = hawser.create("yard/A").map("slots", Slot.class);
            TransactionId id = hawser.newTransactionId();
            hawser.run(TransactionOptions.DEFAULT.withId(id), tx -> slots.put(tx, "A-1", new Slot("box", 1)));

            assertThat(run("get", "-c", addresses).out()).isEqualTo("yard/A\n");
            assertThat(run("get", "-c", addresses, "yard/A").out()).startsWith("slots\tA-1\t{");
            assertThat(run("get", "-c", addresses, "yard/B").err())
                    .contains("yard/B")
                    .hasLineCount(1);
            assertThat(run("top", "-c", addresses, "--once").out()).containsPattern("anonymous +- +1 +\\d+ B +0");
            assertThat(run("resolve", "-c", addresses, id).out()).startsWith("committed");
            assertThat(run("resolve", "-c", addresses, hawser.newTransactionId())
                            .status())
                    .isEqualTo(3);

            var watching = CompletableFuture.supplyAsync(
                    () -> run("watch", "-c", addresses, "--lines", 1, "yard/A"), task -> new Thread(task).start());
            for (var tier = new AtomicInteger(); !watching.isDone(); ) {
                hawser.run(tx -> slots.put(tx, "A-2", new Slot("crate", tier.incrementAndGet())));
            }
            assertThat(watching.join().out())
                    .contains("yard/A\tslots\tA-2", "crate")
                    .doesNotContain("A-1");

            run("consumers", "-c", addresses, "--create", "billing", "yard/*");
            assertThat(run("changes", "-c", addresses, "--consumer", "billing", "--until-now", "yard/*")
                            .out()
                            .lines()
                            .findFirst()
                            .orElseThrow())
                    .contains(
                            id.toString(), "\"key\":\"A-1\",\"before\":null,\"after\":{\"holds\":\"box\",\"tier\":1}");
            hawser.run(tx -> slots.put(tx, "A-3", new Slot("drum", 2)));
            Process unread = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            HawserCommand.class.getName(),
                            "changes",
                            "-c",
                            addresses,
                            "--consumer",
                            "billing",
                            "--until-now",
                            "yard/*")
                    .start();
            unread.getInputStream().close();
            assertThat(unread.waitFor())
                    .as("with a closed pipe, which must acknowledge nothing")
                    .isEqualTo(1);
            assertThat(run("consumers", "-c", addresses).out()).containsPattern("billing +yard/\\* +anonymous");

            hawser.create("call/7");
            assertThat(run("status", "-c", addresses, "--shares", "call/").out())
                    .containsPattern("call/7 +[1-9] +[1-3]\n")
                    .doesNotContain("yard");
            int formerId = hawser.locate("call/7").id();
            assertThat(run("delete", "-c", addresses, "call/7").err()).contains("--id " + formerId);
            assertThat(run("delete", "-c", addresses, "call/7", "--id", formerId)
                            .out())
                    .isEqualTo("Deleted 'call/7'.\n");

            hawser.create(List.of("call/7", "call/8"));
            assertThat(run("delete", "-c", addresses, "call/7", "--id", formerId)
                            .status())
                    .isEqualTo(1);
            String ids =
                    hawser.locate("call/7").id() + "," + hawser.locate("call/8").id();
            assertThat(run("delete", "-c", addresses, "call/7", "call/8").err()).contains("--id " + ids);
            assertThat(run("delete", "-c", addresses, "call/7", "call/8", "--id", ids)
                            .status())
                    .isZero();
            assertThat(hawser.list("call/")).isEmpty();

            hawser.create("@call");
            hawser.create("@@call");
            assertThat(run(
                                    "delete",
                                    "-c",
                                    addresses,
                                    "@@call",
                                    "--id",
                                    hawser.locate("@@call").id())
                            .out())
                    .isEqualTo("Deleted '@@call'.\n");
            assertThat(hawser.list("@")).containsExactly("@call");
        }
        assertThat(fetch(files, "/health")).isEqualTo("healthy\n");
        assertThat(fetch(files, "/metrics"))
                .contains("hawser_ready 1", "hawser_group_commits_total{", "jvm_memory_used");
        assertThat(files.serverFolder(1).resolve("server.log")).content().doesNotContain("WARN", "ERROR");

        run("cluster", "down", "--folder", folder);
        assertThat(run("get", "-c", addresses, "--timeout", 1).status()).isEqualTo(1);
        assertThat(run("cluster", "up", "--folder", folder, "--servers", 5).err())
                .contains("holds a cluster already");

        run("cluster", "up", "--folder", folder);
        assertThat(run("changes", "-c", addresses, "--consumer", "billing", "--until-now", "yard/*")
                        .out())
                .hasLineCount(1)
                .contains("drum");
        assertThat(run("consumers", "-c", addresses, "--remove", "billing").out())
                .isEqualTo("Removed 'billing'.\n");
        assertThat(run("get", "-c", addresses, "yard/A", "slots", "A-1").out())
                .startsWith("{")
                .contains("\"box\"");

        run("cluster", "down", "--folder", folder, "--delete");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void initRefusesMoreGroupsThanFitIntoTheHeap() throws IOException {
        Path config = Files.writeString(folder.resolve("hawser.toml"), "id = 1\ndata = 'data'\nmemory = '512m'\n");

        assertThat(run("init", "--config", config, "--replicas", 1, "--groups", 256)
                        .err())
                .contains("256 groups need a 'memory' of over");
        assertThat(run("init", "--config", config, "--replicas", 1, "--groups", 32)
                        .out())
                .contains("Created");
    }

    @Test
    void aNewClusterHasOneGroupHoweverManyStoresItHas() {
        for (int stores : List.of(5, 6)) {
            List<Object> init = new ArrayList<>(List.of("init", "--id", 1, "--data", folder.resolve("of-" + stores)));
            for (int id = 2; id <= stores; id++) {
                init.add("--seed=%d=127.0.0.1:%d".formatted(id, 7400 + id));
            }

            assertThat(run(init.toArray()).out()).contains("with 1 groups");
        }
    }

    @Test
    void aSecuredServerIsSetUpByHand() throws Exception {
        Path security = folder.resolve("security");
        String address = FreePorts.nextAddress();
        String section = run("security", "init", "--folder", security).out().split("\n\n", -1)[1];
        Path config = Files.writeString(folder.resolve("hawser.toml"), "id = 1\ndata = 'data'\n" + section);
        Path token = Files.writeString(
                folder.resolve("token"),
                run("security", "token", "--folder", security, "me", "read:*").out());

        assertThat(run("init", "--config", config).err()).contains("3 replicas need as many");
        assertThat(run("init", "--config", config, "--listen", address, "--replicas", 1)
                        .out())
                .contains("Created");
        assertThat(run("init", "--config", config, "--replicas", 1).err()).contains("already belongs");

        Process server = ChildJvm.of(HawserCommand.class, "server", "--config", config.toString(), "--listen", address)
                .start();
        try {
            Path trust = security.resolve("authority.pem");
            assertThat(run("get", "-c", address, "--trust", trust, "--token-file", token, "--timeout", 60)
                            .status())
                    .isZero();
            assertThat(run("get", "-c", address, "--trust", trust).err()).contains("requires a token");
            assertThat(run("server", "--config", config).status()).isEqualTo(ServerMain.TRY_AGAIN);
        } finally {
            server.destroy();
        }
        assertThat(server.waitFor()).isEqualTo(143);
    }

    @Test
    void mistakesAreExplainedWithoutAStackTrace() {
        assertThat(run("server", "--id", "x").err()).contains("'id' must be", "'data' is missing");
        assertThat(run("get", "-c", "nowhere").err()).contains("host:port").hasLineCount(1);
        assertThat(run("resolve", "17").err()).contains("not a transaction id").hasLineCount(1);
        assertThat(run("cluster", "up", "--folder", folder, "--replicas", 2).err())
                .contains("1, 3 or 5");
        assertThat(run("wach").err()).contains("Did you mean: hawser watch");
    }

    private static String fetch(ClusterFolder files, String path) throws IOException {
        try (InputStream in =
                URI.create("http://" + files.config(1).monitor() + path).toURL().openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private static Result run(Object... arguments) {
        var out = new StringWriter();
        var err = new StringWriter();
        int status = HawserCommand.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
        return new Result(status, out.toString(), err.toString());
    }
}
