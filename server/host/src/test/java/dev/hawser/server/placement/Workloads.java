package dev.hawser.server.placement;

import dev.hawser.server.placement.ModelCluster.Use;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;

/** Shapes of load for a {@link ModelCluster}. */
final class Workloads {
    private Workloads() {}

    /**
     * The benchmark {@code peak}. The yards come first and form a ring, every fifth is four times as busy, and a process works on 16
     * neighbours. A ninth as many berths follow.
     */
    static Function<Random, Use> port(int yards, int hotBerth) {
        int ordinary = 58_000 * yards / 360;
        return random -> {
            int first = random.nextInt(yards);
            int draw = random.nextInt(ordinary + 2_000);
            if (draw >= ordinary + 200) {
                // Most of these need a second attempt.
                return new Use(List.of(hotBerth), 7);
            } else if (draw >= ordinary) {
                return new Use(List.of(hotBerth, near(random, first, 1, yards).get(0)), 7);
            }
            int thousands = random.nextInt(58);
            if (thousands == 0) {
                List<Integer> five = near(random, first, 4, yards);
                five.add(yards + first / 9);
                return new Use(five, 3);
            }
            return thousands <= 12
                    ? new Use(near(random, first, 2, yards), 4)
                    : new Use(near(random, first, 1, yards), thousands <= 27 ? 6 : 2);
        };
    }

    /** Shares are picked by Zipf's law, and so many attempts use a second one, which has nothing to do with the first. */
    static Function<Random, Use> zipf(int shares, double exponent, double fractionWithTwo, int firstShare) {
        double[] sums = new double[shares];
        for (int rank = 0; rank < shares; rank++) {
            sums[rank] = (rank == 0 ? 0 : sums[rank - 1]) + Math.pow(rank + 1, -exponent);
        }
        Function<Random, Integer> pick =
                random -> (firstShare - Arrays.binarySearch(sums, random.nextDouble() * sums[shares - 1]) - 1) % shares;
        return random -> {
            int one = pick.apply(random);
            int other = pick.apply(random);
            return new Use(
                    one != other && random.nextDouble() < fractionWithTwo ? List.of(one, other) : List.of(one), 4);
        };
    }

    /** Gives a fraction of the attempts to another workload. */
    static Function<Random, Use> mix(Function<Random, Use> usual, double fraction, Function<Random, Use> other) {
        return random -> (random.nextDouble() < fraction ? other : usual).apply(random);
    }

    /** Picks among a range of shares. */
    static Function<Random, Use> evenly(int from, int to) {
        return random -> new Use(List.of(random.nextInt(from, to)), 4);
    }

    private static List<Integer> near(Random random, int first, int count, int yards) {
        List<Integer> picked = new ArrayList<>();
        while (picked.size() < count) {
            int yard = (first + random.nextInt(16)) % yards;
            if (!picked.contains(yard) && (yard % 5 == 0 || random.nextInt(4) == 0)) {
                picked.add(yard);
            }
        }
        return picked;
    }
}
