package dev.hawser.rig;

import dev.hawser.launch.FreePorts;
import dev.hawser.net.channel.Addresses;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.UnaryOperator;

/**
 * Carries TCP connections on loopback, and can go silent as a broken network does: while a valve is shut nothing passes
 * that way, not even the news that a connection has ended. What was sent meanwhile arrives late, as TCP would resend it.
 * New connections wait too, except that in a {@linkplain Network#ragged ragged} network every other one is made at once.
 */
public final class Proxy implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int THROTTLED_BYTES = 512;

    private final String address;
    private final String target;
    private final UnaryOperator<InputStream> filter;
    private final boolean letsSomeConnect;
    private final ServerSocket listener;
    private final Valve forward = new Valve();
    private final Valve backward = new Valve();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newCachedThreadPool(body -> {
        var thread = new Thread(body, "proxy");
        thread.setDaemon(true);
        return thread;
    });

    private volatile int bytesPerSecond;

    public Proxy(String target) {
        this(target, UnaryOperator.identity());
    }

    /** Starts a proxy that passes what each connection sends to the target through a filter. */
    public Proxy(String target, UnaryOperator<InputStream> filter) {
        this(FreePorts.nextAddress(), target, filter, false);
    }

    Proxy(String address, String target, UnaryOperator<InputStream> filter, boolean letsSomeConnect) {
        this.letsSomeConnect = letsSomeConnect;
        this.address = address;
        this.target = target;
        this.filter = filter;
        try {
            listener = new ServerSocket();
            listener.bind(resolve(address));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        threads.execute(this::accept);
    }

    public String address() {
        return address;
    }

    /** Returns the valve on what is sent to the target. */
    public Valve forward() {
        return forward;
    }

    /** Returns the valve on what the target sends back. */
    public Valve backward() {
        return backward;
    }

    /** Limits what each connection carries in each direction. With 0 there is no limit. */
    public void throttle(int bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Breaks the present connections, and loses what is held in them. */
    public void reset() {
        sockets.forEach(this::discard);
    }

    @Override
    public void close() {
        closeQuietly(listener);
        threads.shutdownNow();
        reset();
    }

    private void accept() {
        try {
            for (int count = 1; !listener.isClosed(); count++) {
                Socket caller = listener.accept();
                boolean connectsAtOnce = letsSomeConnect && count % 2 == 0;
                sockets.add(caller);
                threads.execute(() -> carry(caller, connectsAtOnce));
            }
        } catch (IOException | RejectedExecutionException closed) {
            reset();
        }
    }

    private void carry(Socket caller, boolean connectsAtOnce) {
        var callee = new Socket();
        sockets.add(callee);
        try {
            if (!connectsAtOnce) {
                forward.awaitOpen();
            }
            callee.connect(resolve(target));
            threads.execute(() -> pump(callee, caller, backward, UnaryOperator.identity()));
            pump(caller, callee, forward, filter);
        } catch (IOException | InterruptedException | RejectedExecutionException ended) {
            discard(caller);
            discard(callee);
        }
    }

    private void pump(Socket from, Socket to, Valve valve, UnaryOperator<InputStream> through) {
        try {
            to.setTcpNoDelay(true);
            InputStream in = through.apply(from.getInputStream());
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int count = 0; count >= 0; ) {
                to.getOutputStream().write(buffer, 0, count);
                int rate = bytesPerSecond;
                count = readOrEnd(in, buffer, rate == 0 ? BUFFER_BYTES : THROTTLED_BYTES);
                if (rate > 0) {
                    Waits.sleep(Duration.ofSeconds(count).dividedBy(rate));
                }
                valve.awaitOpen();
            }
        } catch (IOException | InterruptedException ended) {
            // The connection is over in any case.
        }
        discard(from);
        discard(to);
    }

    private static int readOrEnd(InputStream in, byte[] buffer, int most) {
        try {
            return in.read(buffer, 0, most);
        } catch (IOException broken) {
            return -1;
        }
    }

    private void discard(Socket socket) {
        sockets.remove(socket);
        closeQuietly(socket);
    }

    private static void closeQuietly(Closeable socket) {
        try {
            socket.close();
        } catch (IOException alreadyBroken) {
            // Nothing is left to release.
        }
    }

    private static InetSocketAddress resolve(String address) {
        InetSocketAddress parsed = Addresses.parse(address);
        return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    }
}
