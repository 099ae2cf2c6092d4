package dev.hawser.server.gateway.turns;

import dev.hawser.kernel.commit.Claim;
import java.util.random.RandomGenerator;

/**
 * Gives a session that is new to a queue a chance at its front.
 *
 * <p>When a round of a queue outlasts the deadline, all who are served have kept their places through several tries. A process that
 * connects anew for each try would always be behind them. So a request that is about to wait in vain draws a head start, by which it
 * is as old as after n tries with a chance of 2 in n. So its chance fits a queue of any length, which nobody needs to know, and a lot is
 * worth only twice the waiting that has paid for it.
 *
 * <p>A session draws once for each key, as it has a place to keep from then on, and more lots would only disturb the order.
 */
final class Lots {
    /** That is far fewer keys than a process keeps places for, so one that has had to drop a place draws again. */
    private static final int SLOTS = 64;

    /** At even odds, one wait in twenty would last over three rounds. At these it is one in 400. */
    private static final double ODDS = 2;

    private int[] drawnFor = {};

    /** Tells whether the session has yet to draw for the claim, and notes that it now does. */
    boolean tryTake(Claim claim) {
        if (drawnFor.length == 0) {
            drawnFor = new int[SLOTS];
        }
        int hash = 31 * claim.share() + claim.span().from().hashCode();
        int slot = Math.floorMod(hash, SLOTS);
        boolean isNew = drawnFor[slot] != (hash | 1);
        drawnFor[slot] = hash | 1;
        return isNew;
    }

    /** Returns how long a request waits before it draws. A queue that serves it sooner keeps its order. */
    static long waitMicros(long patienceMicros) {
        return patienceMicros / 4 * 3;
    }

    /** Returns the rank with a head start. */
    static long draw(long rank, long patienceMicros, RandomGenerator random) {
        double tries = ODDS / (1 - random.nextDouble());
        return Math.max(1, rank - (long) ((tries - 1) * patienceMicros));
    }
}
