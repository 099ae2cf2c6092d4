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
 * runs out, so it is repeated with each read. After a gap the wait is called off: the gap may have been a loss, and the
 * sender may then be able to send nothing more until it hears.
 */
final class SparingAcks extends ChannelInboundHandlerAdapter {
    private final EpollSocketChannel channel;
    private final long gapNanos;
    private long readAtNanos;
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
        readAtNanos = nowNanos;
        if (steady || sparing) {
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
