package dev.hawser.server.host.port;

import dev.hawser.server.host.http.HttpApi;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks the head of each HTTP request. The first one decides whether the connection is a WebSocket, or is for the JSON interface. */
final class HttpEntrance extends ChannelInboundHandlerAdapter {
    private static final int MAX_ADDRESS_BYTES = 16 << 10;

    /** A browser sends every cookie of the host, whatever the port, and those of a single sign-on are large. */
    private static final int MAX_HEADER_BYTES = 64 << 10;

    private static final Pattern LOCAL_ORIGIN = Pattern.compile("https?://(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d+)?");

    /** A page sends no origin when it reads from its own site, and the owner of a public name can point that at this server. */
    private static final Pattern PRIVATE_HOST =
            Pattern.compile("(?i)([^.]*|[0-9.]+|.*\\.(localhost|local|internal|svc))(:\\d+)?");

    /** A server must accept this form of an address, whose host then counts in place of the header's. */
    private static final Pattern ABSOLUTE_FORM = Pattern.compile("(?i)https?://([\\w.:\\[\\]-]+)(/.*)");

    private final Watchdog watchdog;
    private final boolean anyOrigin;
    private final HttpApi api;
    private final WebSocketMessages webSocket;
    private boolean hasChosen;
    private boolean hasRefused;

    HttpEntrance(Watchdog watchdog, boolean anyOrigin, HttpApi api, WebSocketMessages webSocket) {
        this.watchdog = watchdog;
        this.anyOrigin = anyOrigin;
        this.api = api;
        this.webSocket = webSocket;
    }

    void addTo(ChannelPipeline pipeline) {
        watchdog.allowPreface(MAX_ADDRESS_BYTES + MAX_HEADER_BYTES);
        pipeline.addLast(
                new HttpServerCodec(new HttpDecoderConfig()
                        .setMaxInitialLineLength(MAX_ADDRESS_BYTES)
                        .setMaxHeaderSize(MAX_HEADER_BYTES)),
                new RequestTags(),
                this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
        if (read instanceof HttpRequest request && !hasRefused) {
            check(context, request);
        }
        if (hasRefused) {
            ReferenceCountUtil.release(read);
        } else {
            context.fireChannelRead(read);
        }
    }

    private void check(ChannelHandlerContext context, HttpRequest request) {
        Matcher absolute = ABSOLUTE_FORM.matcher(request.uri());
        if (absolute.matches()) {
            request.setUri(absolute.group(2)).headers().set(HttpHeaderNames.HOST, absolute.group(1));
        }
        boolean isForApi = request.uri().startsWith(HttpApi.PREFIX);
        Throwable flaw = request.decoderResult().cause();
        hasRefused = true;
        if (flaw instanceof TooLongHttpHeaderException) {
            refuse(
                    context,
                    HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
                    "The headers, cookies included, may have " + MAX_HEADER_BYTES + " bytes at most");
        } else if (flaw instanceof TooLongHttpLineException) {
            refuse(
                    context,
                    HttpResponseStatus.REQUEST_URI_TOO_LONG,
                    "The address may have " + MAX_ADDRESS_BYTES + " bytes at most");
        } else if (flaw != null) {
            refuse(context, HttpResponseStatus.BAD_REQUEST, "This is not a well-formed HTTP request");
        } else if (!anyOrigin && mayBeFromAForeignPage(request)) {
            // Any page that is open in a browser on this machine can reach loopback.
            refuse(context, HttpResponseStatus.FORBIDDEN, "Without security, only pages from localhost may connect");
        } else if (!anyOrigin
                && isForApi
                && !PRIVATE_HOST
                        .matcher(request.headers().get(HttpHeaderNames.HOST, ""))
                        .matches()) {
            refuse(
                    context,
                    HttpResponseStatus.FORBIDDEN,
                    "Without security, name this server by its IP address or by a name without dots");
        } else if (isForApi && request.uri().chars().anyMatch(c -> c > '~')) {
            refuse(
                    context,
                    HttpResponseStatus.BAD_REQUEST,
                    "In an address, characters beyond ASCII must be percent-encoded as UTF-8");
        } else {
            hasRefused = false;
            choose(context.pipeline(), isForApi);
        }
    }

    /**
     * A browser names no origin for an image, a frame or a link. To localhost it then says whether another site is behind the request. To
     * other hosts it says nothing without TLS, so there any request of a browser may be.
     */
    private static boolean mayBeFromAForeignPage(HttpRequest request) {
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        if (origin != null) {
            return !LOCAL_ORIGIN.matcher(origin).matches();
        }
        String site = request.headers().get("Sec-Fetch-Site");
        if (site != null) {
            return !site.equals("none") && !site.equals("same-origin");
        }
        // Every browser's name has this word, and a page cannot change that without naming its origin.
        return request.headers().get(HttpHeaderNames.USER_AGENT, "").contains("Gecko");
    }

    private void choose(ChannelPipeline pipeline, boolean isForApi) {
        if (!hasChosen && isForApi) {
            watchdog.allowBody(HttpApi.MAX_BODY_BYTES);
            api.addTo(pipeline);
        } else if (!hasChosen) {
            webSocket.addTo(pipeline);
        }
        hasChosen = true;
    }

    static void refuse(ChannelHandlerContext context, HttpResponseStatus status, String text) {
        var response = HttpApi.errorResponse(status, text + ".");
        response.headers().set(HttpHeaderNames.CONNECTION, "close");
        context.writeAndFlush(response);
        context.close();
    }
}
