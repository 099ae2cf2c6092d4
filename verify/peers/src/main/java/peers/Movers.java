package peers;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The MOVE workload: closed-loop clients. A move's latency includes its retries. */
final class Movers {
    private final Yard yard;
    private final Servers servers;
    private final Crew crew = new Crew();
    private final Recorder latencyMicros = new Recorder(3);
    private final LongAdder attempts = new LongAdder();
    private final LongAdder errors = new LongAdder();
    private final AtomicLong lastCommitNanos = new AtomicLong(System.nanoTime());
    private final AtomicLong longestGapNanos = new AtomicLong();

    /** Lets the measured time pass. */
    interface Window {
        void pass() throws Exception;
    }

    Movers(Servers servers, Yard yard) {
        this.yard = yard;
        this.servers = servers;
    }

    /** Starts clients that run each move themselves. */
    void startClients(Peer peer, int count) throws Exception {
        List<Peer.Session> sessions = Crew.sessions(peer, count, false);
        crew.start(count, member -> {
            try (Peer.Session session = sessions.get(member)) {
                while (crew.isWorking()) moveOne(session);
            }
        });
    }

    /** Starts clients that each keep a batch of moves in flight, for the peer's stored code. */
    void startCallers(Peer peer, Calls calls) throws Exception {
        List<Procedures.Lane> lanes = calls.open(peer, calls.lanes());
        crew.start(calls.lanes(), member -> {
            int[] shares = new int[calls.batch()];
            long[] startNanos = new long[calls.batch()];
            try (Procedures.Lane lane = lanes.get(member)) {
                while (crew.isWorking()) moveBatch(lane, shares, startNanos, calls.has("collide"));
            }
        });
    }

    /** Waits for the ramp, measures for as long as the window lasts, and then stops the clients. */
    String measure(Window window) throws Exception {
        TimeUnit.SECONDS.sleep(Crew.RAMP_SECONDS);
        double serverSecondsBefore = servers.cpuSeconds();
        double driverSecondsBefore = Servers.cpuSecondsOf(ProcessHandle.current());
        latencyMicros.reset();
        attempts.reset();
        longestGapNanos.set(0);
        long startNanos = System.nanoTime();

        window.pass();

        Histogram latencies = latencyMicros.getIntervalHistogram();
        long endNanos = System.nanoTime();
        double commits = latencies.getTotalCount();
        double tries = attempts.sum();
        long gapNanos = Math.max(longestGapNanos.get(), endNanos - lastCommitNanos.get());
        double serverSeconds = servers.cpuSeconds() - serverSecondsBefore;
        double driverSeconds = Servers.cpuSecondsOf(ProcessHandle.current()) - driverSecondsBefore;
        crew.stop();
        return String.format(
                "commits/s=%.0f %s attempts/commit=%.3f errors=%d longestGapMs=%d serverCpuS/1k=%.3f driverCpuS/1k=%.3f",
                commits * 1e9 / (endNanos - startNanos),
                Latencies.inMillis("", latencies),
                tries / commits,
                errors.sum(),
                gapNanos / 1_000_000,
                serverSeconds * 1000 / commits,
                driverSeconds * 1000 / commits);
    }

    /** A declined move keeps its share and its start, and goes with the next batch. A start of 0 marks a free place. */
    private void moveBatch(Procedures.Lane lane, int[] shares, long[] startNanos, boolean collide) throws Exception {
        List<Procedures.Move> moves = new ArrayList<>(shares.length);
        for (int i = 0; i < shares.length; i++) {
            if (startNanos[i] == 0) {
                startNanos[i] = System.nanoTime();
                shares[i] = Yard.pickShare();
            }
            Procedures.Move move;
            do move = yard.propose(shares[i], collide);
            while (move == null);
            moves.add(move);
        }
        int[] versions = lane.move(moves);
        long nowNanos = System.nanoTime();
        attempts.add(versions.length);
        for (int i = 0; i < versions.length; i++) {
            yard.settle(moves.get(i), versions[i]);
            if (versions[i] == 0) continue;
            latencyMicros.recordValue((nowNanos - startNanos[i]) / 1000);
            startNanos[i] = 0;
        }
        noteAnswer(nowNanos);
    }

    private void noteAnswer(long nowNanos) {
        longestGapNanos.accumulateAndGet(nowNanos - lastCommitNanos.getAndAccumulate(nowNanos, Math::max), Math::max);
    }

    private void moveOne(Peer.Session session) throws InterruptedException {
        long startNanos = System.nanoTime();
        int share = Yard.pickShare();
        while (crew.isWorking()) {
            attempts.increment();
            try {
                if (!yard.tryMove(session, share)) continue;
                long nowNanos = System.nanoTime();
                latencyMicros.recordValue((nowNanos - startNanos) / 1000);
                noteAnswer(nowNanos);
                return;
            } catch (Exception e) {
                if (errors.sum() == 0) System.err.println("first error: " + e);
                errors.increment();
                Thread.sleep(10);
            }
        }
    }
}
