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

    /** A view that spans groups waits for both. If all did, that would cancel the gain of halving the load. */
    private static final double SPANNING_COST = 0.5;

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
        final boolean isSession;
        int staying;

        Tie(int[] shares, int weight, boolean isSession) {
            this.isSession = isSession;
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
    private final int sessions;
    private int spanningSessions;
    private long load;
    private long crossingLoad;
    private double weight;
    private double stayingWeight;

    /**
     * Takes the shares in the order in which those without ties should stay. Inside, each goes by its place in that list.
     *
     * @param opened the shares of each of some sessions
     * @param bytesById their sizes if those are to be halved, or null if the load is
     */
    Bisection(
            List<Integer> ids,
            List<ShareUse> sample,
            List<List<Integer>> opened,
            @Nullable Map<Integer, Long> bytesById) {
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
            add(placesOf(use.shares(), places), use.isContended());
        }
        sessions = opened.size();
        for (List<Integer> shares : opened) {
            // Together they pull as hard as the commits do.
            link(new Tie(placesOf(shares, places), (int) Math.max(1, load / sessions), true));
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
        double best = cost();
        for (int first = staying.nextClearBit(0); first < ids.size(); first = staying.nextClearBit(first)) {
            int next = frontier.isEmpty() ? first : frontier.remove().share;
            if (!staying.get(next)) {
                keep(next);
                keptSinceBest.add(ids.get(next));
                if (cost() <= best) {
                    best = cost();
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
        var tie = new Tie(shares, isContended ? CONTENDED_WEIGHT : 1, false);
        load += tie.weight;
        for (int share : shares) {
            weights[share] += (double) tie.weight / shares.length;
            contention[share] += isContended ? 1 : 0;
        }
        link(tie);
    }

    private static int[] placesOf(List<Integer> shares, Map<Integer, Integer> places) {
        return shares.stream().filter(places::containsKey).mapToInt(places::get).toArray();
    }

    private void link(Tie tie) {
        if (tie.shares.length > 1) {
            for (int share : tie.shares) {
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
                countCrossing(tie, -1);
            } else if (tie.staying == 1) {
                countCrossing(tie, 1);
                attachOthersOf(tie);
            }
        }
    }

    private void countCrossing(Tie tie, int sign) {
        if (tie.isSession) {
            spanningSessions += sign;
        } else {
            crossingLoad += (long) sign * tie.weight;
        }
    }

    private double cost() {
        return worth().burden + SPANNING_COST * spanningSessions / Math.max(1, sessions);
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
