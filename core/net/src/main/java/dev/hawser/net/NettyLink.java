package dev.hawser.net;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.net.channel.Failures;
import dev.hawser.net.channel.Framing;
import dev.hawser.net.channel.Outbox;
import dev.hawser.net.channel.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A link over a channel, as the last handler of a pipeline that hands it whole messages.
 *
 * <p>Callers are expected to respect {@link #isCongested}. One that queues far beyond it loses the link.
 */
public final class NettyLink extends ChannelInboundHandlerAdapter implements Link {
    /** The largest message that a link carries. */
    public static final int MAX_MESSAGE_BYTES = 40 << 20;

    private static final long CONGESTED_ABOVE_BYTES = 512 << 10;
    private static final long DRAINED_BELOW_BYTES = 128 << 10;
    private static final long MAX_QUEUED_BYTES = 512 << 20;

    /**
     * Others may queue behind this process's turn, and would all wait for a packet that was lost. But Linux delays no acknowledgement for
     * longer than this, less a tick of its clock, and one delay must span a crowd's beat.
     */
    private static final int RESEND_MICROS = 44_000;

    /** A timer waits for the end of a nap, so this comes to two naps. */
    private static final int GATHER_MICROS = 3_000;

    private final NettyLoop loop;
    private final Outbox outbox;
    private @Nullable Listener listener;
    private @Nullable Channel channel;
    private @Nullable LongConsumer onUnsentBytes;
    private Object holder = "nobody yet";
    private long reportedBytes;
    private boolean reading = true;
    private long flushesAtMicros;
    private boolean isGathering;
    private boolean urgent;
    private boolean congested;
    private boolean closed;

    public NettyLink(NettyLoop loop, Framing framing) {
        this.loop = loop;
        this.outbox = new Outbox(this::postFlush, framing, this::afterFlush);
    }

    /** Names the listener, before the first message is read. */
    public void listen(Listener listener) {
        if (!closed) {
            this.listener = listener;
        }
    }

    /**
     * Names who is told how much memory the link holds for bytes that its socket has not taken. What has yet to be offered to the socket
     * is not reported. The last 64 KB can leave unnoticed, and are then reported as held until the next message is sent.
     */
    public void reportUnsentBytesTo(LongConsumer onUnsentBytes) {
        this.onUnsentBytes = onUnsentBytes;
    }

    /** Lets out what was queued, now that the channel is ready for messages. */
    public void startSending() {
        if (channel != null) {
            Sockets.resendAfter(channel, RESEND_MICROS);
            // A gateway sends far more packets than it gets, and those carry its acknowledgements.
            if (channel.parent() == null) {
                Sockets.spareAcks(channel, RESEND_MICROS);
            }
            setUrgent(urgent);
            outbox.sendTo(channel);
        }
    }

    @Override
    public void send(byte[] message) {
        if (closed) {
            return;
        }
        outbox.add(0, message);
        if (urgent && isGathering) {
            outbox.flush();
        }
        congested |= outbox.queuedBytes() > CONGESTED_ABOVE_BYTES;
        if (outbox.queuedBytes() > MAX_QUEUED_BYTES) {
            breakOff("the other end does not read what is sent");
        } else if (onUnsentBytes != null && channel != null && !channel.isWritable()) {
            reportUnsentBytes();
        }
    }

    @Override
    public void sendLent(Slice message) {
        if (!outbox.tryWriteNow(message)) {
            Link.super.sendLent(message);
        } else if (reportedBytes > 0 || !outbox.isKnownEmpty()) {
            reportUnsentBytes();
        }
    }

    @Override
    public String remoteAddress() {
        return channel != null && channel.remoteAddress() instanceof InetSocketAddress address
                ? NetUtil.toSocketAddressString(address)
                : Link.super.remoteAddress();
    }

    @Override
    public void belongsTo(Object holder) {
        this.holder = holder;
    }

    /** Returns whom the link belongs to. All links that have not been told have the same holder. */
    public Object holder() {
        return holder;
    }

    @Override
    public boolean isCongested() {
        return congested;
    }

    @Override
    public void setReading(boolean reading) {
        this.reading = reading;
        if (channel != null) {
            channel.config().setAutoRead(reading);
        }
    }

    @Override
    public void setUrgent(boolean urgent) {
        this.urgent = urgent;
        if (channel != null && loop.eventLoop() instanceof Lender shared) {
            shared.setUrgent(channel, urgent);
            if (urgent && isGathering) {
                outbox.flush();
            }
        }
    }

    /** On a crowded loop, a link that has just written gathers what follows for a moment, and saves a packet for each such message. */
    private void postFlush(Runnable flush) {
        if (loop.eventLoop() instanceof Lender shared && shared.isCrowded() && !urgent) {
            long nowMicros = loop.nowMicros();
            flushesAtMicros = Math.max(nowMicros, flushesAtMicros + GATHER_MICROS);
            if (flushesAtMicros > nowMicros) {
                isGathering = true;
                loop.schedule(flushesAtMicros - nowMicros, () -> {
                    isGathering = false;
                    flushesAtMicros = loop.nowMicros();
                    flush.run();
                });
                return;
            }
        }
        loop.executeFlush(flush);
    }

    @Override
    public void close() {
        listener = null;
        outbox.flush();
        closeChannel();
    }

    /** Breaks the link off and frees its buffers at once. An orderly end of TLS would keep them for seconds. */
    public void abort(String reason) {
        breakOff(reason);
        if (channel != null) {
            channel.unsafe().close(channel.voidPromise());
        }
    }

    /** Closes the link, and tells the listener why in a later task, as this may run within one of its own calls. */
    void breakOff(String reason) {
        if (!closed) {
            closeChannel();
            loop.execute(() -> {
                Listener told = listener;
                listener = null;
                if (told != null) {
                    told.onClosed(reason);
                }
            });
        }
    }

    private void closeChannel() {
        closed = true;
        outbox.clear();
        if (channel != null) {
            channel.close();
        }
        reportUnsentBytes();
    }

    private void reportUnsentBytes() {
        if (onUnsentBytes != null && channel != null) {
            ChannelOutboundBuffer written = channel.unsafe().outboundBuffer();
            reportedBytes = outbox.heldBytes() + (written == null ? 0 : written.totalPendingWriteBytes());
            onUnsentBytes.accept(reportedBytes);
        }
    }

    private void afterFlush() {
        reportUnsentBytes();
        if (congested && !closed && listener != null && outbox.queuedBytes() < DRAINED_BELOW_BYTES) {
            congested = false;
            listener.onDrained();
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        setReading(reading);
        if (closed) {
            closeChannel();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (!closed && listener != null) {
                listener.onMessage((byte[]) message);
            }
        } catch (MalformedException malformed) {
            breakOff(Failures.describe(malformed));
        } catch (Throwable bug) {
            loop.fail(bug);
            breakOff(Failures.describe(bug));
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!closed && listener != null) {
            listener.onBytes();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        outbox.flushSoon();
        if (outbox.queuedBytes() == 0 && context.channel().isWritable()) {
            reportUnsentBytes();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        breakOff("closed by the other end");
        reportUnsentBytes();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        String reason = "an error";
        try {
            reason = Failures.describe(failure);
        } finally {
            // A message may have been lost, so no later one may be read, even if there is no memory to say why.
            breakOff(reason);
        }
    }
}
