package dev.hawser.net.channel;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;

/**
 * Has TCP acknowledge only every second packet of a steady stream.
 *
 * <p>Linux acknowledges each small packet as soon as it is read, unless the reader has lately answered one. Most of our
 * streams go one way, so half of all packets would carry nothing. The kernel forgets the request to wait whenever a wait
 * runs out, so it is repeated after a gap that may have been as long. After a longer one the wait is called off:
 * the gap may have been a loss, and the sender may then be able to send nothing more until it hears.
 */
final class SparingAcks extends ChannelInboundHandlerAdapter {
    /** A wait also runs out if two packets together are smaller than the largest lately. */
    private static final int READS_PER_REMINDER = 8;

    private final EpollSocketChannel channel;
    private final long gapNanos;
    private long readAtNanos;
    private int reads;
    private boolean sparing;

    SparingAcks(EpollSocketChannel channel, long gapNanos) {
        this.channel = channel;
        this.gapNanos = gapNanos;
        readAtNanos = System.nanoTime() - gapNanos;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        long nowNanos = System.nanoTime();
        boolean steady = nowNanos - readAtNanos < gapNanos;
        boolean mayBeForgotten = nowNanos - readAtNanos > gapNanos - gapNanos / 8 || ++reads % READS_PER_REMINDER == 0;
        readAtNanos = nowNanos;
        if (steady != sparing || (steady && mayBeForgotten)) {
            sparing = steady;
            try {
                channel.config().setTcpQuickAck(!steady);
            } catch (ChannelException closedMeanwhile) {
                // There is nothing left to acknowledge.
            }
        }
        context.fireChannelReadComplete();
    }
}
