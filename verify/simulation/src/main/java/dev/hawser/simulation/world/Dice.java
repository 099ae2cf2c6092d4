package dev.hawser.simulation.world;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Seeded choices. */
public final class Dice {
    private final SplittableRandom random;

    public Dice(long seed) {
        this.random = new SplittableRandom(seed);
    }

    /** Returns dice whose use does not disturb these. */
    public Dice fork() {
        return new Dice(random.nextLong());
    }

    public RandomGenerator generator() {
        return random;
    }

    public boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Both ends are included. */
    public int between(int lowest, int highest) {
        return lowest + random.nextInt(highest - lowest + 1);
    }

    /** Gives each order of magnitude the same chance, as bugs hide at every scale. Both ends are above zero. */
    public long scaled(long lowest, long highest) {
        return Math.round(lowest * StrictMath.pow((double) highest / lowest, random.nextDouble()));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** Returns so many different choices in a random order, or all if there are fewer. */
    public <T> List<T> some(int count, Collection<T> choices) {
        List<T> rest = new ArrayList<>(choices);
        List<T> chosen = new ArrayList<>();
        while (chosen.size() < count && !rest.isEmpty()) {
            chosen.add(rest.remove(random.nextInt(rest.size())));
        }
        return chosen;
    }
}
