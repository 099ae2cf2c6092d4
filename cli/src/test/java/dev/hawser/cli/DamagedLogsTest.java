package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real servers, which are all killed at once and then read their logs. */
@Timeout(300)
class DamagedLogsTest {
    private static final int ADDS = 100;
    private static final int VALUE_BYTES = 500_000;

    private final ClusterPlan plan = ClusterPlan.servers(3).groups(1).jvmOptions("-Xmx1g");

    @Test
    void valuesThatLookLikeTheLogCostNothingThoughSegmentsAreRecycled(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, plan)) {
            try (Hawser hawser = connect(cluster)) {
                var uploads = hawser.create("uploads").map("files", byte[].class);
                // Enough for several checkpoints, after each of which old segments are used again.
                for (int i = 0; i < 300; i++) {
                    byte[] value = flushesOfComingSegments();
                    hawser.run(tx -> uploads.put(tx, "one key", value));
                }
                addToCounter(hawser);
            }

            cluster.servers().forEach(ServerProcess::kill);
            cluster.startAll();

            assertThat(readCounter(cluster)).isEqualTo(ADDS);
            for (ServerProcess server : cluster.servers()) {
                assertThat(Files.readString(server.logFile())).doesNotContain("damaged");
            }
        }
    }

    @Test
    void serversThatAllDroppedLogStopAndSaySo(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, plan)) {
            byte[] mark = new byte[300];
            Arrays.fill(mark, (byte) 'x');
            try (Hawser hawser = connect(cluster)) {
                addToCounter(hawser);
                var uploads = hawser.create("uploads").map("files", byte[].class);
                hawser.run(tx -> uploads.put(tx, "mark", mark));
                addToCounter(hawser);
            }
            for (ServerProcess server : cluster.servers()) {
                while (!damageMark(server)) {
                    Thread.sleep(100);
                }
            }
            cluster.servers().forEach(ServerProcess::kill);

            cluster.servers().forEach(ServerProcess::start);

            while (!anyLogSays(cluster, "Group 1 stays stopped")) {
                assertThat(cluster.servers()).allMatch(server -> server.isAlive() && !server.isReady());
                Thread.sleep(100);
            }
            Ran status = hawser("status", "-c", cluster.addresses());
            // The other servers may still be starting.
            for (int left = 10; left > 0 && status.output().contains("does not answer"); left--) {
                Thread.sleep(1_000);
                status = hawser("status", "-c", cluster.addresses());
            }
            assertThat(status.exitStatus()).isEqualTo(3);
            assertThat(status.output())
                    .contains("group 1 stays stopped", "damaged", "hawser recover")
                    .doesNotContain("does not answer");
        }
    }

    private static Hawser connect(LocalCluster cluster) {
        Duration patience = Duration.ofMinutes(1);
        return Hawser.builder(cluster.addresses())
                .connectTimeout(patience)
                .deadline(patience)
                .connect();
    }

    /** Returns well-formed flushes, an odd distance apart so that they come to lie at every alignment. */
    private static byte[] flushesOfComingSegments() throws ReflectiveOperationException {
        Method layOut = Class.forName("dev.hawser.replication.wal.Flush")
                .getDeclaredMethod("layOut", Slice.class, long.class, long.class, byte[].class);
        layOut.setAccessible(true);
        ByteBuffer value = ByteBuffer.allocate(VALUE_BYTES);
        byte[] room = new byte[512];
        for (int i = 0; value.remaining() > room.length; i++) {
            value.put((ByteBuffer) layOut.invoke(null, Slice.of(new byte[0]), 1 + i % 15, 1, room));
            value.put((byte) 0);
        }
        return value.array();
    }

    private static void addToCounter(Hawser hawser) throws Exception {
        var moves = hawser.create("yard").counter("moves");
        for (int i = 0; i < ADDS; i++) {
            hawser.run(tx -> moves.add(tx, 1));
        }
    }

    private static long readCounter(LocalCluster cluster) throws Exception {
        try (Hawser hawser = connect(cluster)) {
            return hawser.transact(hawser.open("yard").counter("moves")::get);
        }
    }

    /** Changes a byte of the marked value, if the server has written it yet. */
    private static boolean damageMark(ServerProcess server) throws IOException {
        for (Path segment : segments(server)) {
            String bytes = Files.readString(segment, StandardCharsets.ISO_8859_1);
            int at = bytes.indexOf("x".repeat(50));
            if (at >= 0) {
                try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
                    file.seek(at);
                    file.write('y');
                }
                return true;
            }
        }
        return false;
    }

    private static boolean anyLogSays(LocalCluster cluster, String text) throws IOException {
        for (ServerProcess server : cluster.servers()) {
            if (Files.readString(server.logFile()).contains(text)) {
                return true;
            }
        }
        return false;
    }

    private static List<Path> segments(ServerProcess server) throws IOException {
        try (Stream<Path> files = Files.list(server.dataFolder())) {
            return files.filter(file -> file.getFileName().toString().matches("wal-\\d+"))
                    .sorted()
                    .toList();
        }
    }
}
