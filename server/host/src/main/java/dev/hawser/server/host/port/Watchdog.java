package dev.hawser.server.host.port;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the bytes of an accepted connection, whatever their framing, and ends it if it holds resources without
 * getting anywhere: a first message that is late or large, or a later one that drips.
 */
final class Watchdog extends ChannelInboundHandlerAdapter {
    /** Room for a hello with a large token, and a bookmark for every group. */
    static final int MAX_FIRST_MESSAGE_BYTES = 23 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
    private static final int MIN_BYTES_PER_PERIOD = 16 << 10;
    private static final int UNCOUNTED_PARTIAL_BYTES = 4 << 10;

    /** They count as one holder, or a crowd of them could make an identity's large message give way. */
    private static final Object STRANGERS = new Object();

    private static final Object GIVE_WAY = new Object();

    private final Channel channel;
    private final PortQuota quota;
    private final int lane;
    private final Duration patience;
    private @Nullable Future<?> check;
    private boolean stranger = true;
    private int maxStrangerBytes = 2 * MAX_FIRST_MESSAGE_BYTES;
    private boolean awaitsBody;
    private long messages;
    private long partialBytes;

    /** Unlike the partial bytes, these include what came after a message in the same read. Some may be framing. */
    private long heldBytes;

    private int lastReadBytes;
    private boolean counted;
    private BooleanSupplier tryDrop = () -> false;
    private boolean isDropping;
    private Supplier<Object> holder = () -> STRANGERS;

    Watchdog(Channel channel, PortQuota quota, int lane, Duration patience) {
        this.channel = channel;
        this.quota = quota;
        this.lane = lane;
        this.patience = patience;
    }

    /** Has the connection let go of its half-received message, if need be by closing. Any thread may call it. */
    static void giveWay(Channel channel) {
        channel.pipeline().fireUserEventTriggered(GIVE_WAY);
    }

    /** Takes what tries to drop a half-received message, and the rest of it as that comes. */
    void dropMessagesBy(BooleanSupplier tryDrop) {
        this.tryDrop = tryDrop;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!GIVE_WAY.equals(event)) {
            context.fireUserEventTriggered(event);
        } else if (counted && tryDrop.getAsBoolean()) {
            isDropping = true;
            releaseCountedBytes();
        } else if (counted) {
            channel.close();
        }
    }

    void chargeTo(Supplier<Object> holder) {
        this.holder = holder;
    }

    /** Makes room for what a protocol sends ahead of its first message. */
    void allowPreface(int bytes) {
        maxStrangerBytes += bytes;
    }

    /** Makes room for the body of a first request, which may come as slowly as a later message. */
    void allowBody(int bytes) {
        allowPreface(bytes);
        awaitsBody = true;
    }

    /** Is told of each whole message. */
    void onMessage(int bytes) {
        messages++;
        partialBytes = 0;
        heldBytes = Math.max(0, Math.min(heldBytes - bytes, lastReadBytes));
        releaseCountedBytes();
        if (stranger) {
            stranger = false;
            quota.removeStranger(channel);
        }
    }

    /** Is told of whole frames that are not messages, such as pings. */
    void onControlFrame(int bytes) {
        if (!stranger) {
            partialBytes = Math.max(0, partialBytes - bytes);
            heldBytes = Math.max(0, heldBytes - bytes);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        quota.addStranger(channel);
        checkLater();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        onMessage(Integer.MAX_VALUE);
        quota.leaveLane(lane);
        if (check != null) {
            check.cancel(false);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        lastReadBytes = ((ByteBuf) bytes).readableBytes();
        partialBytes += lastReadBytes;
        heldBytes += lastReadBytes;
        context.fireChannelRead(bytes);
        if (heldBytes > UNCOUNTED_PARTIAL_BYTES && !isDropping) {
            counted = true;
            quota.partialMessages().grow(channel, holder.get(), heldBytes);
        }
        if (partialBytes == 0) {
            return;
        }
        if (stranger && partialBytes > maxStrangerBytes) {
            drop("its first message is too large");
            return;
        }
        if (check == null) {
            checkLater();
        }
    }

    private void releaseCountedBytes() {
        if (counted) {
            quota.partialMessages().end(channel);
            counted = false;
        }
    }

    private void checkLater() {
        long messagesThen = messages;
        long bytesThen = partialBytes;
        check = channel.eventLoop()
                .schedule(() -> checkProgress(messagesThen, bytesThen), patience.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void checkProgress(long messagesThen, long bytesThen) {
        check = null;
        if (stranger && !awaitsBody) {
            drop("it sent no whole message in time");
        } else if (partialBytes > 0) {
            boolean heldBack = !channel.config().isAutoRead();
            if (heldBack || messages > messagesThen || partialBytes - bytesThen >= MIN_BYTES_PER_PERIOD) {
                checkLater();
            } else {
                drop("a message arrives too slowly");
            }
        }
    }

    private void drop(String reason) {
        LOG.debug("Dropped {}: {}", channel.remoteAddress(), reason);
        channel.close();
    }
}
