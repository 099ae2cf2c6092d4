package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.server.peers.ClosedTimes;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Gives one leader's batches their times, and lets it close time that it has not logged.
 *
 * <p>Each batch has a <em>stamp</em>, and whatever the batch commits or prepares gets a time above that. Policy suggests the stamps,
 * and any suggestion is safe, because this class never lets them fall. So a leader can <em>pledge</em> that nothing more will come
 * at or below the stamp of the next batch that it will apply. Views can then move on without a round of replication.
 *
 * <p><b>Why a pledge binds the next leader,</b> who never hears of it. No pledge reaches further than {@link #REACH} beyond the
 * {@code last} that its leader has applied. That is committed, so every later leader starts with a {@code last} at least as high,
 * and begins its own stamps {@link #REACH} beyond it. This holds whatever the clocks say, and even if the leader that pledges has
 * been deposed without knowing it.
 */
public final class Stamps {
    /**
     * In microseconds of cluster time. It is no tunable: all replicas must agree on it, so another value takes a new version of the
     * peers' protocol. A leader that is handed a busy group waits for up to this long.
     */
    private static final long REACH = 25_000;

    private final GroupState state;
    private final Deque<Long> inFlight = new ArrayDeque<>();
    private long nextStamp;
    private long pledged;

    /** Where the state stood after this leader's last batch, or when its term began. */
    private long appliedIndex;

    /** Starts a term. The state must have applied all that earlier terms have committed. */
    public Stamps(GroupState state) {
        this.state = state;
        nextStamp = pledgeLimit();
        appliedIndex = state.index();
    }

    /** Returns the stamp that a batch would get now: the suggested one, unless an earlier suggestion was higher. */
    public long next(long suggested) {
        nextStamp = Math.max(nextStamp, suggested);
        return nextStamp;
    }

    /** Starts a batch, and returns its stamp, which is the {@link #next} one. Batches must be proposed in the order in which they are started. */
    public long startBatch() {
        invariant(nextStamp >= pledged, "a batch is stamped %s after %s was pledged", nextStamp, pledged);
        inFlight.add(nextStamp);
        return nextStamp;
    }

    /** Notes that the oldest batch in flight has been applied. */
    public void onApplied() {
        long stamp = inFlight.remove();
        appliedIndex = state.index();
        invariant(state.last() >= stamp, "the batch stamped %s has left the last time at %s", stamp, state.last());
    }

    /** Returns the latest time that any leader can have pledged on the applied state. */
    public long pledgeLimit() {
        return state.last() + REACH;
    }

    /** Returns closed times that hold for a hub which has the feed of exactly the batches applied so far. */
    public ClosedTimes pledge() {
        // The reach beyond another leader's batch is full of that leader's commits.
        invariant(
                state.index() == appliedIndex,
                "a leader whose last batch is %s pledges at %s",
                appliedIndex,
                state.index());
        long time = Math.min(inFlight.isEmpty() ? nextStamp : inFlight.element(), pledgeLimit());
        invariant(time >= pledged, "a pledge falls from %s to %s", pledged, time);
        pledged = time;
        return state.closedThrough(time);
    }
}
