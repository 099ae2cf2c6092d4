package dev.hawser.bench.workload.peak;

import java.util.random.RandomGenerator;

/** The two kinds of share in the port. */
enum Area {
    YARD(5_500, 7_000),
    BERTH(500, 1_000);

    final int containers;
    final int slots;

    Area(int containers, int slots) {
        this.containers = containers;
        this.slots = slots;
    }

    /** Sends half of the picks to every tenth slot, and half to the rest. */
    int pickSlot(RandomGenerator random) {
        int tens = 10 * random.nextInt(slots / 10);
        return random.nextBoolean() ? tens : tens + random.nextInt(1, 10);
    }

    /** Returns the odds that a slot is full. */
    double odds() {
        return (double) containers / (slots - containers);
    }
}
