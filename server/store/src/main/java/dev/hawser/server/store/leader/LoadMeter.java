package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/**
 * Measures what a leader's shares cost, and which of them are used together.
 *
 * <p>It keeps a random sample of the operations, and no table of shares. So its memory is bounded however many shares there are, and
 * for nearly every attempt it only subtracts from a countdown. Whenever the sample is full, half is dropped and the gaps are doubled.
 */
public final class LoadMeter {
    /** For all groups together, so that the work of planning does not grow with the cluster. */
    private static final int MAX_SAMPLES = 24 << 10;

    /** Samples that lie closer would often be of one attempt, and tell less than their number suggests. */
    private static final int LEAST_MEAN_GAP = 16;

    private static final int MAX_HOT_SHARES = 64;

    /** Writing this many bytes counts as one more operation. */
    private static final int BYTES_PER_OPERATION = 1 << 10;

    private final int group;
    private final IntSupplier groupCount;
    private final RandomGenerator random;
    private final List<Load.Sample> samples = new ArrayList<>();
    private final Set<Integer> hotShares = new TreeSet<>();
    private long sinceMicros;
    private long operations;
    private long meanGap = LEAST_MEAN_GAP;
    private long untilSample = 1;

    public LoadMeter(int group, IntSupplier groupCount, RandomGenerator random, long nowMicros) {
        this.group = group;
        this.groupCount = groupCount;
        this.random = random;
        sinceMicros = nowMicros;
    }

    /** Counts this group's parts of an attempt. Its empty parts stand for the shares that it writes in other groups. */
    public void count(Attempt attempt) {
        List<Part> parts = attempt.parts();
        for (int i = 0; i < parts.size(); i++) {
            int cost = operationsOf(parts.get(i));
            operations += cost;
            for (untilSample -= cost; untilSample <= 0; untilSample += 1 + random.nextLong(2 * meanGap - 1)) {
                sample(parts, i);
            }
        }
    }

    public void noteHot(int share) {
        if (hotShares.size() < MAX_HOT_SHARES) {
            hotShares.add(share);
        }
    }

    /** Returns when the present measurement began. */
    public long sinceMicros() {
        return sinceMicros;
    }

    /** Returns what it has measured, and begins again. */
    public Load take(long nowMicros) {
        long perSecond = operations * Micros.ofSeconds(1) / Math.max(1, nowMicros - sinceMicros);
        var load = new Load(group, perSecond, 0, List.copyOf(samples), List.copyOf(hotShares));
        samples.clear();
        hotShares.clear();
        sinceMicros = nowMicros;
        operations = 0;
        meanGap = LEAST_MEAN_GAP;
        return load;
    }

    private void sample(List<Part> parts, int index) {
        int partner = parts.size() == 1
                ? 0
                : parts.get((index + 1 + random.nextInt(parts.size() - 1)) % parts.size())
                        .share();
        samples.add(new Load.Sample(parts.get(index).share(), partner));
        if (samples.size() * groupCount.getAsInt() >= MAX_SAMPLES) {
            samples.removeIf(unused -> random.nextBoolean());
            meanGap *= 2;
        }
    }

    private static int operationsOf(Part part) {
        int items = part.reads().size() + part.guards().size() + part.writes().size();
        int bytes = 0;
        for (Write write : part.writes()) {
            bytes += write.fieldBytes();
        }
        return items == 0 ? 0 : 1 + items + bytes / BYTES_PER_OPERATION;
    }
}
