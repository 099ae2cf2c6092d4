import dev.hawser.kernel.commit.*;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.store.ledger.Ledger;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * What the deciding thread asks of the ledger for one commit: a look-up, the acknowledgement and the record. Its arguments are the number
 * of origins, and how many calls each has in progress, which arrive in any order. For the old ledger, delete the lines marked NEW, and use the one marked OLD.
 */
public class LedgerCost {
    static Ledger kept;

    public static void main(String[] arguments) {
        int origins = Integer.parseInt(arguments[0]);
        int window = Integer.parseInt(arguments[1]);
        for (int round = 0; round < 3; round++) {
            run(origins, window, round == 2);
        }
    }

    static void run(int origins, int window, boolean tell) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        var random = new Random(1);
        kept = null;
        long empty = live();
        var ledger = kept = new Ledger();
        long[] next = new long[origins];
        int[] order = new int[window];
        for (int i = 0; i < window; i++) {
            int other = random.nextInt(i + 1);
            order[i] = order[other];
            order[other] = i;
        }
        int commits = 4_000_000;
        long nanos = 0;
        long garbage = 0;
        long gap = 17L * origins;
        List<Integer> groups = List.of(1);
        var batch = new Attempt[1_000];
        for (int done = 0; done < commits; done += batch.length) {
            for (int i = 0; i < batch.length; i++) {
                int origin = random.nextInt(origins);
                long call = next[origin]++;
                long wave = call / window * window;
                var id = new TxId(0, origin * 0x9E3779B97F4A7C15L, 1_000_000_000 + gap * (wave + order[(int) (call % window)]));
                batch[i] = new Attempt(id, 1, 0, 0, 0, List.of());
                var range = new Acknowledgement.Births(0, 1_000_000_000 + gap * wave); // NEW
                batch[i] = new Attempt(id, 1, 0, 0, new Acknowledgement.Delivered(List.of(range)), List.of(), 0); // NEW
            }
            nanos -= threads.getCurrentThreadCpuTime();
            garbage -= threads.getCurrentThreadAllocatedBytes();
            for (Attempt attempt : batch) {
                if (ledger.voteOn(AttemptId.of(attempt)) != null) {
                    throw new AssertionError();
                }
                // OLD ledger.recordCommit(attempt, attempt.id().birth() + 20_000, groups);
                ledger.recordCommit(AttemptId.of(attempt), attempt.acknowledgement(), attempt.id().birth() + 20_000, groups); // NEW
            }
            garbage += threads.getCurrentThreadAllocatedBytes();
            nanos += threads.getCurrentThreadCpuTime();
        }
        if (tell) {
            System.out.printf(
                    "%d x %d: %d ns and %d bytes of garbage a commit; %d KB live, %d KB counted%n",
                    origins, window, nanos / commits, garbage / commits, (live() - empty) >> 10, ledger.heldBytes() >> 10);
        }
    }

    static long live() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
