package dev.hawser.net;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The loops that all clients in a JVM share. A lone client uses one thread, hundreds share a few, and a thread ends with
 * its last client. The system property {@code hawser.client.loops} sets the most threads.
 */
public final class ClientLoops {
    private static final Logger LOG = LoggerFactory.getLogger(ClientLoops.class);
    private static final int MAX_LOOPS = Math.max(1, Integer.getInteger("hawser.client.loops", defaultMaxLoops()));
    private static final Map<NettyLoop, Integer> USERS = new LinkedHashMap<>();
    private static int started;

    private ClientLoops() {}

    /** Returns the least used loop, which must be given back with {@link #release} and never closed. */
    public static synchronized NettyLoop acquire() {
        USERS.keySet().removeIf(NettyLoop::hasDied);
        NettyLoop loop = USERS.size() < MAX_LOOPS
                ? new NettyLoop("hawser-client-" + started++, failure -> LOG.error("A client task failed", failure))
                : Collections.min(USERS.entrySet(), Map.Entry.comparingByValue())
                        .getKey();
        USERS.merge(loop, 1, Integer::sum);
        return loop;
    }

    /** Gives a loop back, without blocking. Tasks already given to it still run. */
    public static synchronized void release(NettyLoop loop) {
        if (USERS.computeIfPresent(loop, (unused, users) -> users == 1 ? null : users - 1) == null) {
            loop.execute(loop::close);
        }
    }

    private static int defaultMaxLoops() {
        return Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));
    }
}
