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
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshakerFactory;
import io.netty.util.ReferenceCountUtil;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Upgrades an HTTP request to a WebSocket, and then carries one message in each binary frame. */
final class WebSocketMessages extends ChannelDuplexHandler {
    private static final String PATH = "/hawser";
    private static final int MAX_ADDRESS_BYTES = 16 << 10;

    /** A browser sends every cookie of the host, whatever the port, and those of a single sign-on are large. */
    private static final int MAX_HEADER_BYTES = 64 << 10;

    private static final int CONTROL_HEADER_BYTES = 6;
    private static final Pattern LOCAL_ORIGIN = Pattern.compile("https?://(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d+)?");

    private final Watchdog watchdog;
    private final boolean anyOrigin;
    private final Runnable onUpgraded;
    private boolean upgraded;

    private WebSocketMessages(Watchdog watchdog, boolean anyOrigin, Runnable onUpgraded) {
        this.watchdog = watchdog;
        this.anyOrigin = anyOrigin;
        this.onUpgraded = onUpgraded;
    }

    static void addTo(ChannelPipeline pipeline, Watchdog watchdog, boolean anyOrigin, Runnable onUpgraded) {
        watchdog.allowPreface(MAX_ADDRESS_BYTES + MAX_HEADER_BYTES);
        pipeline.addLast(
                new HttpServerCodec(new HttpDecoderConfig()
                        .setMaxInitialLineLength(MAX_ADDRESS_BYTES)
                        .setMaxHeaderSize(MAX_HEADER_BYTES)),
                new HttpObjectAggregator(0),
                new WebSocketFrameAggregator(NettyLink.MAX_MESSAGE_BYTES),
                new WebSocketMessages(watchdog, anyOrigin, onUpgraded));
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
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        var handshaker = new WebSocketServerHandshakerFactory(PATH, null, false, NettyLink.MAX_MESSAGE_BYTES)
                .newHandshaker(request);
        Throwable flaw = request.decoderResult().cause();
        if (flaw instanceof TooLongHttpHeaderException) {
            answer(
                    context,
                    HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
                    "The headers, cookies included, may have " + MAX_HEADER_BYTES + " bytes at most");
        } else if (flaw instanceof TooLongHttpLineException) {
            answer(
                    context,
                    HttpResponseStatus.REQUEST_URI_TOO_LONG,
                    "The address may have " + MAX_ADDRESS_BYTES + " bytes at most");
        } else if (flaw != null) {
            answer(context, HttpResponseStatus.BAD_REQUEST, "This is not a well-formed HTTP request");
        } else if (!new QueryStringDecoder(request.uri()).rawPath().equals(PATH)
                || handshaker == null
                || !request.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)) {
            answer(context, HttpResponseStatus.NOT_FOUND, "This is a Hawser server. Its WebSocket is at " + PATH);
        } else if (!anyOrigin && origin != null && !LOCAL_ORIGIN.matcher(origin).matches()) {
            // Any page that is open in a browser on this machine can reach loopback.
            answer(context, HttpResponseStatus.FORBIDDEN, "Without security, only pages from localhost may connect");
        } else {
            upgraded = true;
            handshaker.handshake(context.channel(), request);
            onUpgraded.run();
        }
    }

    private static void answer(ChannelHandlerContext context, HttpResponseStatus status, String text) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(text + ".\n", StandardCharsets.UTF_8));
        response.headers()
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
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
