package dev.hawser.bench.floor;

import dev.hawser.bench.floor.Wire.Kind;
import dev.hawser.bench.floor.Wire.Message;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs beside a store, and plays a replica that has nothing to do but its packets and its fsync. Each connection has a
 * thread, and is a follower's unless it has been told to lead.
 */
public final class FloorResponder implements Closeable {
    private static final int BLOCK_BYTES = 4_096;
    private static final int BLOCKS = 1_024;

    private final ServerSocketChannel listener;
    private final FileChannel log;
    private final AtomicLong writes = new AtomicLong();

    /** Takes a folder on the disk that the store uses. */
    public FloorResponder(InetSocketAddress address, Path folder) throws IOException {
        Path file = Files.createTempFile(Files.createDirectories(folder), "floor", ".log");
        log = FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
        // Like the write-ahead log, it is written out beforehand, so that a sync need not update the file's size.
        log.write(ByteBuffer.allocate(BLOCKS * BLOCK_BYTES));
        log.force(true);
        listener = ServerSocketChannel.open().bind(address, BLOCKS);
    }

    public int port() {
        return listener.socket().getLocalPort();
    }

    /** Answers probes until it is closed. */
    public void serve() {
        try {
            while (true) {
                SocketChannel accepted = listener.accept();
                var thread = new Thread(() -> serve(accepted), "floor-responder");
                thread.setDaemon(true);
                thread.start();
            }
        } catch (IOException closed) {
            // There is nothing more to accept.
        }
    }

    @Override
    public void close() throws IOException {
        try (log) {
            listener.close();
        }
    }

    private void serve(SocketChannel accepted) {
        try (var peer = new Wire(accepted);
                var followers = new Followers()) {
            while (true) {
                peer.send(answer(peer.receive(), followers));
            }
        } catch (IOException ended) {
            // A probe that is done closes its connection, and one that is not sees that this one has been closed.
        }
    }

    private Message answer(Message message, Followers followers) throws IOException {
        switch (message.kind()) {
            case LEAD -> followers.dial(message.text());
            case COMMIT -> {
                followers.send(message);
                log.write(message.encode(), writes.getAndIncrement() % BLOCKS * BLOCK_BYTES);
                log.force(false);
                followers.awaitMajority(message.number());
            }
            case CLOCK -> {
                return new Message(Kind.CLOCK, System.nanoTime(), "");
            }
        }
        return message;
    }

    private static final class Followers implements Closeable {
        private final Selector selector = Selector.open();
        private final List<Wire> wires = new ArrayList<>();

        Followers() throws IOException {}

        void dial(String addresses) throws IOException {
            for (String address : addresses.lines().toList()) {
                Wire wire = Wire.dial(address);
                wires.add(wire);
                wire.watchWith(selector);
            }
        }

        void send(Message message) throws IOException {
            for (Wire wire : wires) {
                wire.send(message);
            }
        }

        /** The leader is one of the majority. A slower follower's answers to earlier messages are passed over. */
        void awaitMajority(long number) throws IOException {
            for (int missing = (wires.size() + 1) / 2; missing > 0; ) {
                selector.select();
                for (SelectionKey key : selector.selectedKeys()) {
                    var wire = (Wire) key.attachment();
                    if (wire.read() && wire.take().number() == number) {
                        missing--;
                    }
                }
                selector.selectedKeys().clear();
            }
        }

        @Override
        public void close() throws IOException {
            try (selector) {
                for (Wire wire : wires) {
                    wire.close();
                }
            }
        }
    }
}
