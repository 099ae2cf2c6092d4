package dev.hawser.bench.floor;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;

/**
 * A connection to or from a responder. Every message has the size of a small commit, and is answered by one like it.
 *
 * <pre>
 * [kind, 1 byte] [number, 8 bytes] [text in UTF-8, padded with zeros]
 * </pre>
 */
final class Wire implements Closeable {
    static final int MESSAGE_BYTES = 600;
    private static final int HEADER_BYTES = 1 + Long.BYTES;

    enum Kind {
        /** Asks the responder to connect to the followers that the text names. */
        LEAD,
        /** Asks it to answer once the message is on the disks of a majority. The number rises with each. */
        COMMIT,
        /** Asks for its clock, which is the number of the answer. */
        CLOCK
    }

    record Message(Kind kind, long number, String text) {
        ByteBuffer encode() {
            return ByteBuffer.allocate(MESSAGE_BYTES)
                    .put((byte) kind.ordinal())
                    .putLong(number)
                    .put(text.getBytes(StandardCharsets.UTF_8))
                    .clear();
        }
    }

    private final SocketChannel channel;
    private final ByteBuffer incoming = ByteBuffer.allocate(MESSAGE_BYTES);

    Wire(SocketChannel channel) throws IOException {
        this.channel = channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    }

    /** Connects to a {@code host:port}. */
    static Wire dial(String address) throws IOException {
        int colon = address.lastIndexOf(':');
        return new Wire(SocketChannel.open(
                new InetSocketAddress(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)))));
    }

    /** Has a selector say when there is something to read, after which reading no longer blocks. */
    void watchWith(Selector selector) throws IOException {
        channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
    }

    void send(Message message) throws IOException {
        for (ByteBuffer bytes = message.encode(); bytes.hasRemaining(); ) {
            channel.write(bytes);
        }
    }

    /** Reads once, and returns whether a whole message is there to be taken. */
    boolean read() throws IOException {
        if (channel.read(incoming) < 0) {
            throw new EOFException("the other end has closed the connection");
        }
        return !incoming.hasRemaining();
    }

    Message take() throws IOException {
        int kind = incoming.clear().get(0);
        if (kind < 0 || kind >= Kind.values().length) {
            throw new IOException("the other end is not measuring the floor");
        }
        var text = new String(incoming.array(), HEADER_BYTES, MESSAGE_BYTES - HEADER_BYTES, StandardCharsets.UTF_8);
        return new Message(Kind.values()[kind], incoming.getLong(1), text.trim());
    }

    Message receive() throws IOException {
        boolean whole = false;
        while (!whole) {
            whole = read();
        }
        return take();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
