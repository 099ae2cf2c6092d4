package dev.hawser.server.host.port;

import dev.hawser.net.NettyLink;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshakerFactory;
import io.netty.util.ReferenceCountUtil;

/** Upgrades an HTTP request to a WebSocket, and then carries one message in each binary frame. */
final class WebSocketMessages extends ChannelDuplexHandler {
    private static final String PATH = "/hawser";
    private static final int CONTROL_HEADER_BYTES = 6;

    private final Watchdog watchdog;
    private final Runnable onUpgraded;
    private boolean upgraded;

    WebSocketMessages(Watchdog watchdog, Runnable onUpgraded) {
        this.watchdog = watchdog;
        this.onUpgraded = onUpgraded;
    }

    void addTo(ChannelPipeline pipeline) {
        pipeline.addLast(new HttpObjectAggregator(0), new WebSocketFrameAggregator(NettyLink.MAX_MESSAGE_BYTES), this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
        try {
            if (read instanceof FullHttpRequest request && !upgraded) {
                upgrade(context, request);
            } else if (read instanceof BinaryWebSocketFrame frame) {
                context.fireChannelRead(ByteBufUtil.getBytes(frame.content()));
            } else if (read instanceof PingWebSocketFrame || read instanceof PongWebSocketFrame) {
                onControlFrame(context, (WebSocketFrame) read);
            } else {
                context.channel().close();
            }
        } finally {
            ReferenceCountUtil.release(read);
        }
    }

    private void onControlFrame(ChannelHandlerContext context, WebSocketFrame frame) {
        watchdog.onControlFrame(CONTROL_HEADER_BYTES + frame.content().readableBytes());
        if (frame instanceof PingWebSocketFrame && context.channel().isWritable()) {
            context.writeAndFlush(new PongWebSocketFrame(frame.content().retain()));
        }
    }

    private void upgrade(ChannelHandlerContext context, FullHttpRequest request) {
        var handshaker = new WebSocketServerHandshakerFactory(PATH, null, false, NettyLink.MAX_MESSAGE_BYTES)
                .newHandshaker(request);
        boolean isAtPath = new QueryStringDecoder(request.uri()).rawPath().equals(PATH);
        if (isAtPath && request.method().equals(HttpMethod.HEAD)) {
            answerKnock(context);
        } else if (!isAtPath || handshaker == null || !request.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)) {
            HttpEntrance.refuse(
                    context,
                    HttpResponseStatus.NOT_FOUND,
                    "This is a Hawser server. /v1/openapi.json describes its HTTP. Its WebSocket is at " + PATH);
        } else {
            upgraded = true;
            handshaker.handshake(context.channel(), request);
            onUpgraded.run();
        }
    }

    /** Tells a page that a WebSocket would open. A browser holds those back once many have failed, so the page asks this way first. */
    private static void answerKnock(ChannelHandlerContext context) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT);
        response.headers()
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONNECTION, "close");
        context.writeAndFlush(response);
        context.close();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        context.write(
                message instanceof byte[] bytes ? new BinaryWebSocketFrame(Unpooled.wrappedBuffer(bytes)) : message,
                promise);
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        if (upgraded) {
            context.writeAndFlush(new CloseWebSocketFrame());
        }
        context.close(promise);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        context.close();
    }
}
