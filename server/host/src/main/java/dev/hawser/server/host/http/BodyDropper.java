package dev.hawser.server.host.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Throws away a body for which there is no room. Most callers read no answer until they have sent it all, so the refusal waits for that. */
final class BodyDropper extends ChannelInboundHandlerAdapter {
    private final Consumer<Channel> refuseAndClose;
    private @Nullable ChannelHandlerContext inBody;
    private boolean isDropping;

    BodyDropper(Consumer<Channel> refuseAndClose) {
        this.refuseAndClose = refuseAndClose;
    }

    /** Drops the body that is arriving, and tells whether it could. While an earlier request is served, the refusal would pass for its answer. */
    boolean tryDrop() {
        if (!isDropping && inBody != null && inBody.channel().config().isAutoRead()) {
            isDropping = true;
            // This makes the aggregator hand over what it has gathered.
            inBody.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
        }
        return isDropping;
    }

    /** Tells whether the request that it has passed on is cut short, and must be ignored. */
    boolean isDropping() {
        return isDropping;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        inBody = message instanceof LastHttpContent ? null : context;
        if (!isDropping) {
            context.fireChannelRead(message);
            return;
        }
        ReferenceCountUtil.release(message);
        if (inBody == null) {
            refuseAndClose.accept(context.channel());
        }
    }
}
