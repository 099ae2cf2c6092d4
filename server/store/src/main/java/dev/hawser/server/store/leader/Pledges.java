package dev.hawser.server.store.leader;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.state.GroupState;

/**
 * Closes time without logging it. Every commit gets a time above its batch's stamp, and a leader's stamps never fall, so
 * it can <em>pledge</em> that nothing more will come at or below the stamp of its next batch.
 *
 * <p>A pledge must also bind the next leader, who never hears of it. So none reaches further than {@link #REACH_MICROS}
 * beyond the applied {@code last}, which every later leader has, and each leader's stamps begin that far beyond its own.
 * That holds whatever the clocks say, and even if this leader has been deposed. See {@code journal/pledges.md}.
 */
final class Pledges {
    /**
     * A leader that is handed a busy group waits for up to this long, and a quiet group that is asked logs this often. All
     * replicas must agree on it, so another value takes a new version of the peers' protocol.
     */
    private static final long REACH_MICROS = Micros.ofMillis(25);

    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;

    Pledges(GroupContext context, GroupState state, Batcher batcher) {
        this.context = context;
        this.state = state;
        this.batcher = batcher;
    }

    /** Returns the latest time that any leader can have pledged on the applied state. */
    long limit() {
        return state.last() + REACH_MICROS;
    }

    /** Returns the closed times that can be pledged now, to a hub that has the feed of all batches applied. */
    ClosedTimes closed() {
        return state.closedThrough(Math.min(batcher.nextStamp(), limit()));
    }

    void onWant(ToGroup.Want want) {
        if (want.time() <= state.last()) {
            return;
        }
        if (want.time() > limit() || batcher.isEarlyFor(want.time())) {
            batcher.reach(want.time());
        } else if (want.time() <= batcher.nextStamp()) {
            context.sendToHub(want.gateway(), new ToHub.Pledge(context.group(), state.index(), closed()));
        }
        // Or else a batch with an earlier stamp is in flight, and its feed will bring the pledge.
    }
}
