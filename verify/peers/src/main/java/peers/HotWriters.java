package peers;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;

/** One run of the HOT workload: many writers increment one object. */
final class HotWriters {
    private static final int WRITERS = 400;

    private final Peer peer;
    private final String mode;
    private final Crew crew = new Crew();
    private final long[] commits = new long[WRITERS];
    private final LongAdder attempts = new LongAdder();
    private final Recorder waitMicros = new Recorder(3);
    /** Unlike the histogram, this also covers writers that were still waiting at the end. */
    private final AtomicLong longestWaitMicros = new AtomicLong();

    /** The mode is "retry" (at once), "backoff" (full jitter, 2 ms doubling to 1 s) or "lock". */
    HotWriters(Peer peer, String mode) {
        this.peer = peer;
        this.mode = mode;
    }

    String run(int seconds) throws Exception {
        List<Peer.Session> sessions = Crew.sessions(peer, WRITERS, mode.equals("lock"));
        int counterBefore = readCounter(peer);
        long startNanos = System.nanoTime();
        crew.start(WRITERS, writer -> {
            try (Peer.Session session = sessions.get(writer)) {
                while (crew.isWorking()) increment(session, writer);
            }
        });
        TimeUnit.SECONDS.sleep(seconds);
        crew.stop();
        double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
        return report(elapsedSeconds, readCounter(peer) - counterBefore);
    }

    private void increment(Peer.Session session, int writer) throws Exception {
        long beganNanos = System.nanoTime();
        boolean done = false;
        for (int losses = 0; crew.isWorking() && !done; losses++) {
            if (losses > 0 && mode.equals("backoff")) {
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(1_000_000L << Math.min(losses, 10)));
            }
            attempts.increment();
            done = session.update(new int[] {Yard.HOT_KEY}, HotWriters::incremented) == Peer.Outcome.COMMITTED;
        }
        long micros = (System.nanoTime() - beganNanos) / 1000;
        longestWaitMicros.accumulateAndGet(micros, Math::max);
        if (done) {
            waitMicros.recordValue(micros);
            commits[writer]++;
        }
    }

    private static byte[][] incremented(byte[][] values) {
        return new byte[][] {Yard.hotObject(Yard.link(values[0]) + 1)};
    }

    private String report(double elapsedSeconds, int counted) {
        Arrays.sort(commits);
        double total = Arrays.stream(commits).sum();
        return String.format(
                "commits/s=%.0f attempts/commit=%.1f %s longestWaitMs=%d perWriter=%d/%d/%d starved=%d"
                        + " jain=%.3f counterOk=%b elapsedS=%.1f",
                total / elapsedSeconds,
                attempts.sum() / total,
                Latencies.inMillis("", waitMicros.getIntervalHistogram()),
                longestWaitMicros.get() / 1000,
                commits[0],
                commits[WRITERS / 2],
                commits[WRITERS - 1],
                Arrays.stream(commits).filter(count -> count == 0).count(),
                jain(commits),
                counted == total,
                elapsedSeconds);
    }

    /** Returns Jain's index, which is 1 if all counts are equal. */
    static double jain(long[] counts) {
        double total = Arrays.stream(counts).sum();
        return total
                * total
                / (counts.length
                        * Arrays.stream(counts)
                                .mapToDouble(count -> (double) count * count)
                                .sum());
    }

    static int readCounter(Peer peer) throws Exception {
        int[] counter = new int[1];
        try (Peer.Session session = peer.session(false)) {
            session.update(new int[] {Yard.HOT_KEY}, v -> {
                counter[0] = Yard.link(v[0]);
                return null;
            });
        }
        return counter[0];
    }
}
