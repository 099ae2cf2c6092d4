package dev.hawser.server.host.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.charset.StandardCharsets;
import java.util.function.LongConsumer;

/**
 * The other end of an HTTP connection.
 *
 * @param unread is told how many bytes wait for the caller to read them, and may close the connection to make room
 */
record Caller(Channel channel, HttpRoom.Claim claim, LongConsumer unread) {
    /** Sends one message at a time. */
    ChannelFuture send(HttpContent message) {
        unread.accept(message.content().readableBytes());
        return channel.writeAndFlush(message).addListener(written -> unread.accept(0));
    }

    void beginEvents() {
        var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.TEXT_EVENT_STREAM)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                // Without this, nginx holds events back until its buffer is full.
                .set("X-Accel-Buffering", "no")
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        channel.writeAndFlush(head);
    }

    ChannelFuture send(String text) {
        return send(new DefaultHttpContent(Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.UTF_8))));
    }

    void endEvents(Throwable failure) {
        send("event: error\ndata: " + Answer.ofFailure(failure).body() + "\n\n");
        send(LastHttpContent.EMPTY_LAST_CONTENT).addListener(ChannelFutureListener.CLOSE);
    }
}
