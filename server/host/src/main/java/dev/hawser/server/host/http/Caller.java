package dev.hawser.server.host.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.DefaultChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The other end of an HTTP connection.
 *
 * @param unread is told how many bytes wait for the caller to read them, and may close the connection to make room
 * @param head is that of the request which is being served
 * @param onDismissal is run if the gateway ends the session behind the request, as when its token expires
 */
record Caller(
        Channel channel, HttpRoom.Claim claim, LongConsumer unread, Head head, AtomicReference<Runnable> onDismissal) {
    /** Sends one message at a time. */
    ChannelFuture send(HttpContent message) {
        if (!channel.isOpen()) {
            // If the server is stopping, the channel's loop may no longer be there to call a listener.
            var unused = message.release();
            unread.accept(0);
            return new DefaultChannelPromise(channel, ImmediateEventExecutor.INSTANCE)
                    .setFailure(new ClosedChannelException());
        }
        unread.accept(message.content().readableBytes());
        return channel.writeAndFlush(message).addListener(written -> unread.accept(0));
    }

    /** Begins a stream, which may name its cluster. */
    void beginEvents(@Nullable String cluster) {
        var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.TEXT_EVENT_STREAM)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                // Without this, nginx holds events back until its buffer is full.
                .set("X-Accel-Buffering", "no")
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        if (cluster != null) {
            response.headers().set(Head.CLUSTER, cluster);
        }
        channel.writeAndFlush(response);
        if (head.wantsNoBody()) {
            send(LastHttpContent.EMPTY_LAST_CONTENT).addListener(ChannelFutureListener.CLOSE);
        }
    }

    ChannelFuture send(String text) {
        return send(new DefaultHttpContent(Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.UTF_8))));
    }

    void endEvents(Answer failure) {
        send("event: error\ndata: " + failure.body() + "\n\n");
        send(LastHttpContent.EMPTY_LAST_CONTENT).addListener(ChannelFutureListener.CLOSE);
    }
}
