package dev.hawser.server.placement;

import dev.hawser.server.store.ShareUse;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a group's shares in two, by greedy graph growing. The side that stays begins with the pinned shares and the most contended one. It
 * then takes whichever share has the largest part of its ties to that side, and the best cut on the way wins. Each is used once.
 */
final class Bisection {
    /** A transaction that needs a turn costs a leader about as much as so many that do not. */
    private static final int CONTENDED_WEIGHT = 10;

    /** A commit across groups is prepared, voted on and decided alone, so it costs each leader about as much as so many more plain ones. */
    private static final int CROSSING_COST = 4;

    /**
     * What a cut comes to.
     *
     * @param crossing the part of the load that would cross it
     * @param burden what the worse side would bear, with the crossing commits, as a part of what the whole group bears now
     */
    record Worth(double crossing, double burden) {}

    private static final class Tie {
        final int[] shares;
        final int weight;
        int staying;

        Tie(int[] shares, int weight) {
            this.shares = shares;
            this.weight = weight;
        }
    }

    private record Candidate(int share, double attachment) {}

    private final List<Integer> ids;
    private final int crossingCost;
    private final double[] weights;
    private final int[] contention;
    private final long[] tied;
    private final long[] attached;
    private final List<List<Tie>> ties = new ArrayList<>();
    private final BitSet staying = new BitSet();
    private final Queue<Candidate> frontier = new PriorityQueue<>(
            Comparator.comparingDouble(Candidate::attachment).reversed().thenComparingInt(Candidate::share));
    private long load;
    private long crossingLoad;
    private double weight;
    private double stayingWeight;

    /**
     * Takes the shares in the order in which those without ties should stay. Inside, each goes by its place in that list.
     *
     * @param bytesById their sizes if those are to be halved, or null if the load is
     */
    Bisection(List<Integer> ids, List<ShareUse> sample, @Nullable Map<Integer, Long> bytesById) {
        this.ids = ids;
        crossingCost = bytesById == null ? CROSSING_COST : 1;
        weights = new double[ids.size()];
        contention = new int[ids.size()];
        tied = new long[ids.size()];
        attached = new long[ids.size()];
        Map<Integer, Integer> places = new HashMap<>();
        for (int id : ids) {
            places.put(id, ties.size());
            ties.add(new ArrayList<>());
        }
        for (ShareUse use : sample) {
            add(
                    use.shares().stream()
                            .filter(places::containsKey)
                            .mapToInt(places::get)
                            .toArray(),
                    use.isContended());
        }
        for (int share = 0; share < ids.size(); share++) {
            weights[share] = bytesById == null ? weights[share] : (double) bytesById.getOrDefault(ids.get(share), 0L);
            weight += weights[share];
        }
    }

    /** Returns the ids of the shares that should leave. */
    Set<Integer> findLeavers(IntPredicate isPinned) {
        places().filter(share -> isPinned.test(ids.get(share))).forEach(this::keep);
        int hottest = Collections.max(places().boxed().toList(), Comparator.comparingInt(share -> contention[share]));
        if (contention[hottest] > 0 && !staying.get(hottest)) {
            keep(hottest);
        }
        List<Integer> keptSinceBest = new ArrayList<>();
        double best = worth().burden;
        for (int first = staying.nextClearBit(0); first < ids.size(); first = staying.nextClearBit(first)) {
            int next = frontier.isEmpty() ? first : frontier.remove().share;
            if (!staying.get(next)) {
                keep(next);
                keptSinceBest.add(ids.get(next));
                if (worth().burden <= best) {
                    best = worth().burden;
                    keptSinceBest.clear();
                }
            }
        }
        return Set.copyOf(keptSinceBest);
    }

    Worth judge(Set<Integer> leavers) {
        places().filter(share -> !leavers.contains(ids.get(share))).forEach(this::keep);
        return worth();
    }

    private IntStream places() {
        return IntStream.range(0, ids.size());
    }

    private void add(int[] shares, boolean isContended) {
        var tie = new Tie(shares, isContended ? CONTENDED_WEIGHT : 1);
        load += tie.weight;
        for (int share : shares) {
            weights[share] += (double) tie.weight / shares.length;
            contention[share] += isContended ? 1 : 0;
            if (shares.length > 1) {
                ties.get(share).add(tie);
                tied[share] += tie.weight;
            }
        }
    }

    private void keep(int share) {
        staying.set(share);
        stayingWeight += weights[share];
        for (Tie tie : ties.get(share)) {
            if (++tie.staying == tie.shares.length) {
                crossingLoad -= tie.weight;
            } else if (tie.staying == 1) {
                crossingLoad += tie.weight;
                attachOthersOf(tie);
            }
        }
    }

    private void attachOthersOf(Tie tie) {
        for (int other : tie.shares) {
            if (!staying.get(other)) {
                attached[other] += tie.weight;
                frontier.add(new Candidate(other, (double) attached[other] / tied[other]));
            }
        }
    }

    private Worth worth() {
        double crossing = load == 0 ? 0 : (double) crossingLoad / load;
        double larger = weight == 0 ? 1 : Math.max(stayingWeight, weight - stayingWeight) / weight;
        return new Worth(crossing, larger + crossingCost * crossing);
    }
}
