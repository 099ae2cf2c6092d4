package dev.hawser.server.store.feed;

import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.FeedEntries;
import dev.hawser.server.peers.FeedFilter;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.log.FeedStep;
import dev.hawser.server.store.safety.GroupState;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Sends each hub that follows this group the entries of the shares that it holds. A hub that falls behind costs no more than a window. */
public final class Feeds {
    /** A hub that catches up puts this much ahead of the votes in the server's network, and a rewind sends it again. */
    private static final int WINDOW_BYTES = 1 << 20;

    private final GroupContext context;
    private final GroupState state;
    private final FeedTail tail;
    private final Supplier<ClosedTimes> pledge;
    private final Map<Integer, Follower> followers = new LinkedHashMap<>();

    /** The pledge gives the closed times for the newest step, which may be later than those that it logged. */
    public Feeds(GroupContext context, GroupState state, FeedTail tail, Supplier<ClosedTimes> pledge) {
        this.pledge = pledge;
        this.context = context;
        this.state = state;
        this.tail = tail;
    }

    /** The era is the one in which the hub says that it is, or 0. */
    public void onFollow(int server, ToGroup.Follow follow, long era) {
        Follower follower = followers.get(server);
        boolean isNew = follower == null || follow.rewind() || follow.index() == 0;
        if (follower == null || isNew) {
            follower = new Follower(server, follow.filter());
            followers.put(server, follower);
        }
        if (isNew || follower.filter.number() != follow.filter().number()) {
            follower.filter = follow.filter();
            context.sendToHub(
                    server, new ToHub.FilterSet(context.group(), follow.filter().number()));
        }
        follower.era = era;
        follower.acknowledge(follow.index());
        follower.heardAtMicros = context.nowMicros();
        send(List.of(follower));
    }

    public void onApplied() {
        send(followers.values());
    }

    /**
     * Feeds only this server's hub, which serves the shortcuts. The others get the step with the next one, since a packet to each would
     * now go out ahead of the next turn's grant.
     */
    public void onAppliedInHaste() {
        Follower own = followers.get(context.courier().self());
        if (own != null) {
            send(List.of(own));
        }
    }

    public void dropLapsed() {
        followers
                .values()
                .removeIf(follower -> context.nowMicros() - follower.heardAtMicros
                        > context.paths().silence().unreachableMicros());
    }

    private void send(Collection<Follower> receivers) {
        ClosedTimes pledged = pledge.get();
        Map<Long, FeedEntries> parsedByIndex = new HashMap<>();
        receivers.forEach(follower -> send(follower, pledged, parsedByIndex));
    }

    private void send(Follower follower, ClosedTimes pledged, Map<Long, FeedEntries> parsedByIndex) {
        while (follower.sentIndex < state.index()) {
            FeedStep step = follower.sentIndex == 0 ? null : tail.after(follower.sentIndex);
            if (step == null) {
                context.sendToHub(follower.server, startFor(follower));
                follower.acknowledge(state.index());
            } else if (follower.unacknowledgedBytes < WINDOW_BYTES) {
                FeedEntries entries =
                        parsedByIndex.computeIfAbsent(step.index(), unused -> new FeedEntries(step.entries()));
                var feed = new ToHub.Feed(
                        context.group(),
                        step.previousIndex(),
                        step.index(),
                        follower.filter.number(),
                        step.index() == state.index() ? pledged : step.closed(),
                        entries.passing(follower.filter),
                        step.seals(),
                        state.eras().at(step.previousIndex()),
                        state.eras().at(step.index()));
                context.sendToHub(follower.server, feed);
                follower.onSent(step.index(), feed.entries().length() + FeedTail.STEP_OVERHEAD_BYTES);
            } else {
                return;
            }
        }
    }

    private ToHub.FeedStart startFor(Follower follower) {
        var after = new Bookmark(context.group(), follower.era, state.endOf(follower.era));
        return new ToHub.FeedStart(
                context.group(), state.index(), state.closed(), state.eras().at(state.index()), after);
    }

    private static final class Follower {
        private record Sent(long index, int bytes) {}

        final int server;
        private final Deque<Sent> unacknowledged = new ArrayDeque<>();
        FeedFilter filter;
        long era;
        long sentIndex;
        long unacknowledgedBytes;
        long heardAtMicros;

        Follower(int server, FeedFilter filter) {
            this.server = server;
            this.filter = filter;
        }

        void onSent(long index, int bytes) {
            sentIndex = index;
            unacknowledged.add(new Sent(index, bytes));
            unacknowledgedBytes += bytes;
        }

        void acknowledge(long index) {
            sentIndex = Math.max(sentIndex, index);
            while (!unacknowledged.isEmpty() && unacknowledged.element().index() <= index) {
                unacknowledgedBytes -= unacknowledged.remove().bytes();
            }
        }
    }
}
