package dev.hawser.server.host.port;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.net.NettyLoop;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Where a gateway takes its clients.
 *
 * @param loops each lane's loop; none on a server that is not a gateway
 * @param isPredecessor tells whether the cluster has all the commits of another, whose clients may then move over
 */
public record Lanes(List<NettyLoop> loops, Acceptor acceptor, LongPredicate isPredecessor) {
    public Lanes(List<NettyLoop> loops, Acceptor acceptor) {
        this(loops, acceptor, cluster -> false);
    }

    /** Starts a session. */
    @FunctionalInterface
    public interface Acceptor {
        /** Is called on the lane's loop, to which the link belongs. */
        Link.Listener accept(int lane, Link link);
    }
}
