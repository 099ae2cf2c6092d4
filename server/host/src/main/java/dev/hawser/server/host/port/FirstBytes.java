package dev.hawser.server.host.port;

import dev.hawser.net.channel.Failures;
import dev.hawser.net.channel.Preamble;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for a channel's next four bytes, lets them decide its handlers, and steps aside. */
final class FirstBytes extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(FirstBytes.class);

    private final Consumer<ByteBuf> decide;

    /** Makes a handler for the end of a pipeline. What {@code decide} leaves unread goes to the handlers that it adds. */
    FirstBytes(Consumer<ByteBuf> decide) {
        this.decide = decide;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() >= Preamble.BYTES) {
            decide.accept(in);
            context.pipeline().remove(this);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        LOG.debug("Dropped {}: {}", context.channel().remoteAddress(), Failures.describe(failure));
        context.close();
    }
}
