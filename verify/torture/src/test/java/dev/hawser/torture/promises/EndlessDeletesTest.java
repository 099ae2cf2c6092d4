package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.eventually;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.ServerProcess;
import dev.hawser.torture.rig.Rig;
import java.io.File;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Objects are created and deleted for ever, each under a new key. Once the retentions have passed, nothing is left. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EndlessDeletesTest {
    /** Room for the log since the last checkpoint, and for the latest commits. */
    private static final long SLACK_BYTES = 80 << 20;

    /** Room for the 1 MB of tickets that are alive at once, but not for 9 MB of deleted keys. */
    private static final long CHECKPOINT_LIMIT_BYTES = 4 << 20;

    /** The history is meant to keep deleted objects. It has a limit of its own, and must not raise that of the other files. */
    private static final String ALL_BUT_HISTORY = "(?!history-).*";

    @RegisterExtension
    static final Rig RIG = new Rig(ClusterPlan.servers(1)
            .groups(1)
            .setting("history.size", "32m")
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

    /** Runs first, as whatever another test had left in the heap would raise the limit. */
    @Test
    @Order(1)
    void deletedKeysLeaveTheHeap() {
        long limit = server.liveHeapBytes() + SLACK_BYTES;

        // The keys come to 54 MB, and store and gateway each remember a delete twice.
        createAndDeleteLongKeys(60);

        eventually("the heap is under " + limit + " bytes", () -> server.liveHeapBytes() < limit);
    }

    /** An outcome is a few bytes, which no size would show. But a commit resolves as such while its record is there. */
    @Test
    @Order(2)
    void outcomesAreForgotten() {
        TransactionId id = commit(tx -> tickets.put(tx, "once", new Ticket(new byte[0])));

        eventually("the outcome expires", () -> hawser.resolve(id) instanceof Resolution.Expired);
    }

    @Test
    @Order(3)
    void deletedObjectsAndKeysLeaveTheDisk() {
        createAndDeleteLongKeys(10);
        // The log keeps up to 256 MB for a quiet group's sake, so it reaches its full size only after that.
        long limit = mostDiskBytesWhileWriting(400) + SLACK_BYTES;

        mostDiskBytesWhileWriting(200);

        // The log outgrows its size for as long as a checkpoint is late, so only what remains is judged.
        eventually("the disk is under " + limit + " bytes", () -> bytesIn(ALL_BUT_HISTORY) < limit);
        eventually("the history is about its set size", () -> bytesIn("history-.*") < 33 << 20);
        eventually("a checkpoint is rid of the deleted keys", () -> {
            mostDiskBytesWhileWriting(10);
            long bytes = bytesIn("group-1-.*checkpoint");
            return bytes > 0 && bytes < CHECKPOINT_LIMIT_BYTES;
        });
    }

    private void createAndDeleteLongKeys(int thousands) {
        for (int round = 0; round < thousands; round++) {
            createAndDelete(1_000, "k".repeat(900), new Ticket(new byte[0]));
        }
    }

    private long mostDiskBytesWhileWriting(int megabytes) {
        var ticket = new Ticket(new byte[256 << 10]);
        long most = 0;
        for (int round = 0; round < megabytes; round++) {
            createAndDelete(4, "", ticket);
            most = Math.max(most, bytesIn(ALL_BUT_HISTORY));
        }
        return most;
    }

    private void createAndDelete(int count, String padding, Ticket ticket) {
        int round = rounds++;
        List<String> keys = IntStream.range(0, count)
                .mapToObj(key -> round + "/" + key + padding)
                .toList();
        commit(tx -> keys.forEach(key -> tickets.put(tx, key, ticket)));
        commit(tx -> keys.forEach(key -> tickets.delete(tx, key)));
    }

    /** With retentions this short, a stall can leave an outcome unknown. These writes are safe to repeat. */
    private TransactionId commit(Consumer<Transaction> body) {
        Deque<Outcome<Boolean>> outcomes = new ArrayDeque<>();
        eventually("the transaction commits", () -> {
            outcomes.push(hawser.tryTransact(TransactionOptions.DEFAULT, tx -> {
                body.accept(tx);
                return true;
            }));
            return outcomes.getFirst() instanceof Outcome.Committed;
        });
        return outcomes.getFirst().id();
    }

    private long bytesIn(String names) {
        return bytesIn(server.dataFolder().toFile(), names);
    }

    /** Files come and go meanwhile, and one that has gone counts as empty. */
    private static long bytesIn(File file, String names) {
        File[] children = file.listFiles();
        if (children == null) {
            return file.getName().matches(names) ? file.length() : 0;
        }
        return Stream.of(children).mapToLong(child -> bytesIn(child, names)).sum();
    }
}
