package dev.hawser.server.host.port;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.net.NettyLoop;
import java.util.List;

/**
 * Where a gateway takes its clients.
 *
 * @param loops each lane's loop; none on a server that is not a gateway
 */
public record Lanes(List<NettyLoop> loops, Acceptor acceptor) {
    /** Starts a session. */
    @FunctionalInterface
    public interface Acceptor {
        /** Is called on the lane's loop, to which the link belongs. */
        Link.Listener accept(int lane, Link link);
    }
}
