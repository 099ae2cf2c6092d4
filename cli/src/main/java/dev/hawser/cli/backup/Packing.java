package dev.hawser.cli.backup;

import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Chooses groups for shares so that the fullest server has as much room as can be found. Shares, groups and servers are indexes here.
 *
 * <p>The largest share goes first, each to the group with the most room. That can leave a server a third fuller than it need be, so simulated
 * annealing then tries moves and swaps. No known method is both quick and always best. The same question always gets the same answer.
 */
final class Packing {
    private static final int ROUNDS = 20;
    private static final int STEPS_PER_ROUND = 50_000;

    /** A plan replaces the best so far if it leaves the fullest server with less than this part of what that had. */
    private static final double BETTER = 0.998;

    private final long[] bytesOfShare;
    private final double[][] fullnessPerByte;
    private final double[] fullness;
    private final int[] groupOfShare;
    private final Random random = new Random(0);

    private Packing(long[] bytesOfShare, double[][] fullnessPerByte, double[] fullness) {
        this.bytesOfShare = bytesOfShare;
        this.fullnessPerByte = fullnessPerByte;
        this.fullness = fullness.clone();
        this.groupOfShare = new int[bytesOfShare.length];
    }

    /**
     * Returns the group of each share.
     *
     * @param bytesOfShare at least one size, the largest first
     * @param fullnessPerByte for each group, how much fuller one of its bytes makes each server
     * @param fullness how full each server is without these shares
     */
    static int[] plan(long[] bytesOfShare, double[][] fullnessPerByte, double[] fullness) {
        var packing = new Packing(bytesOfShare, fullnessPerByte, fullness);
        packing.placeGreedily();
        return packing.anneal();
    }

    private void placeGreedily() {
        long[] bytesOfGroup = new long[fullnessPerByte.length];
        for (int share = 0; share < bytesOfShare.length; share++) {
            long bytes = bytesOfShare[share];
            int best = IntStream.range(0, bytesOfGroup.length)
                    .boxed()
                    .min(Comparator.<Integer>comparingDouble(
                                    group -> fullnessWith(bytes, group).getMax())
                            .thenComparingDouble(
                                    group -> fullnessWith(bytes, group).getSum())
                            .thenComparingLong(group -> bytesOfGroup[group]))
                    .orElseThrow();
            groupOfShare[share] = best;
            bytesOfGroup[best] += bytes;
            add(bytes, best);
        }
    }

    /** Returns how full the group's servers would be with that many more bytes. */
    private DoubleSummaryStatistics fullnessWith(long bytes, int group) {
        return IntStream.range(0, fullness.length)
                .filter(server -> fullnessPerByte[group][server] > 0)
                .mapToDouble(server -> fullness[server] + bytes * fullnessPerByte[group][server])
                .summaryStatistics();
    }

    /** A step may make things worse by some slack, which shrinks in each round. That leads out of plans that no single step improves. */
    private int[] anneal() {
        int[] best = groupOfShare.clone();
        double goal = BETTER * fullest();
        for (int round = 0; round < ROUNDS; round++) {
            for (int step = 0; step < STEPS_PER_ROUND; step++) {
                double slack = goal * Math.scalb(random.nextDouble(), -10 * step / STEPS_PER_ROUND);
                tryAStep(goal, slack);
                if (excessOver(goal) == 0) {
                    best = groupOfShare.clone();
                    goal = BETTER * fullest();
                }
            }
        }
        return best;
    }

    /** Moves a share or swaps two, and takes that back if it adds more than the slack to the excess. */
    private void tryAStep(double goal, double slack) {
        double allowed = excessOver(goal) + slack;
        int one = random.nextInt(groupOfShare.length);
        int other = random.nextBoolean() ? one : random.nextInt(groupOfShare.length);
        int from = groupOfShare[one];
        int to = one == other ? random.nextInt(fullnessPerByte.length) : groupOfShare[other];
        move(other, from);
        move(one, to);
        if (excessOver(goal) > allowed) {
            move(other, to);
            move(one, from);
        }
    }

    private void move(int share, int group) {
        add(-bytesOfShare[share], groupOfShare[share]);
        add(bytesOfShare[share], group);
        groupOfShare[share] = group;
    }

    private void add(long bytes, int group) {
        for (int server = 0; server < fullness.length; server++) {
            fullness[server] += bytes * fullnessPerByte[group][server];
        }
    }

    private double excessOver(double goal) {
        double excess = 0;
        for (double ofServer : fullness) {
            excess += Math.max(0, ofServer - goal);
        }
        return excess;
    }

    private double fullest() {
        return Arrays.stream(fullness).max().orElseThrow();
    }
}
