package peers;

import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.Recorder;

/** One run of the HOT workload in stored code. A call carries an increment for each of its caller's writers. */
final class HotCallers {
    private static final int POOL = 16;

    private final Peer peer;
    private final Servers servers;
    private final Calls calls;
    private final List<Procedures.Lane> lanes;
    private final Queue<Procedures.Lane> idleLanes;
    private final Semaphore queueForLanes;
    private final long[] measuredCalls;
    private final LongAdder increments = new LongAdder();
    private final Recorder waitMicros = new Recorder(3);

    HotCallers(Peer peer, Servers servers, Calls calls) throws Exception {
        this.peer = peer;
        this.servers = servers;
        this.calls = calls;
        this.lanes = calls.open(peer, calls.has("pooled") ? POOL : calls.lanes());
        this.idleLanes = new ConcurrentLinkedQueue<>(lanes);
        this.queueForLanes = new Semaphore(lanes.size(), true);
        this.measuredCalls = new long[calls.lanes()];
    }

    String run() throws Exception {
        int counterBefore = HotWriters.readCounter(peer);
        long fromNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Crew.RAMP_SECONDS);
        long untilNanos = fromNanos + TimeUnit.SECONDS.toNanos(Crew.MEASURED_SECONDS);
        Crew crew = new Crew();
        crew.start(calls.lanes(), caller -> {
            while (System.nanoTime() < untilNanos) call(caller, fromNanos, untilNanos);
        });
        TimeUnit.SECONDS.sleep(Crew.RAMP_SECONDS);
        double serverSecondsBefore = servers.cpuSeconds();
        TimeUnit.SECONDS.sleep(Crew.MEASURED_SECONDS);
        crew.stop();
        double serverSeconds = servers.cpuSeconds() - serverSecondsBefore;
        for (Procedures.Lane lane : lanes) lane.close();
        return report(serverSeconds, HotWriters.readCounter(peer) - counterBefore);
    }

    private void call(int caller, long fromNanos, long untilNanos) throws Exception {
        long beganNanos = System.nanoTime();
        List<byte[]> payloads =
                Stream.generate(Yard::hotPayload).limit(calls.batch()).toList();
        if (calls.has("pooled")) {
            queueForLanes.acquire();
            Procedures.Lane lane = idleLanes.remove();
            lane.bump(payloads);
            idleLanes.add(lane);
            queueForLanes.release();
        } else {
            lanes.get(caller).bump(payloads);
        }
        long nowNanos = System.nanoTime();
        increments.add(calls.batch());
        if (nowNanos < fromNanos) return;
        waitMicros.recordValue((nowNanos - beganNanos) / 1000);
        if (nowNanos < untilNanos) measuredCalls[caller]++;
    }

    private String report(double serverSeconds, int counted) {
        double commits = Arrays.stream(measuredCalls).sum() * calls.batch();
        return String.format(
                "commits/s=%.0f %s starved=%d jain=%.3f serverCpuS/1k=%.3f counterOk=%b",
                commits / Crew.MEASURED_SECONDS,
                Latencies.inMillis("", waitMicros.getIntervalHistogram()),
                Arrays.stream(measuredCalls).filter(count -> count == 0).count() * calls.batch(),
                HotWriters.jain(measuredCalls),
                serverSeconds * 1000 / commits,
                counted == increments.sum());
    }
}
