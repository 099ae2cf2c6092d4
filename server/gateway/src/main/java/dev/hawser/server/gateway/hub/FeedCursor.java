package dev.hawser.server.gateway.hub;

import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToGroup.Follow;
import dev.hawser.server.peers.ToHub.Feed;
import java.util.function.Consumer;

/** The hub's place in one group's feed: it keeps the feed coming, and has what was lost sent again. */
final class FeedCursor {
    private static final int ACKNOWLEDGE_BYTES = 256 << 10;
    private static final int FIRST_STALL_TICKS = 3;
    private static final int MAX_STALL_TICKS = 24;

    private final Consumer<ToGroup> leader;
    private boolean started;
    private long index;
    private long unacknowledgedBytes;
    private boolean rewound;
    private int stalledTicks;
    private int stallLimitTicks = FIRST_STALL_TICKS;

    FeedCursor(Consumer<ToGroup> leader) {
        this.leader = leader;
    }

    boolean isStarted() {
        return started;
    }

    /** Tells whether the feed has stood still for so long that it was asked for again, and has not moved since. */
    boolean isStalled() {
        return stallLimitTicks > FIRST_STALL_TICKS;
    }

    long index() {
        return index;
    }

    /** Tells whether the feed starts afresh at the index. It never goes back, since closed times have been shown. */
    boolean startsAt(long start) {
        if (start < index || (started && start == index)) {
            return false;
        }
        started = true;
        moveTo(start);
        return true;
    }

    /** Tells whether this is the next piece of the feed, and if so moves past it. */
    boolean continuesWith(Feed feed) {
        if (!started || feed.index() <= index) {
            return false;
        }
        if (feed.previousIndex() != index) {
            // Everything behind a lost piece shows the same gap, and one rewind mends it.
            if (!rewound) {
                rewind();
            }
            return false;
        }
        moveTo(feed.index());
        unacknowledgedBytes += feed.entries().length();
        if (unacknowledgedBytes >= ACKNOWLEDGE_BYTES) {
            follow(false);
        }
        return true;
    }

    /** Each tick's round makes the leader log a batch, so a feed that stands still for a few has lost its end. */
    void tick() {
        if (++stalledTicks > stallLimitTicks) {
            // A huge piece may simply be slow, and each rewind sends it once more.
            stallLimitTicks = Math.min(2 * stallLimitTicks, MAX_STALL_TICKS);
            rewind();
        } else {
            follow(false);
        }
    }

    void leaderChanged() {
        stallLimitTicks = FIRST_STALL_TICKS;
        rewind();
    }

    void rewind() {
        rewound = true;
        stalledTicks = 0;
        follow(true);
    }

    /** Lets the feed lapse. */
    void stop() {
        started = false;
        stallLimitTicks = FIRST_STALL_TICKS;
    }

    private void moveTo(long next) {
        index = next;
        rewound = false;
        stalledTicks = 0;
        stallLimitTicks = FIRST_STALL_TICKS;
    }

    private void follow(boolean rewind) {
        unacknowledgedBytes = 0;
        leader.accept(new Follow(started ? index : 0, rewind));
    }
}
