package dev.hawser.server.store.leader;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ClusterClock;
import java.util.function.LongSupplier;

/**
 * Suggests the times in a leader's batches, so that views wait as little as they can. Any choice is safe, since a commit
 * always gets a time above {@code last}. On a quiet group both are simply the present.
 *
 * <p>An undecided attempt holds the shares that it writes below its proposal. A busy group therefore proposes a time
 * that lies ahead by some <em>headroom</em>. The votes are usually in before the stamps get there, and the attempt has
 * then held nobody back.
 *
 * <p>The next writer in the queue for an object needs a view that holds the previous one's commit, and so waits for its
 * other groups to log that time too. A group with such a queue stamps its batches with a <em>lag</em>, at a time that the
 * others have logged already. Its views are older by as much. See {@code journal/closed-times.md}.
 */
final class Margins {
    /** Slower votes and rounds come from a fault, and say nothing of the usual. */
    private static final long SLOWEST_MICROS = Micros.ofMillis(10);

    private static final double SMOOTHING = 1.0 / 16;

    /** The mean wait for votes shows how long other groups take to log something. Most take less than this many. */
    private static final double VOTE_WAITS = 1.3;

    /** A group that awaits votes for less than this part of the time seldom holds anybody back. */
    private static final double BUSY_PART = 0.2;

    private static final long LONG_GAP_MICROS = Micros.ofMillis(100);
    private static final long MEMORY_MICROS = Micros.ofSeconds(2);

    private final LongSupplier nowMicros;
    private final ClusterClock clock;
    private double voteWaitMicros;
    private double roundMicros;
    private double votesGapMicros = SLOWEST_MICROS;
    private long votesInAtMicros;
    private long queuedAtMicros;

    Margins(LongSupplier nowMicros, ClusterClock clock) {
        this.nowMicros = nowMicros;
        this.clock = clock;
        votesInAtMicros = nowMicros.getAsLong() - MEMORY_MICROS;
        queuedAtMicros = votesInAtMicros;
    }

    /** Returns the time for a batch that is proposed now. */
    long stamp() {
        boolean viewsSpanGroups = isRecent(votesInAtMicros);
        return clock.now() - (viewsSpanGroups && isRecent(queuedAtMicros) ? marginMicros() : 0);
    }

    /** Returns the proposal for the attempts that such a batch prepares. */
    long proposal() {
        boolean busy = voteWaitMicros > BUSY_PART * votesGapMicros && isRecent(votesInAtMicros);
        return clock.now() + (busy ? marginMicros() : 0);
    }

    /** Returns how far ahead of its leader's clock a proposal can lie. */
    long maxHeadroomMicros() {
        return (long) (VOTE_WAITS * SLOWEST_MICROS);
    }

    /** Notes how long a batch took from being proposed to being applied. */
    void onRound(long micros) {
        roundMicros = smoothed(roundMicros, Math.min(micros, SLOWEST_MICROS));
    }

    /** Notes how long after this group's own vote on an attempt the others' were in. */
    void onVotesIn(long sinceOwnVoteMicros) {
        long now = nowMicros.getAsLong();
        voteWaitMicros = smoothed(voteWaitMicros, Math.min((long) roundMicros + sinceOwnVoteMicros, SLOWEST_MICROS));
        votesGapMicros = smoothed(votesGapMicros, Math.min(now - votesInAtMicros, LONG_GAP_MICROS));
        votesInAtMicros = now;
    }

    void onLongQueue() {
        queuedAtMicros = nowMicros.getAsLong();
    }

    private long marginMicros() {
        return (long) (VOTE_WAITS * voteWaitMicros);
    }

    private boolean isRecent(long atMicros) {
        return nowMicros.getAsLong() - atMicros < MEMORY_MICROS;
    }

    private static double smoothed(double mean, long sample) {
        return mean + SMOOTHING * ((double) sample - mean);
    }
}
