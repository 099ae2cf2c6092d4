package dev.hawser.audit.fault;

import dev.hawser.audit.client.Waits;
import dev.hawser.launch.FreePorts;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Loopback proxies between named nodes. A cut holds back the bytes that go one way, as a dead cable does, and they arrive
 * late if the connection outlives it.
 */
public final class Network implements AutoCloseable {
    private record Way(String from, String to) {}

    /** The wire format has a client send these bytes, a packet's length, and then the kind of its hello. */
    private static final String CLIENT_GREETING = "HWC1";

    private static final int KIND_OFFSET = 8;
    private static final byte SHORTCUT_HELLO = 13;

    private final AtomicLong shortcuts = new AtomicLong();
    private final Set<Way> cut = ConcurrentHashMap.newKeySet();
    private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();

    public static String server(int id) {
        return "server" + id;
    }

    /** Returns the address at which {@code from} reaches {@code to}, which listens at {@code address}. */
    public String route(String from, String to, String address) {
        String front = FreePorts.nextAddress();
        routeFrom(front, from, to, address);
        return front;
    }

    /** Returns how many shortcuts clients have dialled. Those inside TLS cannot be told. */
    public long shortcuts() {
        return shortcuts.get();
    }

    void routeFrom(String front, String from, String to, String address) {
        try {
            ServerSocket listener = new ServerSocket();
            sockets.add(listener);
            listener.bind(parse(front));
            Waits.inBackground("proxy", () -> accept(listener, new Way(from, to), address));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void cutOneWay(Collection<String> senders, Collection<String> receivers) {
        senders.forEach(from -> receivers.forEach(to -> cut.add(new Way(from, to))));
    }

    void cut(Collection<String> side, Collection<String> otherSide) {
        cutOneWay(side, otherSide);
        cutOneWay(otherSide, side);
    }

    void heal(Collection<String> side, Collection<String> otherSide) {
        for (String one : side) {
            for (String other : otherSide) {
                cut.remove(new Way(one, other));
                cut.remove(new Way(other, one));
            }
        }
    }

    private void accept(ServerSocket listener, Way way, String address) {
        while (!listener.isClosed()) {
            Socket far = new Socket();
            Socket near = null;
            try {
                near = listener.accept();
                far.connect(parse(address));
                pump(near, far, way);
                pump(far, near, new Way(way.to, way.from));
            } catch (IOException e) {
                drop(far);
                if (near != null) {
                    drop(near);
                }
            }
        }
    }

    private void pump(Socket source, Socket sink, Way way) throws IOException {
        sockets.add(source);
        sink.setTcpNoDelay(true);
        InputStream in = source.getInputStream();
        OutputStream out = sink.getOutputStream();
        Waits.inBackground("pump", () -> {
            byte[] bytes = new byte[32 * 1024];
            ByteBuffer opening = ByteBuffer.allocate(KIND_OFFSET + 1);
            try {
                for (int count = in.read(bytes); count >= 0; count = in.read(bytes)) {
                    awaitOpen(way);
                    out.write(bytes, 0, count);
                    if (opening.hasRemaining()) {
                        opening.put(bytes, 0, Math.min(count, opening.remaining()));
                        countIfShortcut(opening.array());
                    }
                }
            } catch (IOException e) {
                // A reset is passed on as any other end is.
            }
            awaitOpen(way);
            drop(source);
            drop(sink);
        });
    }

    private void countIfShortcut(byte[] opening) {
        if (opening[KIND_OFFSET] == SHORTCUT_HELLO
                && new String(opening, StandardCharsets.ISO_8859_1).startsWith(CLIENT_GREETING)) {
            shortcuts.incrementAndGet();
        }
    }

    private void awaitOpen(Way way) {
        while (cut.contains(way)) {
            Waits.sleep(10);
        }
    }

    private void drop(Closeable socket) {
        sockets.remove(socket);
        try {
            socket.close();
        } catch (IOException e) {
            // It is gone either way.
        }
    }

    private static InetSocketAddress parse(String address) {
        int colon = address.lastIndexOf(':');
        return new InetSocketAddress(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    }

    @Override
    public void close() {
        cut.clear();
        sockets.forEach(this::drop);
    }
}
