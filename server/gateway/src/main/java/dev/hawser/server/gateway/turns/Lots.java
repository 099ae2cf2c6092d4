package dev.hawser.server.gateway.turns;

import dev.hawser.kernel.commit.Claim;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Gives a session that is new to a queue a chance at its front.
 *
 * <p>When a round of a queue outlasts the deadline, all who are served have kept their places through several tries. A process that
 * connects anew for each try would always be behind them. So a request that is about to wait in vain draws a head start, by which it
 * is as old as after n tries with a chance of 2 in n. So its chance fits a queue of any length, which nobody needs to know, and a lot is
 * worth only twice the waiting that has paid for it.
 *
 * <p>Only a session's first request to read or to write a key may draw. After that it has been served, or has a place to keep, and more
 * lots would only put it ahead of those who still wait.
 */
final class Lots {
    /** That is far fewer keys than a process keeps places for, so one that has had to drop a place draws again. */
    private static final int SLOTS = 64;

    /** At even odds, one wait in twenty would last over three rounds. At these it is one in 400. */
    private static final double ODDS = 2;

    private int[] askedFor = {};

    /** Notes a request, which names first the key that it has lost on, and tells whether it is the session's first of its kind. */
    boolean isFirst(List<Claim> claims) {
        if (askedFor.length == 0) {
            askedFor = new int[SLOTS];
        }
        Claim lostOn = claims.get(0);
        boolean onlyReads = claims.stream().allMatch(claim -> claim.mode() == Claim.Mode.READ);
        int hash = 31 * (31 * lostOn.share() + lostOn.span().from().hashCode()) + (onlyReads ? 1 : 0);
        int slot = Math.floorMod(hash, SLOTS);
        boolean isNew = askedFor[slot] != (hash | 1);
        askedFor[slot] = hash | 1;
        return isNew;
    }

    /**
     * Returns how long a request waits before it draws. A queue that serves it sooner keeps its order. But a lot is of use only if the
     * turn under way ends while it counts, so a slow or hasty request draws early enough for that.
     */
    static long waitMicros(long patienceMicros, long leaseMicros, long longMicros) {
        // After a much longer turn than these, the leader's rest lets the request in. A usual lease has room to spare,
        // a long one none.
        long rivalsTurnMicros = Math.max(2 * leaseMicros, 3 * longMicros);
        return Math.min(patienceMicros / 4 * 3, Math.max(0, patienceMicros - rivalsTurnMicros));
    }

    /** Returns the rank with a head start. */
    static long draw(long rank, long patienceMicros, RandomGenerator random) {
        double tries = ODDS / (1 - random.nextDouble());
        return Math.max(1, rank - (long) ((tries - 1) * patienceMicros));
    }
}
