package dev.hawser.net.channel;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Writes a message straight to a native socket, past a pipeline that would do nothing to its bytes but encrypt them.
 *
 * <p>A lane writes to hundreds of sockets in turn, so none of a channel's objects is in the processor's cache, and the pipeline touches
 * over a dozen of them for each write. It is still used for whatever cannot be written at once.
 */
final class DirectWriter {
    private static final int PLAIN_BYTES = Framing.LENGTH.chunkBytes();
    /** The engine demands room for a full record, however little it is given. */
    private static final int ENCRYPTED_BYTES = 2 * PLAIN_BYTES;

    /** The JDK's cipher is quick only from heap to heap, and a socket takes only native memory. */
    private record Buffers(ByteBuffer plain, ByteBuffer encrypted, ByteBuffer outgoing) {}

    private static final FastThreadLocal<Buffers> BUFFERS = new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
            return new Buffers(
                    ByteBuffer.allocate(PLAIN_BYTES),
                    ByteBuffer.allocate(ENCRYPTED_BYTES),
                    ByteBuffer.allocateDirect(ENCRYPTED_BYTES));
        }
    };

    private final Channel channel;
    private final Socket socket;
    private final @Nullable SSLEngine engine;
    private final ChannelOutboundInvoker belowTls;
    private boolean channelMayHoldBytes = true;

    DirectWriter(Channel channel, @Nullable SslHandler tls) {
        this.channel = channel;
        this.socket = (Socket) ((UnixChannel) channel).fd();
        this.engine = tls == null ? null : tls.engine();
        this.belowTls = tls == null ? channel : channel.pipeline().context(tls);
    }

    /** Must be told of each write through the pipeline, whose bytes it would otherwise overtake. */
    void notePipelineWrite() {
        channelMayHoldBytes = true;
    }

    boolean channelMayHoldBytes() {
        return channelMayHoldBytes;
    }

    /** Tells whether it may be written to now. */
    boolean isClear() {
        // TLS has messages of its own, such as a change of keys, of which nobody tells this writer.
        if (channelMayHoldBytes || engine != null) {
            ChannelOutboundBuffer held = channel.unsafe().outboundBuffer();
            channelMayHoldBytes = held == null || held.totalPendingWriteBytes() > 0;
        }
        // The number of a closed socket may already be another file's.
        return !channelMayHoldBytes && socket.isOpen();
    }

    /** Returns the empty buffer whose bytes {@link #write} will send. */
    ByteBuffer begin() {
        return plainOf(BUFFERS.get()).clear();
    }

    private ByteBuffer plainOf(Buffers buffers) {
        return engine == null ? buffers.outgoing() : buffers.plain();
    }

    void write() {
        Buffers buffers = BUFFERS.get();
        ByteBuffer plain = plainOf(buffers).flip();
        try {
            ByteBuffer outgoing = engine == null ? plain : encrypt(engine, buffers);
            outgoing.position(socket.send(outgoing, 0, outgoing.limit()));
            passOnRest(outgoing, belowTls);
            passOnRest(plain, channel);
        } catch (IOException broken) {
            channel.pipeline().fireExceptionCaught(broken);
        }
    }

    /** Encrypts as much as the engine takes. It may stop early while it closes, or negotiates anew. */
    private static ByteBuffer encrypt(SSLEngine engine, Buffers buffers) throws SSLException {
        ByteBuffer encrypted = buffers.encrypted().clear();
        boolean getsOn = true;
        while (getsOn && buffers.plain().hasRemaining()) {
            getsOn = engine.wrap(buffers.plain(), encrypted).bytesProduced() > 0;
        }
        return buffers.outgoing().clear().put(encrypted.flip()).flip();
    }

    private void passOnRest(ByteBuffer bytes, ChannelOutboundInvoker to) {
        if (bytes.hasRemaining()) {
            notePipelineWrite();
            to.writeAndFlush(channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes), channel.voidPromise());
        }
    }
}
