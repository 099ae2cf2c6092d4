package dev.hawser.net.channel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The messages that wait for one channel. All that a pass of the loop adds leave in one write, with no timer.
 *
 * <p>Messages wait as the caller's arrays, and are copied to socket buffers a chunk at a time as the channel takes them.
 * So a slow reader pins a chunk or two of native memory, and an array sent to many readers is held once.
 */
public final class Outbox {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int MAX_CHUNKS_PER_FLUSH = 16;
    private static final int OVERHEAD_BYTES_PER_MESSAGE = 48;

    private final Executor loop;
    private final Framing framing;
    private final Runnable afterFlush;
    private final Runnable postedFlush = this::runPostedFlush;
    private final ArrayDeque<Tagged> queue = new ArrayDeque<>();
    private @Nullable Channel channel;
    private long queuedBytes;
    private boolean flushPosted;
    private boolean headStarted;
    private int headSentBytes;

    /**
     * Makes an empty outbox. Its owner bounds {@link #queuedBytes}, and calls {@link #flushSoon} when the channel becomes
     * writable.
     *
     * @param afterFlush runs after each flush that was posted
     */
    public Outbox(Executor loop, Framing framing, Runnable afterFlush) {
        this.loop = loop;
        this.framing = framing;
        this.afterFlush = afterFlush;
    }

    public void add(int tag, byte[] message) {
        queue.add(new Tagged(tag, message));
        queuedBytes += framing.headerBytes() + message.length;
        flushSoon();
    }

    public long queuedBytes() {
        return queuedBytes;
    }

    /** Returns about how much of the heap the queue takes. A message is held whole until its last byte has left. */
    public long heldBytes() {
        return queuedBytes + headSentBytes + (long) OVERHEAD_BYTES_PER_MESSAGE * queue.size();
    }

    /** Starts sending. Until now messages have only been queued. */
    public void sendTo(Channel channel) {
        this.channel = channel;
        flushSoon();
    }

    /** Drops the messages and forgets the channel. */
    public void clear() {
        channel = null;
        queue.clear();
        queuedBytes = 0;
        headStarted = false;
        headSentBytes = 0;
    }

    public void flushSoon() {
        if (!flushPosted && !queue.isEmpty() && channel != null && channel.isWritable()) {
            flushPosted = true;
            loop.execute(postedFlush);
        }
    }

    private void runPostedFlush() {
        flushPosted = false;
        flush();
        flushSoon();
        afterFlush.run();
    }

    /** Writes what the channel takes without waiting, up to a limit that lets other channels have their turn. */
    public void flush() {
        for (int chunks = 0; chunks < MAX_CHUNKS_PER_FLUSH; chunks++) {
            if (queue.isEmpty() || channel == null || !channel.isWritable()) {
                return;
            }
            if (framing == Framing.NONE) {
                writeWholeMessages(channel);
            } else {
                channel.writeAndFlush(nextChunk(channel.alloc()), channel.voidPromise());
            }
        }
    }

    private void writeWholeMessages(Channel to) {
        while (!queue.isEmpty() && to.isWritable()) {
            byte[] message = queue.remove().message();
            queuedBytes -= message.length;
            to.write(message, to.voidPromise());
        }
        to.flush();
    }

    private ByteBuf nextChunk(ByteBufAllocator allocator) {
        int size = (int) Math.min(queuedBytes, CHUNK_BYTES);
        ByteBuf chunk = allocator.ioBuffer(size);
        while (!queue.isEmpty() && (headStarted || size - chunk.writerIndex() >= framing.headerBytes())) {
            Tagged head = queue.element();
            if (!headStarted) {
                writeHeader(head, chunk);
            }
            int taken = Math.min(head.message().length - headSentBytes, size - chunk.writerIndex());
            chunk.writeBytes(head.message(), headSentBytes, taken);
            headSentBytes += taken;
            headStarted = headSentBytes < head.message().length;
            if (headStarted) {
                break;
            }
            headSentBytes = 0;
            queue.remove();
        }
        queuedBytes -= chunk.writerIndex();
        return chunk;
    }

    private void writeHeader(Tagged message, ByteBuf chunk) {
        chunk.writeInt(message.message().length);
        if (framing == Framing.LENGTH_AND_TAG) {
            chunk.writeInt(message.tag());
        }
    }
}
