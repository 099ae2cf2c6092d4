import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.server.shares.ChangeQueue;
import dev.hawser.server.shares.ShareObjects;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;

/**
 * Folds the changes of peak's yard shares in batches of so many seconds, and prints the time and the garbage for each change.
 *
 * <pre>java -cp 'lib/*' FoldCost.java SHARES SECONDS...</pre>
 */
public class FoldCost {
    static final int SLOTS = 7_000;
    static final int COMMITS_PER_SECOND = 160;
    static final SplittableRandom RANDOM = new SplittableRandom(1);
    static long time;
    static int containers;

    static final class Yard {
        final ShareObjects objects = new ShareObjects();
        final int[] inSlot = new int[SLOTS];
        Object base;

        int pick(boolean full) {
            while (true) {
                int slot = RANDOM.nextBoolean() ? 10 * RANDOM.nextInt(SLOTS / 10) : RANDOM.nextInt(SLOTS);
                if ((inSlot[slot] != 0) == full) {
                    return slot;
                }
            }
        }

        void arrive(int slot, ByteWriter out) {
            inSlot[slot] = ++containers;
            new Change.Put(container(slot), Fields.combine(Fields.of("body", new byte[220]), Fields.of("state", new byte[32]))).write(out);
            touch(slot, out);
        }

        Key container(int slot) {
            return Key.of("containers/%08x".formatted(inSlot[slot] * 0x9E3779B9));
        }

        void touch(int slot, ByteWriter out) {
            new Change.Put(Key.of("slots/" + slot), Fields.of("s", new byte[32])).write(out);
        }

        byte[] changes(int commits) {
            var out = new ByteWriter();
            for (int i = 0; i < commits; i++) {
                int from = pick(true);
                int kind = RANDOM.nextInt(60);
                if (kind < 45) {
                    new Change.Patch(container(from), Fields.of("state", new byte[32])).write(out);
                }
                if (kind >= 30) {
                    int to = pick(false);
                    touch(from, out);
                    if (kind < 45) {
                        inSlot[to] = inSlot[from];
                        touch(to, out);
                    } else {
                        new Change.Delete(container(from)).write(out);
                        arrive(to, out);
                    }
                    inSlot[from] = 0;
                }
            }
            return out.toArray();
        }
    }

    public static void main(String[] args) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        Yard[] yards = new Yard[Integer.parseInt(args[0])];
        var queue = new ChangeQueue(id -> yards[id].objects);
        for (int id = 0; id < yards.length; id++) {
            yards[id] = new Yard();
            var out = new ByteWriter();
            for (int slot = 0; slot < SLOTS; slot++) {
                if (slot % 14 < 11) {
                    yards[id].arrive(slot, out);
                } else {
                    yards[id].touch(slot, out);
                }
            }
            fold(queue, id, yards[id], out.toArray(), 0);
        }
        for (int round = 0; round < 4; round++) {
            for (int arg = 1; arg < args.length; arg++) {
                int seconds = Integer.parseInt(args[arg]);
                long nanos = 0;
                long garbage = 0;
                long changes = 0;
                for (int passed = 0; passed < 10; passed += seconds) {
                    byte[][] tails = new byte[yards.length][];
                    for (int id = 0; id < yards.length; id++) {
                        tails[id] = yards[id].changes(seconds * COMMITS_PER_SECOND);
                    }
                    time += seconds;
                    nanos -= threads.getCurrentThreadCpuTime();
                    garbage -= threads.getCurrentThreadAllocatedBytes();
                    for (int id = 0; id < yards.length; id++) {
                        changes += fold(queue, id, yards[id], tails[id], time - 50);
                    }
                    nanos += threads.getCurrentThreadCpuTime();
                    garbage += threads.getCurrentThreadAllocatedBytes();
                }
                System.out.printf("%d s: %d ns, %d B   ", seconds, nanos / changes, garbage / changes);
            }
            System.out.println();
        }
    }

    static int fold(ChangeQueue queue, int id, Yard yard, byte[] tail, long forgetThrough) {
        int count = 0;
        for (int at = 0; at < tail.length; count++) {
            at = queue.add(id, time + 1, tail, at, tail.length);
        }
        queue.flush();
        yard.objects.forgetDeletesThrough(forgetThrough);
        yard.base = yard.objects.freeze();
        return count;
    }
}
