package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.server.host.ServerMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ShrunkenHeapTest {
    private static final int SMALL_HEAP_MB = 32;
    private static final int OBJECTS = 60;

    @Test
    void aStoreWithLessMemoryThanItsDataSaysSoAndLosesNothing(@TempDir Path folder) throws Exception {
        ClusterPlan plan = ClusterPlan.servers(1).groups(1).jvmOptions("-Xmx1g", "-XX:TieredStopAtLevel=1");
        try (var cluster = LocalCluster.start(folder.resolve("cluster"), plan)) {
            ServerProcess server = cluster.server(1);
            try (Hawser hawser = connect(cluster)) {
                SharedMap<Integer, byte[]> files = hawser.create("files").map("files", Integer.class, byte[].class);
                for (int i = 0; i < OBJECTS || !hasLargeCheckpoint(server); i++) {
                    int key = i % OBJECTS;
                    hawser.run(tx -> files.put(tx, key, new byte[900_000]));
                }
            }
            server.kill();
            Path log = folder.resolve("small.log");

            Process small = ChildJvm.of(
                            ServerMain.class, cluster.folder().configFile(1).toString())
                    .jvmOptions("-Xmx" + SMALL_HEAP_MB + "m", "-XX:+UseSerialGC", "-Dhawser.warmUp=false")
                    .logTo(log)
                    .start();

            assertThat(small.waitFor()).isNotZero();
            assertThat(log).content().contains("restart it with a 'memory' of over");
            cluster.startAll();
            try (Hawser hawser = connect(cluster)) {
                SharedMap<Integer, byte[]> files = hawser.open("files").map("files", Integer.class, byte[].class);
                assertThat(files.size(hawser.snapshot())).isEqualTo(OBJECTS);
            }
        }
    }

    private static Hawser connect(LocalCluster cluster) {
        return Hawser.builder(cluster.addresses())
                .deadline(Duration.ofMinutes(1))
                .connect();
    }

    private static boolean hasLargeCheckpoint(ServerProcess server) throws IOException {
        try (Stream<Path> files = Files.list(server.dataFolder())) {
            return files.anyMatch(file ->
                    file.toString().endsWith(".checkpoint") && file.toFile().length() > (SMALL_HEAP_MB << 20) / 2);
        }
    }
}
