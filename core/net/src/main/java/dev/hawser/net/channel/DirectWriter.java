package dev.hawser.net.channel;

import dev.hawser.kernel.bytes.Slice;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Writes a message straight to a native socket, past a pipeline that would not change its bytes.
 *
 * <p>A lane writes to hundreds of sockets in turn, so none of a channel's objects is in the processor's cache. The pipeline touches
 * over a dozen of them for each write, and this touches two.
 */
final class DirectWriter {
    private static final FastThreadLocal<ByteBuffer> BUFFERS = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            return ByteBuffer.allocateDirect(Framing.LENGTH.chunkBytes());
        }
    };

    private final Channel channel;
    private final Socket socket;
    private boolean channelMayHoldBytes = true;

    DirectWriter(Channel channel) {
        this.channel = channel;
        this.socket = (Socket) ((UnixChannel) channel).fd();
    }

    /** Must be told of each write through the pipeline, whose bytes it would otherwise overtake. */
    void notePipelineWrite() {
        channelMayHoldBytes = true;
    }

    boolean channelMayHoldBytes() {
        return channelMayHoldBytes;
    }

    /** Writes a message that fits into a chunk, after its length, and tells whether it did. What the socket leaves goes to the channel. */
    boolean tryWrite(Slice message) {
        if (channelMayHoldBytes) {
            ChannelOutboundBuffer held = channel.unsafe().outboundBuffer();
            channelMayHoldBytes = held == null || held.totalPendingWriteBytes() > 0;
        }
        // The number of a closed socket may already be another file's.
        if (channelMayHoldBytes || !socket.isOpen()) {
            return false;
        }
        ByteBuffer buffer = BUFFERS.get().clear();
        buffer.putInt(message.length())
                .put(message.array(), message.offset(), message.length())
                .flip();
        try {
            buffer.position(socket.send(buffer, 0, buffer.limit()));
        } catch (IOException broken) {
            // The pipeline's write fails too, and ends the link in the usual way.
            return false;
        }
        if (buffer.hasRemaining()) {
            notePipelineWrite();
            channel.writeAndFlush(
                    channel.alloc().ioBuffer(buffer.remaining()).writeBytes(buffer), channel.voidPromise());
        }
        return true;
    }
}
