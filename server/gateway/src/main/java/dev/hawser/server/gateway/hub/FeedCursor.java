package dev.hawser.server.gateway.hub;

import dev.hawser.server.peers.FeedFilter;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToGroup.Follow;
import dev.hawser.server.peers.ToHub.Feed;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The hub's place in one group's feed: it keeps the feed coming, and has what was lost sent again.
 *
 * <p>The feed carries only the shares that the hub has asked for. Each change of those makes a new filter, and a share's entries count as
 * complete only from the moment that the cursor <i>relies</i> on a filter which has it. From then on, a feed that was made with an earlier
 * filter is treated as lost.
 */
final class FeedCursor {
    private static final int ACKNOWLEDGE_BYTES = 256 << 10;
    private static final int FIRST_STALL_TICKS = 3;
    private static final int MAX_STALL_TICKS = 24;

    /** A hub with more of a group's shares than this takes them all, as the list goes with every acknowledgement. */
    private static final int MAX_LISTED_SHARES = 1_024;

    private final Consumer<ToGroup> source;
    private FeedFilter filter;
    private long reliedOn;
    private boolean started;
    private long index;
    private long unacknowledgedBytes;
    private boolean rewound;
    private boolean rewindIsDue;
    private int stalledTicks;
    private int stallLimitTicks = FIRST_STALL_TICKS;

    FeedCursor(Consumer<ToGroup> source, long firstFilter) {
        this.source = source;
        filter = new FeedFilter(firstFilter, List.of());
        reliedOn = firstFilter;
    }

    /** Returns the number that the next filter will have. */
    long nextFilter() {
        return filter.number() + 1;
    }

    /** Asks for the entries of exactly these shares from now on. */
    void askFor(Stream<Integer> shares) {
        List<Integer> listed =
                shares.distinct().limit(MAX_LISTED_SHARES + 1).sorted().toList();
        filter = new FeedFilter(nextFilter(), listed.size() > MAX_LISTED_SHARES ? List.of() : listed);
        follow(!started);
    }

    /** Accepts no earlier filter from now on. It returns false, and does nothing, if this one is not acceptable itself. */
    boolean relyOn(long number) {
        boolean acceptable = reliedOn <= number && number <= filter.number();
        reliedOn = acceptable ? number : reliedOn;
        return acceptable;
    }

    boolean isStarted() {
        return started;
    }

    /** Tells whether the feed has stood still for so long that a rewind fell due, and has not moved since. */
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

    /** Each tick's round makes the leader log a batch, so a feed that stands still for a few may have lost its end. */
    void tick() {
        if (++stalledTicks > stallLimitTicks) {
            stallLimitTicks = Math.min(2 * stallLimitTicks, MAX_STALL_TICKS);
            stalledTicks = 0;
            rewindIsDue = true;
        }
        follow(false);
    }

    /**
     * Hears that the leader has answered a round. The answer travels behind the feed, so only now is a feed that stands still known to be
     * lost. Until then a huge piece may simply be slow, and a rewind would have a busy leader send it once more.
     */
    void onLatest() {
        if (rewindIsDue) {
            rewind();
        }
    }

    void sourceChanged() {
        stallLimitTicks = FIRST_STALL_TICKS;
        rewind();
    }

    private void rewind() {
        rewound = true;
        rewindIsDue = false;
        stalledTicks = 0;
        follow(true);
    }

    /** Lets the feed lapse. */
    void stop() {
        started = false;
        rewindIsDue = false;
        stallLimitTicks = FIRST_STALL_TICKS;
    }

    private void moveTo(long next) {
        index = next;
        rewound = false;
        rewindIsDue = false;
        stalledTicks = 0;
        stallLimitTicks = FIRST_STALL_TICKS;
    }

    private void follow(boolean rewind) {
        unacknowledgedBytes = 0;
        source.accept(new Follow(started ? index : 0, rewind, filter));
    }
}
