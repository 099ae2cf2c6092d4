package dev.hawser.net.channel;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;

/** How messages are told apart on a channel. Numbers are big-endian. */
public enum Framing {
    /** Each message follows its four-byte length. */
    LENGTH(Integer.BYTES, 64 << 10),
    /** Each message follows its four-byte length and a four-byte tag, and is read as a {@link Tagged}. */
    LENGTH_AND_TAG(2 * Integer.BYTES, 256 << 10),
    /** The pipeline takes whole messages as arrays and frames them itself. */
    NONE(0, 64 << 10);

    /** Set in a length, marks the last words of a server that turns the connection away: a reason in UTF-8. */
    static final int REFUSAL_BIT = 1 << 31;

    static final int MAX_REFUSAL_BYTES = 4096;

    private final int headerBytes;

    private final int chunkBytes;

    Framing(int headerBytes, int chunkBytes) {
        this.headerBytes = headerBytes;
        this.chunkBytes = chunkBytes;
    }

    /** Returns the most that one write takes. Servers get more than clients, thousands of whom may each pin a chunk by not reading. */
    int chunkBytes() {
        return chunkBytes;
    }

    int headerBytes() {
        return headerBytes;
    }

    /** Tells the other end why it is turned away, and closes the channel. */
    public void refuse(Channel channel, String reason) {
        byte[] text = reason.getBytes(StandardCharsets.UTF_8);
        int length = Math.min(text.length, MAX_REFUSAL_BYTES);
        channel.writeAndFlush(Unpooled.buffer()
                .writeInt(REFUSAL_BIT | length)
                .writeZero(headerBytes - Integer.BYTES)
                .writeBytes(text, 0, length));
        channel.close();
    }
}
