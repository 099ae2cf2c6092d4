package dev.hawser.audit.client;

import dev.hawser.rig.Waits;
import java.util.Random;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Wakes those who move and delete shares just before a fault strikes. Their work takes milliseconds, and would seldom meet one by chance. */
public final class Cue {
    private static final int LEAD_MILLIS = 30;

    private final Phaser faults = new Phaser(1);

    /** Returns when the fault should strike. */
    public void give() {
        faults.arrive();
        Waits.sleepMillis(LEAD_MILLIS);
    }

    /** Rests for a random time up to the given one, or until a moment before the next fault. */
    public void rest(int longestMillis, Random dice) {
        try {
            faults.awaitAdvanceInterruptibly(faults.getPhase(), dice.nextInt(longestMillis), TimeUnit.MILLISECONDS);
            Waits.sleepMillis(dice.nextInt(LEAD_MILLIS));
        } catch (TimeoutException rested) {
            // No fault came meanwhile.
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
