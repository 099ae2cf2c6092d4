package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.runtime.Micros;

/**
 * Watches how long one group takes to vote. While most votes are slow, the group is given only as much as it gets
 * through in half a second, which keeps it busy and keeps the wait bounded whatever its capacity is.
 *
 * <p>A group that turns slow under no more than it carried before is first given a few seconds. It probably has a new leader,
 * whose code is not yet optimised, and will work off what piles up.
 *
 * <p>Clients hold back long before this. It is for those that don't, and for crowds of which each sends little.
 */
final class GroupLoad {
    private static final long WINDOW_MICROS = Micros.ofMillis(500);
    private static final long SLOW_MICROS = Micros.ofMillis(400);
    private static final long STALL_MICROS = Micros.ofMillis(300);
    private static final long STALLS_APART_MICROS = Micros.ofSeconds(3);
    private static final int MIN_LIMIT = 256;
    private static final int NO_LIMIT = Integer.MAX_VALUE;
    private static final int WINDOWS_OF_A_SLOW_SPELL = 10;
    private static final double CARRIED_DECAY = 0.95;

    /** Even a steady load comes unevenly. */
    private static final double UNEVENNESS = 1.5;

    private int awaited;
    private int limit = NO_LIMIT;

    /** The most votes of a recent window in which they were quick. */
    private double carried;

    private int slowWindows;
    private long askedSinceQuick;
    private long usualMicros;
    private long votedAtMicros;
    private long newestAnsweredMicros = Long.MIN_VALUE;
    private long stallEndedAtMicros = Long.MIN_VALUE;
    private long windowStartMicros;
    private int votes;
    private int slowVotes;
    private long totalMicros;

    GroupLoad(long nowMicros) {
        windowStartMicros = nowMicros;
    }

    void asked() {
        awaited++;
        askedSinceQuick++;
    }

    void voted(long askedAtMicros, long nowMicros) {
        // A failover makes all that it held up slow at once, which says nothing of the load, unless it keeps happening.
        if (nowMicros - Math.max(votedAtMicros, askedAtMicros) > STALL_MICROS
                && nowMicros >= stallEndedAtMicros + STALLS_APART_MICROS) {
            stallEndedAtMicros = nowMicros;
        }
        votedAtMicros = nowMicros;
        newestAnsweredMicros = Math.max(newestAnsweredMicros, askedAtMicros);
        long tookMicros = nowMicros - Math.max(askedAtMicros, stallEndedAtMicros);
        awaited--;
        votes++;
        totalMicros += tookMicros;
        if (tookMicros > SLOW_MICROS) {
            slowVotes++;
        }
    }

    void abandoned() {
        awaited--;
    }

    boolean isFull() {
        return awaited >= limit;
    }

    /** Tells whether the group has voted on anything that it was first asked after the time. */
    boolean hasAnsweredSince(long micros) {
        return newestAnsweredMicros > micros;
    }

    /** Returns how long votes have taken lately. */
    long usualMicros() {
        return usualMicros;
    }

    void tick(long nowMicros) {
        if (nowMicros - windowStartMicros < WINDOW_MICROS) {
            return;
        }
        if (slowVotes > votes / 2) {
            slowWindows++;
            limit = mayBeInSlowSpell() ? NO_LIMIT : Math.max(MIN_LIMIT, votes);
        } else {
            limit = NO_LIMIT;
            carried = Math.max(votes, CARRIED_DECAY * carried);
            slowWindows = 0;
            askedSinceQuick = 0;
        }
        if (votes > 0) {
            usualMicros = totalMicros / votes;
        }
        windowStartMicros = nowMicros;
        votes = 0;
        slowVotes = 0;
        totalMicros = 0;
    }

    private boolean mayBeInSlowSpell() {
        return limit == NO_LIMIT
                && slowWindows <= WINDOWS_OF_A_SLOW_SPELL
                && askedSinceQuick <= UNEVENNESS * carried * slowWindows;
    }
}
