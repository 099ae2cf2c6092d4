package dev.hawser.examples.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.SharedMap;
import dev.hawser.cli.HawserCommand;
import dev.hawser.launch.ChildJvm;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of "Losing a site" in docs/backup.md, and those of the mirror's own page, on a secured cluster. */
@Timeout(240)
class LostSiteMirrorTest {
    private final Postgres postgres = new Postgres();
    private final List<Process> started = new ArrayList<>();
    private final Path folder;
    private final Path backup;
    private final TrialSecurity security;

    private record Ran(int exitStatus, String output, String errors) {}

    LostSiteMirrorTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        backup = folder.resolve("port");
        security = TrialSecurity.create(folder.resolve("security"), List.of("127.0.0.1", "localhost"));
    }

    @AfterEach
    void stop() throws Exception {
        started.forEach(Process::destroyForcibly);
        postgres.stop();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRowsAreThoseOfTheRestoredClusterWhetherTheMirrorWasBehindOrAhead(boolean isAhead) throws Exception {
        try (Connection database = DriverManager.getConnection(postgres.url);
                Statement sql = database.createStatement()) {
            try (var site = TestCluster.start(secured(ClusterPlan.servers(1).groups(2)))) {
                Hawser planner = connect(site);
                // A backup may lack the last two seconds, so the mirror's consumer must not be made in those.
                Process mirror = startMirror(site);
                awaitRows(0, sql);
                Process follower = follow(site, backup);
                move(planner, 1);
                awaitRows(1, sql);
                if (!isAhead) {
                    mirror.destroyForcibly().waitFor();
                }
                move(planner, 2);
                move(planner, 3);
                Instant now = Instant.now();
                await(() -> hawser("restore", "--check", "--at", now, backup).exitStatus == 0);
                follower.destroyForcibly().waitFor();
                move(planner, 4);
                awaitRows(isAhead ? 4 : 1, sql);
                mirror.destroyForcibly().waitFor();
            }
            // A restore spares the tokens of its own second.
            Thread.sleep(2_000);

            try (var site = TestCluster.start(secured(ClusterPlan.servers(1).forRestore()))) {
                assertThat(hawser(asOperator(site, "restore", backup)).exitStatus)
                        .isZero();
                follow(site, folder.resolve("new"));
                move(connect(site), 4);

                catchUp(sql, isAhead);
                assertThat(startMirror(site).waitFor()).isNotZero();
                String position = find("after position ([0-9a-f-]{81})", Files.readString(folder.resolve("log")));
                sql.execute("UPDATE feed SET position = '" + position + "'");
                startMirror(site);
                move(connect(site), 5);

                awaitRows(5, sql);
                assertThat(column(sql, "SELECT concat(from_slot, '>', to_slot) FROM moves ORDER BY serial"))
                        .containsExactly(
                                ">yard/1:r1",
                                "yard/1:r1>yard/0:r2",
                                "yard/0:r2>yard/1:r3",
                                "yard/1:r3>yard/0:r4",
                                "yard/0:r4>yard/1:r5");
            }
        }
    }

    private void catchUp(Statement sql, boolean isAhead) throws Exception {
        String position = column(sql, "SELECT position FROM feed").get(0);
        Ran changes = hawser("changes", "--from", backup, "--after", position, "yard/*");
        assertThat(changes.exitStatus).as(changes.errors).isEqualTo(isAhead ? 1 : 0);
        if (isAhead) {
            sql.execute("DELETE FROM moves WHERE cluster_time > " + find("cluster time (\\d+)", changes.errors));
        }
        // The second run stands for a pipe that was interrupted and repeated.
        for (int run = 0; run < (isAhead ? 0 : 2); run++) {
            Process mirror = ChildJvm.of(Mirror.class, "-", postgres.url).start();
            try (var lines = mirror.outputWriter(StandardCharsets.UTF_8)) {
                lines.write(changes.output);
            }
            assertThat(mirror.waitFor()).isZero();
        }
        assertThat(column(sql, "SELECT container FROM moves")).hasSize(3);
    }

    private static void move(Hawser planner, int step) throws OutcomeUnknownException {
        SharedMap<String, Mirror.Container> from =
                planner.create("yard/" + (step + 1) % 2).map("slots", Mirror.Container.class);
        SharedMap<String, Mirror.Container> to =
                planner.create("yard/" + step % 2).map("slots", Mirror.Container.class);
        planner.run(tx -> {
            from.delete(tx, "r" + (step - 1));
            to.put(tx, "r" + step, new Mirror.Container("MSKU1"));
        });
    }

    private ClusterPlan secured(ClusterPlan plan) {
        security.serverSettings().forEach(plan::setting);
        return plan;
    }

    private Hawser connect(TestCluster site) {
        String token = security.token("planner", Duration.ofHours(1), "write:yard/*");
        return site.builder().trust(security.authority()).token(() -> token).connect();
    }

    private Process startMirror(TestCluster site) throws IOException {
        Path token = Files.writeString(
                folder.resolve("token"), security.token("billing", Duration.ofHours(1), "read:yard/*"));
        started.add(ChildJvm.of(
                        Mirror.class,
                        site.addresses(),
                        postgres.url,
                        security.authority().toString(),
                        token.toString())
                .logTo(folder.resolve("log"))
                .start());
        return started.get(started.size() - 1);
    }

    private Process follow(TestCluster site, Path into) throws Exception {
        started.add(command(asOperator(site, "backup", "--follow", into))
                .logTo(folder.resolve("backups"))
                .start());
        await(() -> hawser("restore", "--check", into).exitStatus == 0);
        return started.get(started.size() - 1);
    }

    private Object[] asOperator(TestCluster site, Object... arguments) {
        Stream<Object> access = Stream.of(
                "-c", site.addresses(), "--trust", security.authority(), "--token-file", security.adminTokenFile());
        return Stream.concat(Stream.of(arguments), access).toArray();
    }

    private static ChildJvm command(Object... arguments) {
        return ChildJvm.of(
                        HawserCommand.class,
                        Stream.of(arguments).map(String::valueOf).toArray(String[]::new))
                .jvmOptions("-Xmx256m", "-XX:TieredStopAtLevel=1");
    }

    private Ran hawser(Object... arguments) throws IOException, InterruptedException {
        Path errors = Files.createTempFile(folder, "errors", "");
        Process process = command(arguments).errorsTo(errors).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Ran(process.waitFor(), output, Files.readString(errors));
    }

    private static String find(String pattern, String text) {
        assertThat(text).containsPattern(pattern);
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    private static void awaitRows(int count, Statement sql) throws Exception {
        await(() -> !column(sql, "SELECT tablename FROM pg_tables WHERE tablename = 'moves'")
                        .isEmpty()
                && column(sql, "SELECT container FROM moves").size() >= count);
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(50);
        }
    }

    private static List<String> column(Statement sql, String query) throws SQLException {
        List<String> values = new ArrayList<>();
        try (ResultSet rows = sql.executeQuery(query)) {
            while (rows.next()) {
                values.add(rows.getString(1));
            }
        }
        return values;
    }
}
