package dev.hawser.client.connection;

import java.util.random.RandomGenerator;

/**
 * Decides when to leave a gateway that cannot reach some share. It may be the one that is cut off. But if the group is
 * down or overloaded, every process would hop, and make things worse. So hops are spread out, and get rarer until
 * things have been well for a good while.
 */
final class Hops {
    // A tick is a quarter of a second, and each wait is drawn from between its length and twice that.
    private static final int FIRST_WAIT_TICKS = 8;
    private static final int LONGEST_WAIT_TICKS = 120;
    private static final int GROWTH = 3;
    private static final int FORGIVING_TICKS = 120;

    private int waitTicks = FIRST_WAIT_TICKS;
    private int ticksLeft;
    private int healthyTicks;

    void onHealthyTick() {
        ticksLeft = 0;
        healthyTicks = Math.min(healthyTicks + 1, FORGIVING_TICKS);
        if (healthyTicks == FORGIVING_TICKS) {
            waitTicks = FIRST_WAIT_TICKS;
        }
    }

    /** Tells whether to hop now. */
    boolean onDegradedTick(RandomGenerator random) {
        healthyTicks = 0;
        if (ticksLeft == 0) {
            ticksLeft = waitTicks + random.nextInt(waitTicks);
        }
        if (--ticksLeft > 0) {
            return false;
        }
        waitTicks = Math.min(GROWTH * waitTicks, LONGEST_WAIT_TICKS);
        return true;
    }
}
