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
    private final boolean leads;
    private final Map<Integer, Receiver> receivers = new LinkedHashMap<>();

    /** The pledge gives the closed times for the newest step, which may be later than those that it logged. */
    public static Feeds ofLeader(GroupContext context, GroupState state, FeedTail tail, Supplier<ClosedTimes> pledge) {
        return new Feeds(context, state, tail, pledge, true);
    }

    /** A follower pledges nothing. Nor does it start a feed afresh, which would make a hub copy shares that the leader could have continued. */
    static Feeds ofFollower(GroupContext context, GroupState state, FeedTail tail) {
        return new Feeds(context, state, tail, state::closed, false);
    }

    private Feeds(GroupContext context, GroupState state, FeedTail tail, Supplier<ClosedTimes> pledge, boolean leads) {
        this.leads = leads;
        this.pledge = pledge;
        this.context = context;
        this.state = state;
        this.tail = tail;
    }

    /** The era is the one in which the hub says that it is, or 0. */
    public void onFollow(int server, ToGroup.Follow follow, long era) {
        Receiver receiver = receivers.get(server);
        boolean isNew = receiver == null || follow.rewind() || follow.index() == 0;
        if (receiver == null || isNew) {
            receiver = new Receiver(server, follow.filter());
            receivers.put(server, receiver);
        }
        if (isNew || receiver.filter.number() != follow.filter().number()) {
            receiver.filter = follow.filter();
            context.sendToHub(
                    server, new ToHub.FilterSet(context.group(), follow.filter().number()));
        }
        receiver.era = era;
        receiver.acknowledge(follow.index());
        receiver.heardAtMicros = context.nowMicros();
        send(List.of(receiver));
    }

    public void stopFeeding(int server) {
        receivers.remove(server);
    }

    boolean isIdle() {
        return receivers.isEmpty();
    }

    public void onApplied() {
        send(receivers.values());
    }

    /**
     * Feeds only this server's hub, which serves the shortcuts. The others get the step with the next one, since a packet to each would
     * now go out ahead of the next turn's grant.
     */
    public void onAppliedInHaste() {
        Receiver own = receivers.get(context.courier().self());
        if (own != null) {
            send(List.of(own));
        }
    }

    public void dropLapsed() {
        receivers
                .values()
                .removeIf(receiver -> context.nowMicros() - receiver.heardAtMicros
                        > context.paths().silence().unreachableMicros());
    }

    private void send(Collection<Receiver> some) {
        ClosedTimes pledged = pledge.get();
        Map<Long, FeedEntries> parsedByIndex = new HashMap<>();
        some.forEach(receiver -> send(receiver, pledged, parsedByIndex));
    }

    private void send(Receiver receiver, ClosedTimes pledged, Map<Long, FeedEntries> parsedByIndex) {
        while (receiver.sentIndex < state.index()) {
            FeedStep step = receiver.sentIndex == 0 ? null : tail.after(receiver.sentIndex);
            if (step == null && !leads) {
                return;
            } else if (step == null) {
                context.sendToHub(receiver.server, startFor(receiver));
                receiver.acknowledge(state.index());
            } else if (receiver.unacknowledgedBytes < WINDOW_BYTES) {
                FeedEntries entries =
                        parsedByIndex.computeIfAbsent(step.index(), unused -> new FeedEntries(step.entries()));
                var feed = new ToHub.Feed(
                        context.group(),
                        step.previousIndex(),
                        step.index(),
                        receiver.filter.number(),
                        step.index() == state.index() ? pledged : step.closed(),
                        entries.passing(receiver.filter),
                        step.seals(),
                        state.eras().at(step.previousIndex()),
                        state.eras().at(step.index()));
                context.sendToHub(receiver.server, feed);
                receiver.onSent(step.index(), feed.entries().length() + FeedTail.STEP_OVERHEAD_BYTES);
            } else {
                return;
            }
        }
    }

    private ToHub.FeedStart startFor(Receiver receiver) {
        var after = new Bookmark(context.group(), receiver.era, state.endOf(receiver.era));
        return new ToHub.FeedStart(
                context.group(), state.index(), state.closed(), state.eras().at(state.index()), after);
    }

    private static final class Receiver {
        private record Sent(long index, int bytes) {}

        final int server;
        private final Deque<Sent> unacknowledged = new ArrayDeque<>();
        FeedFilter filter;
        long era;
        long sentIndex;
        long unacknowledgedBytes;
        long heardAtMicros;

        Receiver(int server, FeedFilter filter) {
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
