package dev.hawser.server.store.feed;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.log.FeedStep;
import dev.hawser.server.store.safety.GroupState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the feed to the hubs that follow this group. A hub costs two numbers here, however far behind it is. */
public final class Feeds {
    /** A hub that catches up puts this much ahead of the votes in the server's network, and a rewind sends it again. */
    private static final int WINDOW_BYTES = 1 << 20;

    private static final long LAPSE_MICROS = Micros.ofSeconds(2);

    private final GroupContext context;
    private final GroupState state;
    private final FeedTail tail;
    private final Supplier<ClosedTimes> pledge;
    private final Map<Integer, Follower> followers = new LinkedHashMap<>();

    /** As a rule all hubs are due the same step, so it is encoded once. */
    private @Nullable EncodedStep lastSent;

    /** The pledge gives the closed times for the newest step, which may be later than those that it logged. */
    public Feeds(GroupContext context, GroupState state, FeedTail tail, Supplier<ClosedTimes> pledge) {
        this.pledge = pledge;
        this.context = context;
        this.state = state;
        this.tail = tail;
    }

    public void onFollow(int server, ToGroup.Follow follow) {
        Follower follower = followers.get(server);
        if (follower == null || follow.rewind() || follow.index() == 0) {
            follower = new Follower(server);
            followers.put(server, follower);
        }
        follower.acknowledged = Math.max(follower.acknowledged, follow.index());
        follower.sent = Math.max(follower.sent, follow.index());
        follower.heardAtMicros = context.nowMicros();
        send(follower);
    }

    public void onApplied() {
        followers.values().forEach(this::send);
    }

    public void dropLapsed() {
        followers.values().removeIf(follower -> context.nowMicros() - follower.heardAtMicros > LAPSE_MICROS);
    }

    private void send(Follower follower) {
        while (follower.sent < state.index()) {
            FeedStep step = follower.sent == 0 ? null : tail.after(follower.sent);
            if (step == null) {
                context.sendToHub(follower.server, new ToHub.FeedStart(context.group(), state.index(), state.closed()));
                follower.sent = state.index();
                follower.acknowledged = state.index();
            } else if (tail.bytesAfter(follower.acknowledged) - tail.bytesAfter(follower.sent) < WINDOW_BYTES) {
                context.sendToHub(follower.server, messageOf(step));
                follower.sent = step.index();
            } else {
                return;
            }
        }
    }

    private Message messageOf(FeedStep step) {
        if (lastSent == null || lastSent.index() != step.index()) {
            ClosedTimes closed = step.index() == state.index() ? pledge.get() : step.closed();
            var feed = new ToHub.Feed(
                    context.group(), step.previousIndex(), step.index(), closed, Slice.of(step.entries()));
            lastSent = new EncodedStep(step.index(), context.courier().circular(feed));
        }
        return lastSent.message();
    }

    private record EncodedStep(long index, Message message) {}

    private static final class Follower {
        final int server;
        long sent;
        long acknowledged;
        long heardAtMicros;

        Follower(int server) {
            this.server = server;
        }
    }
}
