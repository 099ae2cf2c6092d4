package dev.hawser.server.gateway.turns;

import dev.hawser.server.gateway.lane.Ranks;
import java.util.TreeSet;

/**
 * The ranks with which one session has waited in vain, and which are older than {@link Ranks} would take on trust.
 *
 * <p>Without them, all who have waited that long would rank by their latest request, and the same ones could lose for ever.
 * Each is good for one request at a time until it has had its turn, so only waiting earns it.
 */
final class OwedRanks {
    private static final int MAX_RANKS = 64;

    private final TreeSet<Long> owed = new TreeSet<>();

    /** Returns the rank to use for one that the process claims. */
    long admit(long claimed, long now) {
        long trusted = Ranks.admit(claimed, now);
        Long earned = claimed != 0 && claimed < trusted ? owed.ceiling(claimed) : null;
        if (earned == null) {
            return trusted;
        }
        owed.remove(earned);
        return Ranks.earned(earned, now);
    }

    /** Notes that a request has ended before its turn came. */
    void onUnserved(long rank, long now) {
        if (Ranks.admit(rank, now) > rank && owed.add(rank) && owed.size() > MAX_RANKS) {
            owed.pollFirst();
        }
    }
}
