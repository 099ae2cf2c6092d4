package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.Replica;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.feed.Feeds;
import dev.hawser.server.store.safety.GroupState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Sends votes by way of the follower that feeds their gateway, so that a batch costs the leader a packet for each follower, and not for
 * each gateway. Such a vote could as well have been sent directly, so to its lane it is only one that the network has delayed.
 *
 * <p>Commits are announced at once meanwhile, and the votes share that packet.
 */
final class VoteRoutes {
    private static final int LAPSE_TICKS = 3;
    private static final int USUAL_BYTES = 256;

    private final GroupContext context;
    private final GroupState state;
    private final Feeds feeds;
    private final Replica replica;
    private final Map<Integer, Route> byGateway = new LinkedHashMap<>();
    private final Map<Mailbox, ByteWriter> gathered = new LinkedHashMap<>();

    private static final class Route {
        final int follower;
        /** The votes on steps that the hub is not known to have passed. */
        final Deque<ToGroup.PassOn> underWay = new ArrayDeque<>();

        long heardAtMicros;

        Route(int follower) {
            this.follower = follower;
        }

        void acknowledge(long index) {
            while (!underWay.isEmpty() && underWay.element().index() < index) {
                underWay.remove();
            }
        }
    }

    VoteRoutes(GroupContext context, GroupState state, Feeds feeds, Replica replica) {
        this.replica = replica;
        this.feeds = feeds;
        this.context = context;
        this.state = state;
    }

    void send(Mailbox lane, ToLane voted) {
        if (byGateway.isEmpty() || !byGateway.containsKey(lane.server())) {
            feeds.onAwaitedAt(lane.server());
            context.courier().send(lane, voted);
            return;
        }
        if (gathered.isEmpty()) {
            context.loop().execute(this::flush);
        }
        voted.write(gathered.computeIfAbsent(lane, unused -> new ByteWriter(USUAL_BYTES)));
    }

    /** Sends the followers the votes that have been gathered. */
    void flush() {
        gathered.forEach((lane, votes) -> {
            Route route = Objects.requireNonNull(byGateway.get(lane.server()));
            var passOn = new ToGroup.PassOn(state.index(), lane.server(), lane.number(), votes.toSlice());
            route.underWay.add(passOn);
            context.sendToReplica(route.follower, passOn);
        });
        gathered.clear();
    }

    /** Hears which replica feeds a gateway, and how far. */
    void onFedBy(int gateway, int source, long index) {
        Route route = byGateway.get(gateway);
        if (route != null) {
            route.acknowledge(index);
            if (route.follower != source) {
                drop(gateway);
            }
        }
        if (source != context.courier().self()) {
            byGateway.computeIfAbsent(gateway, unused -> new Route(source)).heardAtMicros = context.nowMicros();
        }
    }

    void tick() {
        long sinceMicros = context.nowMicros() - context.paths().silence().microsOf(LAPSE_TICKS);
        new LinkedHashMap<>(byGateway).forEach((gateway, route) -> {
            if (route.heardAtMicros < sinceMicros) {
                drop(gateway);
            }
        });
        replica.announceCommits(!byGateway.isEmpty());
    }

    /** The follower may be dead, so the votes that it may still hold are sent again. */
    private void drop(int gateway) {
        flush();
        for (ToGroup.PassOn votes : Objects.requireNonNull(byGateway.remove(gateway)).underWay) {
            votes.sendBy(context.courier());
        }
    }
}
