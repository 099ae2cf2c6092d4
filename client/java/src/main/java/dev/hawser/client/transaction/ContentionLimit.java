package dev.hawser.client.transaction;

import dev.hawser.client.ClientTuning;
import dev.hawser.kernel.runtime.RecentRate;

/**
 * Limits the attempts in flight of a very busy process while many of them lose to other processes. A queue at the leader makes snapshots
 * stale long before it is slow enough for the {@link Limiter}, and the losers then take the leader's time from those that could commit.
 *
 * <p>It allows at least one and a half times what carries the process's best recent rate without any queue. So it does not slow a process that loses
 * because its link is long. See {@code journal/decisions/client/one-log-moves.md}.
 */
final class ContentionLimit {
    /** Fewer losses than one in so many cost the leader less than a lower limit would leave it idle. */
    private static final int VERDICTS_PER_LOSS = 12;

    private final RecentRate rate;
    private final int least;
    private final int most;
    private int limit;

    // These count one interval, which has as many verdicts as may be in flight.
    private int verdicts;
    private int losses;
    private long quickestMicros = Long.MAX_VALUE;

    ContentionLimit(ClientTuning tuning, RecentRate rate) {
        this.rate = rate;
        least = Math.max(tuning.leastInFlight(), 4 * tuning.busyCalls());
        most = tuning.mostInFlight();
        limit = most;
    }

    int limit() {
        return limit;
    }

    void onLoss() {
        verdicts++;
        losses++;
    }

    /** Notes that a commit has come back in the view after so long, while so many attempts were in flight. */
    void onCommit(long tookMicros, int inFlight) {
        quickestMicros = Math.min(quickestMicros, tookMicros);
        int used = Math.min(limit, inFlight);
        if (++verdicts < Math.max(least, used)) {
            return;
        }
        boolean isContended = losses > verdicts / VERDICTS_PER_LOSS && inFlight >= least / 2;
        int next = isContended ? used - used / 16 : limit + 1 + limit / 32;
        int minimum = Math.max(least, rate.servedIn(quickestMicros + quickestMicros / 2));
        limit = Math.min(Math.max(next, minimum), most);
        verdicts = 0;
        losses = 0;
        quickestMicros = Long.MAX_VALUE;
    }
}
