package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class OversizeCommitTest {
    @Test
    void aLoneCommitThatIsFarTooLargeForTheHeapIsRefusedWithAReason(@TempDir Path folder) {
        ClusterPlan plan = ClusterPlan.servers(1).groups(1).jvmOptions("-Xmx128m", "-XX:TieredStopAtLevel=1");
        try (var cluster = LocalCluster.start(folder, plan);
                Hawser hawser = Hawser.builder(cluster.addresses())
                        .deadline(Duration.ofMinutes(1))
                        .connect()) {
            SharedMap<Integer, byte[]> files = hawser.create("files").map("files", Integer.class, byte[].class);

            Outcome<Void> outcome = hawser.runAsync(
                            TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(3)),
                            tx -> IntStream.range(0, 30).forEach(key -> files.put(tx, key, new byte[1_000_000])))
                    .join();

            assertThat(outcome).asString().contains("too large for the memory");
        }
    }
}
