package dev.hawser.server.host.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpContent;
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
}
