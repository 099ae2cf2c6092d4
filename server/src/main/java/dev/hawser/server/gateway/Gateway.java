package dev.hawser.server.gateway;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Leaders;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves processes: one hub that follows groups, and one lane of sessions on each of some loops. */
public final class Gateway {
    /** Makes a gateway that does nothing until it is started. The hub's loop may also be a lane's. */
    public Gateway(
            GatewaySettings settings,
            Mesh mesh,
            ClusterClock clock,
            Leaders leaders,
            Authenticator authenticator,
            Loop hubLoop,
            List<Loop> laneLoops) {}

    /** Starts the hub and the lanes, each on its loop. Any thread may call it. */
    public void start() {}

    /** Starts a session on a new link. It is called on the lane's loop, which the link belongs to. */
    public Link.Listener accept(int lane, Link link) {
        throw new UnsupportedOperationException();
    }

    /** Tells whether new sessions are welcome. Any thread may call it. */
    public boolean isReady() {
        return false;
    }

    /** Lets commits in flight finish, and sends every process elsewhere. Any thread may call it. */
    public CompletableFuture<Void> drain() {
        return CompletableFuture.completedFuture(null);
    }

    /** Gathers a report from the hub and the lanes, and completes on one of their loops. Any thread may call it. */
    public CompletableFuture<GatewayReport> report() {
        throw new UnsupportedOperationException();
    }
}
