package dev.hawser.server.store.feed;

import dev.hawser.server.memory.Size;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * What a follower does for gateways: it feeds them what it has applied, and passes the leader's votes on behind their entries.
 *
 * <p>It answers no question. It may be behind by any amount, so a bookmark that it lacks means nothing. The hub itself compares the eras.
 */
public final class FollowerFeeds {

    private static final int OVERHEAD_BYTES = 64;

    private final GroupContext context;
    private final GroupState state;
    private final Feeds feeds;
    private final Deque<ToGroup.PassOn> held = new ArrayDeque<>();
    private long heldBytes;

    public FollowerFeeds(GroupContext context, GroupState state, FeedTail tail, BooleanSupplier mayFeed) {
        this.context = context;
        this.state = state;
        feeds = Feeds.ofFollower(context, state, tail, mayFeed);
    }

    /** Tells whether the message is one that a follower takes. */
    public static boolean takes(ToGroup message) {
        return message instanceof ToGroup.Follow
                || message instanceof ToGroup.FedBy
                || message instanceof ToGroup.PassOn;
    }

    public void handle(int server, ToGroup message) {
        if (message instanceof ToGroup.Follow follow) {
            feeds.onFollow(server, follow, 0);
        } else if (message instanceof ToGroup.FedBy fedBy
                && fedBy.source() != context.courier().self()) {
            feeds.stopFeeding(server);
        } else if (message instanceof ToGroup.PassOn passOn
                && heldBytes < context.sizeOf(Size.VOTES_AT_FOLLOWER_BYTES)) {
            held.add(passOn);
            heldBytes += OVERHEAD_BYTES + passOn.votes().length();
            passOn();
        }
    }

    public void onApplied() {
        feeds.onApplied(false);
        passOn();
    }

    public void stop() {
        feeds.stop();
    }

    /** Forgets the hubs that have fallen silent, and tells whether any is left. */
    public boolean dropLapsedAndIsInUse() {
        feeds.dropLapsed();
        return !feeds.isIdle();
    }

    private void passOn() {
        while (!held.isEmpty() && held.element().index() <= state.index()) {
            ToGroup.PassOn passOn = held.remove();
            heldBytes -= OVERHEAD_BYTES + passOn.votes().length();
            feeds.onAwaitedAt(passOn.gateway());
            passOn.sendBy(context.courier());
        }
    }
}
