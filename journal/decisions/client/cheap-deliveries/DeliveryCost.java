import dev.hawser.client.copy.Contents;
import dev.hawser.client.copy.ContentsEditor;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Values;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Gives the changes of a yard share to many copies in turn, five commits at a time, and times appends, folds and reads apart. */
public class DeliveryCost {
    static final int COPIES = 300, SLOTS = Integer.getInteger("slots", 7_000), CONTAINERS = SLOTS * 11 / 14;
    static final int FRAMES_PER_ROUND = 7_000, COMMITS_PER_FRAME = 5;
    static final CollectionKey SLOT = CollectionKey.of("slots", CollectionKind.INTEGER_MAP);
    static final CollectionKey CONTAINER = CollectionKey.of("containers", CollectionKind.INTEGER_MAP);
    static final SplittableRandom RANDOM = new SplittableRandom(1);
    static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final long[] held = new long[SLOTS];
    static int changes;

    public static void main(String[] arguments) {
        var all = new ByteWriter();
        for (int slot = 0; slot < SLOTS; slot++) {
            held[slot] = RANDOM.nextInt(SLOTS) < CONTAINERS ? 100_000 + slot : -1;
            new Change.Put(SLOT.keyOf((long) slot), fields("container", Values.ofLong(held[slot]), "payload", bytes(28))).write(all);
            if (held[slot] >= 0) {
                new Change.Put(CONTAINER.keyOf(held[slot]), container(slot)).write(all);
            }
        }
        List<Runnable> folds = new ArrayList<>();
        var editors = new ContentsEditor[COPIES];
        var latest = new Contents[COPIES];
        for (int copy = 0; copy < COPIES; copy++) {
            editors[copy] = new ContentsEditor(Pages.EMPTY.with(all.toSlice()), copy, folds::add);
        }
        for (int round = 0; round < 2; round++) {
            long appending = 0, folding = 0, reading = 0, reads = 0, garbage = THREADS.getCurrentThreadAllocatedBytes();
            changes = 0;
            for (int frame = 0; frame < FRAMES_PER_ROUND; frame++) {
                var commits = new Slice[COMMITS_PER_FRAME];
                for (int i = 0; i < commits.length; i++) {
                    commits[i] = commit();
                }
                long start = THREADS.getCurrentThreadCpuTime();
                for (int copy = 0; copy < COPIES; copy++) {
                    for (Slice commit : commits) {
                        editors[copy].apply(commit);
                    }
                    latest[copy] = editors[copy].freeze();
                }
                long appended = THREADS.getCurrentThreadCpuTime();
                folds.forEach(Runnable::run);
                folds.clear();
                var keys = new Key[COPIES / 3];
                for (int i = 0; i < keys.length; i++) {
                    int slot = pick();
                    keys[i] = i % 2 == 0 || held[slot] < 0 ? SLOT.keyOf((long) slot) : CONTAINER.keyOf(held[slot]);
                }
                long folded = THREADS.getCurrentThreadCpuTime();
                for (Key key : keys) {
                    reads += latest[RANDOM.nextInt(COPIES)].get(key).length > 0 ? 1 : 0;
                }
                appending += appended - start;
                folding += folded - appended;
                reading += THREADS.getCurrentThreadCpuTime() - folded;
            }
            long applied = (long) changes * COPIES;
            garbage = THREADS.getCurrentThreadAllocatedBytes() - garbage;
            System.out.printf("a change: append %d ns, fold %d ns, %d bytes; a read: %d ns%n",
                    appending / applied, folding / applied, garbage / applied, reading / reads);
        }
    }

    /** Of 69 entries, 30 are changes of status, 15 local moves, and 24 halves of moves between shares. */
    static Slice commit() {
        var out = new ByteWriter();
        int kind = RANDOM.nextInt(69), full = pick(), empty = pick();
        for (; held[full] < 0; full = pick()) {}
        for (; held[empty] >= 0; empty = pick()) {}
        long number = held[full];
        if (kind < 30) {
            write(out, new Change.Patch(CONTAINER.keyOf(number), fields("status", bytes(24), "tally", tally())));
        } else if (kind < 45) {
            fill(out, full, -1);
            fill(out, empty, number);
            write(out, new Change.Patch(CONTAINER.keyOf(number), fields("place", Values.ofLong(180_000 + empty), "tally", tally())));
        } else if (java.util.Arrays.stream(held).filter(each -> each >= 0).count() > CONTAINERS) {
            fill(out, full, -1);
            write(out, new Change.Delete(CONTAINER.keyOf(number)));
        } else {
            long arrival = 200_000 + RANDOM.nextLong(1L << 30);
            fill(out, empty, arrival);
            write(out, new Change.Put(CONTAINER.keyOf(arrival), container(empty)));
        }
        return out.toSlice();
    }

    static void fill(ByteWriter out, int slot, long number) {
        held[slot] = number;
        write(out, new Change.Patch(SLOT.keyOf((long) slot), fields("container", Values.ofLong(number))));
    }

    static void write(ByteWriter out, Change change) {
        change.write(out);
        changes++;
    }

    static int pick() {
        return 10 * RANDOM.nextInt(SLOTS / 10) + (RANDOM.nextBoolean() ? 0 : RANDOM.nextInt(1, 10));
    }

    static byte[] container(int slot) {
        return fields("payload", bytes(220), "place", Values.ofLong(180_000 + slot), "status", bytes(24), "tally", tally());
    }

    static byte[] tally() {
        return Values.ofLong(RANDOM.nextLong(1L << 30));
    }

    static byte[] bytes(int length) {
        var bytes = new byte[length + 1];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    static byte[] fields(Object... namesAndValues) {
        var out = new ByteWriter();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            out.writeString((String) namesAndValues[i]).writeBytes((byte[]) namesAndValues[i + 1]);
        }
        return out.toArray();
    }
}
