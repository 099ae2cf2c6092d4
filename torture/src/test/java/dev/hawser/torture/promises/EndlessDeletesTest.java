package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.ServerProcess;
import dev.hawser.torture.rig.Patience;
import dev.hawser.torture.rig.Rig;
import java.io.File;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Objects are created and deleted for ever, each under a new key. Once the retentions have passed, nothing is left. */
class EndlessDeletesTest {
    private static final int ROUNDS = 170;
    private static final int KEYS_PER_ROUND = 1_000;
    private static final String PADDING = "k".repeat(900);

    /** Room for the log since the last checkpoint. The keys of each half of the test come to 150 MB. */
    private static final long SLACK_BYTES = 100 << 20;

    @RegisterExtension
    static final Rig RIG = new Rig(ClusterPlan.servers(1)
            .groups(1)
            .setting("retention.deletes-seconds", "1")
            .setting("retention.outcomes-seconds", "5")
            .setting("retention.unheard-outcomes-seconds", "5"));

    private final Hawser hawser = RIG.connect();
    private final SharedMap<String, Integer> tickets =
            hawser.open(Rig.shareIn(1)).map("tickets", String.class, Integer.class);

    @Test
    void memoryAndDiskStayFlat() {
        ServerProcess server = RIG.server(1);
        File data = server.dataFolder().toFile();
        long heapAtFirst = server.liveHeapBytes();

        // The log's files and their spares take a while to reach their number.
        long mostDiskEarly = 0;
        for (int round = 0; round < ROUNDS; round++) {
            createAndDelete(round);
            mostDiskEarly = Math.max(mostDiskEarly, diskBytes(data));
        }
        for (int round = ROUNDS; round < 2 * ROUNDS; round++) {
            createAndDelete(round);
        }

        assertThat(diskBytes(data)).isLessThan(mostDiskEarly + SLACK_BYTES);
        long giveUpNanos = System.nanoTime() + Patience.LIMIT.toNanos();
        long heap = server.liveHeapBytes();
        while (heap >= heapAtFirst + SLACK_BYTES && System.nanoTime() < giveUpNanos) {
            heap = server.liveHeapBytes();
        }
        assertThat(heap).isLessThan(heapAtFirst + SLACK_BYTES);
    }

    private void createAndDelete(int round) {
        List<String> keys = IntStream.range(0, KEYS_PER_ROUND)
                .mapToObj(key -> round + "/" + key + PADDING)
                .toList();
        run(hawser, tx -> keys.forEach(key -> tickets.put(tx, key, round)));
        run(hawser, tx -> keys.forEach(key -> tickets.delete(tx, key)));
    }

    /** Files come and go meanwhile, and one that has gone counts as empty. */
    private static long diskBytes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(EndlessDeletesTest::diskBytes).sum();
    }
}
