package dev.hawser.server.store.feed;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.server.memory.Size;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.GroupState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * What a follower does for gateways: it feeds them what it has applied, gives them copies of shares, and passes the leader's votes on behind their entries.
 *
 * <p>It answers no question. It may be behind by any amount, so a bookmark that it lacks means nothing. The hub itself compares the eras.
 */
public final class FollowerFeeds {

    private static final int OVERHEAD_BYTES = 64;

    private final GroupContext context;
    private final GroupState state;
    private final Feeds feeds;
    private final Copies copies;
    private final Deque<ToGroup.PassOn> held = new ArrayDeque<>();
    private final Deque<ToGroup.PassAhead> heldAhead = new ArrayDeque<>();
    private long heldBytes;

    public FollowerFeeds(GroupContext context, GroupState state, FeedTail tail, BooleanSupplier mayFeed) {
        this.context = context;
        this.state = state;
        feeds = Feeds.ofFollower(context, state, tail, mayFeed);
        copies = Copies.ofFollower(context, state, tail);
    }

    /** Tells whether the message is one that a follower takes. */
    public static boolean takes(ToGroup message) {
        return message instanceof ToGroup.Follow
                || message instanceof ToGroup.AskCopy
                || message instanceof ToGroup.AskPast
                || message instanceof ToGroup.FedBy
                || message instanceof ToGroup.Want
                || message instanceof ToGroup.PassOn
                || message instanceof ToGroup.PassAhead;
    }

    public void handle(int server, ToGroup message) {
        if (message instanceof ToGroup.Follow follow) {
            feeds.onFollow(server, follow, 0);
        } else if (message instanceof ToGroup.AskCopy ask) {
            copies.onAsk(server, ask);
        } else if (message instanceof ToGroup.AskPast ask) {
            copies.onAsk(server, ask);
        } else if (message instanceof ToGroup.FedBy fedBy
                && fedBy.source() != context.courier().self()) {
            feeds.stopFeeding(server);
        } else if (message instanceof ToGroup.Want want) {
            feeds.onWant(want);
        } else if (message instanceof ToGroup.PassOn passOn && tryHold(passOn.votes())) {
            held.add(passOn);
            passOn();
        } else if (message instanceof ToGroup.PassAhead ahead && tryHold(ahead.votes())) {
            // Votes that have waited for a time round come after those of later batches.
            if (isSettled(ahead)) {
                heldAhead.addFirst(ahead);
            } else {
                heldAhead.add(ahead);
            }
            passOn();
        }
    }

    private boolean tryHold(Slice votes) {
        boolean hasRoom = heldBytes < context.sizeOf(Size.VOTES_AT_FOLLOWER_BYTES);
        heldBytes += hasRoom ? OVERHEAD_BYTES + votes.length() : 0;
        return hasRoom;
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
        copies.dropLapsed();
        return !feeds.isIdle() || !copies.isIdle() || !heldAhead.isEmpty();
    }

    private void passOn() {
        while (!heldAhead.isEmpty() && isSettled(heldAhead.element())) {
            passOn(heldAhead.remove());
        }
        while (!held.isEmpty() && held.element().index() <= state.index()) {
            ToGroup.PassOn passOn = held.remove();
            heldBytes -= OVERHEAD_BYTES + passOn.votes().length();
            send(passOn);
        }
    }

    private void passOn(ToGroup.PassAhead ahead) {
        heldBytes -= OVERHEAD_BYTES + ahead.votes().length();
        if (holds(ahead)) {
            send(new ToGroup.PassOn(state.index(), ahead.gateway(), ahead.lane(), ahead.votes()));
        }
    }

    /** Tells whether its batch has been applied, or never will be. */
    private boolean isSettled(ToGroup.PassAhead ahead) {
        return state.term() > ahead.term() || (state.term() == ahead.term() && state.batchNumber() >= ahead.batch());
    }

    private boolean holds(ToGroup.PassAhead ahead) {
        return state.eras().at(state.index()) == ahead.era() && state.storeSetVersion() <= ahead.storeSet();
    }

    private void send(ToGroup.PassOn passOn) {
        feeds.onAwaitedAt(passOn.gateway());
        passOn.sendBy(context.courier());
    }
}
