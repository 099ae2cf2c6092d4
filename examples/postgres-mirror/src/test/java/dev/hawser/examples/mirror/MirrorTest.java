package dev.hawser.examples.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Feed;
import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.launch.ChildJvm;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.Signals;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the mirror as a process of its own, against a real PostgreSQL. */
@Timeout(180)
class MirrorTest {
    private final Postgres postgres;
    private final String url;

    MirrorTest() throws IOException {
        postgres = new Postgres();
        url = postgres.url;
    }

    @AfterEach
    void stopPostgres() throws Exception {
        postgres.stop();
    }

    @ParameterizedTest
    @ValueSource(strings = {"MSKU2", "MSKU2\0"})
    void theRowsAddUpToTheYardsWhateverIsWrittenAndDeleted(String odd, @TempDir Path folder) throws Exception {
        List<String> texts = List.of("MSKU1", odd);
        var random = new Random(1);
        Map<String, String> expected = new HashMap<>();
        try (TestCluster cluster = TestCluster.start(ClusterPlan.servers(1));
                Connection database = DriverManager.getConnection(url);
                Statement sql = database.createStatement()) {
            Hawser planner = cluster.connect();
            startAmidAStay(planner);
            for (int step = 0; step < 40; step++) {
                String share = random.nextBoolean() ? "yard/A" : "yard/A:B";
                String prefix = share.replace(":", "\\:") + ":";
                SharedMap<String, Mirror.Container> slots =
                        planner.create(share).map("slots", Mirror.Container.class);
                List<String> keys = List.of(odd + random.nextInt(20), "r" + random.nextInt(20));
                String number = texts.get(random.nextInt(2));
                planner.run(tx -> keys.forEach(key -> slots.put(tx, key, new Mirror.Container(number))));
                keys.forEach(key -> expected.put(prefix + key.replace("\0", "\\0"), number.replace("\0", "\\0")));
                if (step % 12 == 11) {
                    planner.delete(share, planner.locate(share).id());
                    expected.keySet().removeIf(slot -> slot.startsWith(prefix));
                }
            }
            SharedMap<String, Integer> strange = planner.create("yard/Z").map("slots", Integer.class);
            planner.run(tx -> strange.put(tx, "last", 7));
            expected.put("yard/Z:last", "7");

            Process mirror = ChildJvm.of(Mirror.class, cluster.addresses(), url)
                    .logTo(folder.resolve("log"))
                    .start();
            try {
                while (!rows(sql).contains("7 null yard/Z:last")) {
                    assertThat(mirror.waitFor(50, TimeUnit.MILLISECONDS))
                            .as("the mirror has ended")
                            .isFalse();
                }
            } finally {
                mirror.destroyForcibly();
            }

            List<String> held = new ArrayList<>();
            for (String row : rows(sql)) {
                String[] cells = row.split(" ", -1);
                held.remove(cells[1] + "=" + cells[0]);
                held.add(cells[2] + "=" + cells[0]);
            }
            held.removeIf(entry -> entry.startsWith("null="));
            assertThat(held)
                    .containsExactlyInAnyOrderElementsOf(
                            expected.entrySet().stream().map(Object::toString).toList());
        }
    }

    /** The first that the mirror hears of this container is a departure. */
    private static void startAmidAStay(Hawser planner) throws Exception {
        SharedMap<String, Mirror.Container> slots = planner.create("yard/old").map("slots", Mirror.Container.class);
        planner.run(tx -> slots.put(tx, "a", new Mirror.Container("MSKU9")));
        planner.createFeed("mirror", "yard/*", Feed.Start.NOW);
        planner.run(tx -> slots.delete(tx, "a"));
        planner.run(tx -> slots.put(tx, "a", new Mirror.Container("MSKU9")));
        planner.delete("yard/old", planner.locate("yard/old").id());
    }

    @Test
    void everyMoveGetsOneRowThoughTheMirrorItsDatabaseSessionAndEachServerAreKilled(@TempDir Path folder)
            throws Exception {
        List<Process> mirrors = new ArrayList<>();
        var isMoving = new AtomicBoolean(true);
        try (TestCluster cluster = TestCluster.start(ClusterPlan.servers(3).groups(2));
                Hawser planner =
                        cluster.builder().deadline(Duration.ofSeconds(60)).connect();
                Connection database = DriverManager.getConnection(url);
                Statement sql = database.createStatement()) {
            ChildJvm mirror =
                    ChildJvm.of(Mirror.class, cluster.addresses(), url).logTo(folder.resolve("mirror.log"));
            CompletableFuture<List<String>> moves =
                    CompletableFuture.supplyAsync(() -> move(planner, isMoving), task -> new Thread(task).start());
            for (int server = 1; server <= 3; server++) {
                awaitRows(rows(sql).size() + 20, sql, mirror, mirrors);
                cluster.crashServer(server);
                awaitRows(rows(sql).size() + 50, sql, mirror, mirrors);
                if (server == 2) {
                    sql.execute(
                            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()");
                } else {
                    mirrors.get(mirrors.size() - 1).destroyForcibly();
                }
                cluster.startServer(server);
                cluster.awaitReady();
            }
            isMoving.set(false);
            awaitRows(moves.get().size(), sql, mirror, mirrors);

            assertThat(mirrors).hasSizeGreaterThanOrEqualTo(4);
            assertThat(rows(sql)).isEqualTo(moves.get());
        } finally {
            mirrors.forEach(Process::destroyForcibly);
        }
    }

    @Test
    void aMirrorThatGoesSilentAmidItsTransactionMakesWayForItsSuccessor(@TempDir Path folder) throws Exception {
        List<Process> mirrors = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start(ClusterPlan.servers(1));
                Connection database = DriverManager.getConnection(url);
                Statement sql = database.createStatement()) {
            Hawser planner = cluster.connect();
            SharedMap<String, Mirror.Container> slots = planner.create("yard/A").map("slots", Mirror.Container.class);
            ChildJvm mirror =
                    ChildJvm.of(Mirror.class, cluster.addresses(), url).logTo(folder.resolve("mirror.log"));
            planner.run(tx -> slots.put(tx, "a", new Mirror.Container("MSKU1")));
            awaitRows(1, sql, mirror, mirrors);

            // It is stopped when it has locked its position, and waits to add the row.
            sql.execute("BEGIN; LOCK moves");
            planner.run(tx -> slots.put(tx, "b", new Mirror.Container("MSKU2")));
            while (!sql.executeQuery("SELECT FROM pg_locks WHERE NOT granted").next()) {
                Thread.sleep(50);
            }
            Signals.freeze(mirrors.get(0).pid());
            sql.execute("COMMIT");
            mirrors.add(mirror.start());
            awaitRows(2, sql, mirror, mirrors);

            assertThat(rows(sql)).containsExactly("MSKU1 null yard/A:a", "MSKU2 null yard/A:b");
        } finally {
            mirrors.forEach(Process::destroyForcibly);
        }
    }

    @Test
    void anEmptyDatabaseGetsTheMovesThatTheConsumerHasAcknowledged(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = TestCluster.start(ClusterPlan.servers(1));
                Connection database = DriverManager.getConnection(url);
                Statement sql = database.createStatement()) {
            Hawser planner = cluster.connect();
            SharedMap<String, Mirror.Container> slots = planner.create("yard/A").map("slots", Mirror.Container.class);
            planner.run(tx -> slots.put(tx, "a", new Mirror.Container("MSKU1")));
            Feed earlier = planner.createFeed("mirror", "yard/*");
            while (earlier.next().commits().isEmpty()) {
                Thread.sleep(50);
            }
            earlier.acknowledge(earlier.position());
            planner.run(tx -> slots.put(tx, "b", new Mirror.Container("MSKU2")));

            Process mirror = ChildJvm.of(Mirror.class, cluster.addresses(), url)
                    .logTo(folder.resolve("log"))
                    .start();
            try {
                while (mirror.isAlive() && !rows(sql).contains("MSKU2 null yard/A:b")) {
                    Thread.sleep(50);
                }
            } finally {
                mirror.destroyForcibly();
            }

            assertThat(rows(sql)).containsExactly("MSKU1 null yard/A:a", "MSKU2 null yard/A:b");
        }
    }

    /** Moves one container to and fro between two groups, and returns the rows that this should give. */
    private static List<String> move(Hawser planner, AtomicBoolean isMoving) {
        List<Share> blocks = planner.create(List.of("yard/0", "yard/1"));
        List<String> expected = new ArrayList<>();
        String last = null;
        for (int step = 0; isMoving.get(); step++) {
            SharedMap<String, Mirror.Container> from =
                    blocks.get((step + 1) % 2).map("slots", Mirror.Container.class);
            SharedMap<String, Mirror.Container> to = blocks.get(step % 2).map("slots", Mirror.Container.class);
            String fromSlot = "r" + (step - 1);
            String toSlot = "r" + step;
            Outcome<?> outcome = planner.runAsync(TransactionOptions.DEFAULT, tx -> {
                        from.delete(tx, fromSlot);
                        to.put(tx, toSlot, new Mirror.Container("MSKU1"));
                    })
                    .join();
            assertThat(outcome).isInstanceOf(Outcome.Committed.class);
            String next = "yard/" + step % 2 + ":" + toSlot;
            expected.add("MSKU1 " + last + " " + next);
            last = next;
        }
        return expected;
    }

    /** Plays the supervisor meanwhile. */
    private static void awaitRows(int count, Statement sql, ChildJvm mirror, List<Process> started) throws Exception {
        while (rows(sql).size() < count) {
            if (started.stream().noneMatch(Process::isAlive)) {
                started.add(mirror.start());
            }
            Thread.sleep(50);
        }
    }

    private static List<String> rows(Statement sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        if (sql.executeQuery("SELECT FROM pg_tables WHERE tablename = 'moves'").next()) {
            ResultSet found = sql.executeQuery("SELECT container, from_slot, to_slot FROM moves ORDER BY serial");
            while (found.next()) {
                rows.add(found.getString(1) + " " + found.getString(2) + " " + found.getString(3));
            }
        }
        return rows;
    }
}
