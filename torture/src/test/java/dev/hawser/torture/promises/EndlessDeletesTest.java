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
    /** Room for the log since the last checkpoint, and for the latest commits. */
    private static final long SLACK_BYTES = 80 << 20;

    @RegisterExtension
    static final Rig RIG = new Rig(ClusterPlan.servers(1)
            .groups(1)
            .setting("retention.deletes-seconds", "1")
            .setting("retention.outcomes-seconds", "5")
            .setting("retention.unheard-outcomes-seconds", "5"));

    /** Something that lives for one transaction. */
    public record Ticket(byte[] scan) {}

    private final Hawser hawser = RIG.connect();
    private final ServerProcess server = RIG.server(1);
    private final SharedMap<String, Ticket> tickets =
            hawser.open(Rig.shareIn(1)).map("tickets", String.class, Ticket.class);

    private int rounds;

    @Test
    void deletedKeysLeaveTheHeap() {
        long limit = server.liveHeapBytes() + SLACK_BYTES;

        // The keys come to 54 MB, and store and gateway each remember a delete twice.
        for (int round = 0; round < 60; round++) {
            createAndDelete(1_000, "k".repeat(900), new Ticket(new byte[0]));
        }

        long giveUpNanos = System.nanoTime() + Patience.LIMIT.toNanos();
        long heap = server.liveHeapBytes();
        while (heap >= limit && System.nanoTime() < giveUpNanos) {
            heap = server.liveHeapBytes();
        }
        assertThat(heap).isLessThan(limit);
    }

    @Test
    void deletedObjectsLeaveTheDisk() {
        // The log keeps up to 256 MB for a quiet group's sake, so it reaches its full size only after that.
        long mostAtFirst = mostDiskBytesWhileWriting(400);

        assertThat(mostDiskBytesWhileWriting(200)).isLessThan(mostAtFirst + SLACK_BYTES);
    }

    private long mostDiskBytesWhileWriting(int megabytes) {
        var ticket = new Ticket(new byte[256 << 10]);
        long most = 0;
        for (int round = 0; round < megabytes; round++) {
            createAndDelete(4, "", ticket);
            most = Math.max(most, diskBytes(server.dataFolder().toFile()));
        }
        return most;
    }

    private void createAndDelete(int count, String padding, Ticket ticket) {
        int round = rounds++;
        List<String> keys = IntStream.range(0, count)
                .mapToObj(key -> round + "/" + key + padding)
                .toList();
        run(hawser, tx -> keys.forEach(key -> tickets.put(tx, key, ticket)));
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
