package dev.hawser.server.store.leader;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;

/**
 * How far behind the cluster's clock a leader stamps its batches. It is zero, unless writers queue for one object.
 *
 * <p>The next writer in such a queue needs a view that holds the previous one's commit, and a view waits for every group
 * that it touches to close that time. Those groups trail the clock by as long as their attempts stay undecided, which
 * would more than double each handoff. So a group with a queue stamps its own commits that far in the past, where the
 * others have closed already. Its attempts on several groups still propose the present, so they hold nothing back, and
 * their commits are logged when the stamps have caught up. The price is that views of this group are older by the lag.
 *
 * <p>Any stamp is safe, since a commit always gets a time above {@code last}. See {@code journal/hot-handoff.md}.
 */
final class Lag {
    private static final long MEMORY_MICROS = Micros.ofSeconds(2);

    /** Slower votes come from a fault, and say nothing of the usual. */
    private static final long SLOWEST_VOTES_MICROS = Micros.ofMillis(10);

    /** Groups trail by their slowest votes and then a round to log the decision, which is about this many mean waits. */
    private static final double VOTE_WAITS = 2.5;

    private static final double SMOOTHING = 1.0 / 64;

    private final Loop loop;
    private double voteWaitMicros;
    private long partnersUntilMicros;
    private long queueUntilMicros;

    Lag(Loop loop) {
        this.loop = loop;
        partnersUntilMicros = loop.nowMicros();
        queueUntilMicros = partnersUntilMicros;
    }

    /** Notes how long after an attempt's proposal all its votes were in. */
    void onVotesIn(long waitMicros) {
        voteWaitMicros += SMOOTHING * (Math.max(0, Math.min(waitMicros, SLOWEST_VOTES_MICROS)) - voteWaitMicros);
        partnersUntilMicros = loop.nowMicros() + MEMORY_MICROS;
    }

    void onLongQueue() {
        queueUntilMicros = loop.nowMicros() + MEMORY_MICROS;
    }

    long micros() {
        boolean worthwhile = loop.nowMicros() < Math.min(partnersUntilMicros, queueUntilMicros);
        return worthwhile ? (long) (VOTE_WAITS * voteWaitMicros) : 0;
    }
}
