package dev.hawser.net;

import dev.hawser.net.channel.Sockets;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
    private static final List<Thread> ENDING = new ArrayList<>();
    private static final long END_WAIT_NANOS = 500_000_000;
    private static int started;

    static {
        // Netty would leave a listener with the JVM's flight recorder, which keeps a web application's class loader for
        // ever.
        System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
    }

    private ClientLoops() {}

    /** Returns the least used loop, which must be given back with {@link #release} and never closed. */
    public static synchronized NettyLoop acquire() {
        USERS.keySet().removeIf(NettyLoop::hasDied);
        NettyLoop loop = USERS.size() < MAX_LOOPS
                ? new NettyLoop(
                        "hawser-client-" + started++,
                        failure -> LOG.error("A client task failed", failure),
                        ClientExecutors.WORK)
                : Collections.min(USERS.entrySet(), Map.Entry.comparingByValue())
                        .getKey();
        USERS.merge(loop, 1, Integer::sum);
        ClientExecutors.keepIdleThreads(true);
        return loop;
    }

    /** Gives a loop back, without blocking. Tasks already given to it still run. */
    public static synchronized void release(NettyLoop loop) {
        if (USERS.computeIfPresent(loop, (unused, users) -> users == 1 ? null : users - 1) == null) {
            ENDING.removeIf(thread -> !thread.isAlive());
            loop.thread().ifPresent(ENDING::add);
            loop.execute(loop::close);
        }
        ClientExecutors.keepIdleThreads(!USERS.isEmpty());
    }

    /**
     * Waits a moment for the library's threads to end, if no client is left. A container looks for them as soon as an application has
     * stopped. It does not wait on one of those threads.
     */
    public static void awaitEndIfUnused() throws InterruptedException {
        List<Thread> threads = threadsOfNobody();
        long untilNanos = System.nanoTime() + END_WAIT_NANOS;
        if (threads.isEmpty() || threads.contains(Thread.currentThread())) {
            return;
        }
        for (Thread thread : threads) {
            TimeUnit.NANOSECONDS.timedJoin(thread, untilNanos - System.nanoTime());
        }
        if (!Sockets.HAS_IO_HANDLERS) {
            // Netty 4.1 starts a thread at a loop's end, which lives for a second, and for ever if its class loader
            // stops meanwhile.
            GlobalEventExecutor.INSTANCE.execute(() -> {});
            GlobalEventExecutor.INSTANCE.awaitInactivity(2, TimeUnit.SECONDS);
        }
    }

    private static synchronized List<Thread> threadsOfNobody() {
        return USERS.isEmpty()
                ? Stream.concat(ENDING.stream(), ClientExecutors.threads().stream())
                        .toList()
                : List.of();
    }

    private static int defaultMaxLoops() {
        return Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));
    }
}
