package dev.hawser.server;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.gateway.access.Authenticator;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One server. */
public final class Server {
    private Server() {}

    /** Makes a new cluster, by writing its first directory to one server's empty disk. */
    public static void found(Disk disk, Founding founding) throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Reads the disk, which blocks, and starts the server. */
    public static Server start(ServerSettings settings, World world, Authenticator authenticator) throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Returns the loops that serve sessions; none if this server is no gateway. */
    public List<Loop> lanes() {
        throw new UnsupportedOperationException();
    }

    /** Takes a process's link. Called on that lane's loop. */
    public Link.Listener accept(int lane, Link link) {
        throw new UnsupportedOperationException();
    }

    /** Tells whether the server has joined its cluster and caught up. Any thread may ask. */
    public boolean isReady() {
        throw new UnsupportedOperationException();
    }

    /** Hands over leadership, sends sessions elsewhere, and closes the files. Any thread may call it. */
    public CompletableFuture<Void> stop() {
        throw new UnsupportedOperationException();
    }

    /** Closes the files without a word to anyone. Any thread may call it. */
    public CompletableFuture<Void> halt() {
        throw new UnsupportedOperationException();
    }
}
