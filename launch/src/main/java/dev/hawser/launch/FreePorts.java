package dev.hawser.launch;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds loopback ports to listen on. They lie below the range that systems hand to outgoing connections, so that a
 * stopped server's port is still free when it comes back.
 */
public final class FreePorts {
    private static final int FIRST = 10_000;
    private static final int COUNT = 22_000;
    private static final AtomicInteger CURSOR =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(COUNT));

    private FreePorts() {}

    /** Returns a {@code host:port} that is free now, and that this JVM has not been given lately. */
    public static String nextAddress() {
        for (int tried = 0; tried < COUNT; tried++) {
            int port = FIRST + Math.floorMod(CURSOR.getAndIncrement(), COUNT);
            if (isFree(port)) {
                return loopback(port);
            }
        }
        throw new IllegalStateException("No port from " + FIRST + " to " + (FIRST + COUNT) + " is free");
    }

    static String loopback(int port) {
        return "127.0.0.1:" + port;
    }

    private static boolean isFree(int port) {
        try (var probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return probe.isBound();
        } catch (IOException taken) {
            return false;
        }
    }
}
