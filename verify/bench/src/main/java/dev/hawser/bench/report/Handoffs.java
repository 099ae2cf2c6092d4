package dev.hawser.bench.report;

import dev.hawser.bench.measure.FloorSample;
import dev.hawser.bench.measure.HotCall;
import dev.hawser.bench.measure.Latencies;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** Works out how quickly the hot object changed hands, and what the floor would have allowed. */
final class Handoffs {
    /** How often the port wants its hot header. */
    private static final double WANTED_PER_SECOND = 100;

    /** The imagined queue runs this often through the samples, so that its p99 does not hang on one draw of arrivals. */
    private static final int PASSES = 10;

    /** Each service takes as long as one of this many samples from about that moment, so slow spells stay together. */
    private static final int NEARBY_SAMPLES = 10;

    private Handoffs() {}

    /**
     * Returns the times from each commit to the next, wherever somebody was waiting at the first of them.
     *
     * <p>A commit is placed at the moment when its body ran. That body read what the commit before it wrote, so the time
     * between the two is one whole handoff, however late either writer heard of its outcome.
     */
    static Latencies whileSomebodyWaits(List<HotCall> calls) {
        long[] starts = calls.stream().mapToLong(HotCall::startNanos).sorted().toArray();
        List<HotCall> byEnd = calls.stream()
                .sorted(Comparator.comparingLong(HotCall::untilNanos))
                .toList();
        var handoffs = new Latencies();
        int started = 0;
        int ended = 0;
        long lastCommitNanos = 0;
        boolean somebodyWaited = false;
        for (HotCall call : byEnd) {
            ended++;
            while (started < starts.length && starts[started] <= call.untilNanos()) {
                started++;
            }
            if (call.committed()) {
                if (somebodyWaited) {
                    handoffs.recordNanos(call.untilNanos() - lastCommitNanos);
                }
                lastCommitNanos = call.untilNanos();
            }
            somebodyWaited = started > ended && (call.committed() || somebodyWaited);
        }
        return handoffs;
    }

    /** Returns the times that calls would take, waiting included, if each handoff took only as long as the floor. */
    static Latencies queuedAtTheFloor(List<FloorSample> unsorted) {
        List<FloorSample> samples = unsorted.stream()
                .sorted(Comparator.comparingLong(FloorSample::atNanos))
                .toList();
        long lengthNanos = samples.get(samples.size() - 1).atNanos();
        var random = new SplittableRandom(0);
        var times = new Latencies();
        for (int pass = 0; pass < PASSES; pass++) {
            int current = 0;
            long freeNanos = 0;
            for (long arrivalNanos = 0; arrivalNanos <= lengthNanos; ) {
                long beginNanos = Math.max(arrivalNanos, freeNanos);
                while (current < samples.size() - 1 && samples.get(current).atNanos() < beginNanos) {
                    current++;
                }
                int drawn = random.nextInt(
                        Math.max(0, current - NEARBY_SAMPLES / 2),
                        Math.min(samples.size(), current + NEARBY_SAMPLES / 2));
                freeNanos = beginNanos + samples.get(drawn).tookNanos();
                times.recordNanos(freeNanos - arrivalNanos);
                arrivalNanos += (long) (random.nextExponential() / WANTED_PER_SECOND * 1e9);
            }
        }
        return times;
    }
}
