package dev.hawser.net.channel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** A message, and a number that says what it is for. */
public record Tagged(int tag, byte[] message) {
    /** Frames a message that bypasses the {@link Outbox}, as {@link Framing#LENGTH_AND_TAG} does. */
    public ByteBuf toBuffer() {
        return Unpooled.wrappedBuffer(Unpooled.copyInt(message.length, tag), Unpooled.wrappedBuffer(message));
    }
}
