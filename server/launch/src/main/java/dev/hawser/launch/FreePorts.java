package dev.hawser.launch;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Finds loopback ports to listen on. They lie below the range that systems hand to outgoing connections, so that a
 * stopped server's port is still free when it comes back. Other JVMs that use this class keep off them too, for as
 * long as this one lives: each locks, in a file that all share, the byte whose position is the port.
 */
public final class FreePorts {
    private static final int FIRST = 10_000;
    private static final int USUAL_COUNT = 22_000;
    private static final int LEAST_COUNT = 1_000;
    private static final int COUNT = countBelowOutgoingPorts();
    private static final AtomicInteger CURSOR =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(COUNT));
    private static final @Nullable FileChannel RESERVATIONS = openReservations();

    private FreePorts() {}

    /** Returns a {@code host:port} that is free now, and that this JVM has not been given lately. */
    public static String nextAddress() {
        for (int tried = 0; tried < COUNT; tried++) {
            int port = FIRST + Math.floorMod(CURSOR.getAndIncrement(), COUNT);
            if (reserve(port) && isFree(port)) {
                return loopback(port);
            }
        }
        throw new IllegalStateException("No port from " + FIRST + " to " + (FIRST + COUNT) + " is free");
    }

    static String loopback(int port) {
        return "127.0.0.1:" + port;
    }

    /** Linux usually starts outgoing ports at 32768, but some machines are set to start them much lower. */
    private static int countBelowOutgoingPorts() {
        try (var range = new Scanner(Path.of("/proc/sys/net/ipv4/ip_local_port_range"), StandardCharsets.US_ASCII)) {
            int count = range.hasNextInt() ? range.nextInt() - FIRST : USUAL_COUNT;
            return count >= LEAST_COUNT ? Math.min(count, USUAL_COUNT) : USUAL_COUNT;
        } catch (IOException notLinux) {
            return USUAL_COUNT;
        }
    }

    private static @Nullable FileChannel openReservations() {
        Path file = Path.of(System.getProperty("java.io.tmpdir"), "hawser-ports-" + System.getProperty("user.name"));
        try {
            return FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
        } catch (IOException unwritable) {
            return null;
        }
    }

    /** Returns false only if another JVM is known to have the port. */
    private static boolean reserve(int port) {
        try {
            return RESERVATIONS == null || RESERVATIONS.tryLock(port, 1, false) != null;
        } catch (OverlappingFileLockException | IOException oursAlreadyOrNoLocks) {
            return true;
        }
    }

    private static boolean isFree(int port) {
        try (var probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return probe.isBound();
        } catch (IOException taken) {
            return false;
        }
    }
}
