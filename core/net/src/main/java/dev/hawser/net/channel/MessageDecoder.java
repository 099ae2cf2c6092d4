package dev.hawser.net.channel;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Cuts a channel's bytes into messages. A length is only a claim, so a message's array grows with the bytes that really
 * arrive. After a wrong length or a refusal it reports an exception, and ignores the rest.
 */
public final class MessageDecoder extends ChannelInboundHandlerAdapter {
    private static final byte[] EMPTY = {};

    /** So little is not worth dropping, and may be the start of a goodbye whose end TLS still holds. */
    private static final int SMALL_BYTES = 4 << 10;
    /** A server's claim is believed this far, so that an append is read into one array. Its greeting is held to a lower limit. */
    private static final int TRUSTED_BYTES = 1 << 20;

    private final Framing framing;
    private final int maxBytes;
    private int nextMaxBytes;

    private long header;
    private int headerFilled;
    private boolean refusal;
    private int length;
    private byte[] body = EMPTY;
    private int filled;
    private boolean failed;

    public MessageDecoder(Framing framing, int maxBytes) {
        this(framing, maxBytes, maxBytes);
    }

    /** Makes a decoder that holds a stranger's first message to a lower limit than the rest. */
    public MessageDecoder(Framing framing, int firstMaxBytes, int maxBytes) {
        this.framing = framing;
        this.nextMaxBytes = firstMaxBytes;
        this.maxBytes = maxBytes;
    }

    /** A closed channel keeps its handlers until the loop has read all its other sockets, and whoever closed it counts on the room. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel().closeFuture().addListener(closed -> {
            if (filled > SMALL_BYTES) {
                failed = true;
                body = EMPTY;
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws IOException {
        ByteBuf in = (ByteBuf) bytes;
        try {
            while (!failed && readHeader(in) && readBody(in)) {
                context.fireChannelRead(takeMessage());
            }
        } catch (IOException failure) {
            failed = true;
            throw failure;
        } finally {
            in.release();
        }
    }

    int heldBytes() {
        return body.length;
    }

    private boolean readHeader(ByteBuf in) throws ProtocolException {
        if (headerFilled == framing.headerBytes()) {
            return true;
        }
        for (; headerFilled < framing.headerBytes(); headerFilled++) {
            if (!in.isReadable()) {
                return false;
            }
            header = header << Byte.SIZE | in.readUnsignedByte();
        }
        int word = (int) (framing == Framing.LENGTH_AND_TAG ? header >>> Integer.SIZE : header);
        refusal = (word & Framing.REFUSAL_BIT) != 0;
        length = word & ~Framing.REFUSAL_BIT;
        int limit = refusal ? Framing.MAX_REFUSAL_BYTES : nextMaxBytes;
        if (length > limit) {
            throw new ProtocolException("the other end may not be Hawser: it announced a message of " + length
                    + " bytes, and the limit is " + limit);
        }
        return true;
    }

    private boolean readBody(ByteBuf in) {
        int arrived = Math.min(in.readableBytes(), length - filled);
        if (filled + arrived > body.length) {
            int leastBytes = framing == Framing.LENGTH_AND_TAG ? TRUSTED_BYTES : 0;
            body = Arrays.copyOf(
                    body, Math.min(length, Math.max(Math.max(filled + arrived, leastBytes), 2 * body.length)));
        }
        in.readBytes(body, filled, arrived);
        filled += arrived;
        return filled == length;
    }

    private Object takeMessage() throws TurnedAwayException {
        if (refusal) {
            throw new TurnedAwayException(new String(body, StandardCharsets.UTF_8));
        }
        Object message = framing == Framing.LENGTH_AND_TAG ? new Tagged((int) header, body) : body;
        body = EMPTY;
        filled = 0;
        headerFilled = 0;
        nextMaxBytes = maxBytes;
        return message;
    }
}
