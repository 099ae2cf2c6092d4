package dev.hawser.net.channel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** The four bytes with which a connection begins, inside TLS if that is used. The last is the framing's version. */
public enum Preamble {
    /** {@code HWC1}: a client that wants a gateway. */
    CLIENT(0x48574331),
    /** {@code HWP1}: another server. */
    PEER(0x48575031);

    public static final int BYTES = Integer.BYTES;

    private final int magic;

    Preamble(int magic) {
        this.magic = magic;
    }

    public int magic() {
        return magic;
    }

    public ByteBuf toBuffer() {
        return Unpooled.copyInt(magic);
    }
}
