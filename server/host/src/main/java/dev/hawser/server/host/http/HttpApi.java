package dev.hawser.server.host.http;

import dev.hawser.AccessDeniedException;
import dev.hawser.ConnectionState;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.net.ClientExecutors;
import dev.hawser.net.NettyLoop;
import dev.hawser.server.gateway.access.AdmittedLink;
import dev.hawser.server.json.JsonOutline;
import dev.hawser.server.json.TypedJson;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.MessageToMessageEncoder;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Serves the requests of one connection, one at a time. JSON is read and written by workers, and not by the lane. */
public final class HttpApi extends SimpleChannelInboundHandler<FullHttpRequest> {
    public static final String PREFIX = "/v1/";
    public static final int MAX_BODY_BYTES = 4 << 20;

    static final Executor WORKERS = ClientExecutors.forWork();

    static final Duration DEADLINE = Duration.ofSeconds(10);
    private static final int IDLE_SECONDS = 120;
    private static final int MAX_PARAMETERS = 100;

    /** Until its answer, a commit is held as its body, as its writes, and as the message that has those. */
    static final int COPIES_OF_A_BODY = 3;

    private final NettyLoop lane;
    private final Function<Link, Link.Listener> acceptor;
    private final LongPredicate isPredecessor;
    private final AtomicReference<Runnable> onDismissal = new AtomicReference<>(() -> {});
    private final IntConsumer onRequest;
    private final HttpRoom.Claim claim;
    private final UnusedIds ids;
    private final LongConsumer unread;
    private final BodyDropper dropper =
            new BodyDropper(channel -> respondAndClose(channel, Answer.ofFailure(new HttpRoom.FullException())));
    private @Nullable HawserClient client;
    private String token = "";

    /** The gateway's end of that client's latest link. The client itself would take a refusal of its token for a passing fault. */
    private AtomicReference<Link.@Nullable Listener> session = new AtomicReference<>();

    /**
     * Is made for a connection of the lane.
     *
     * @param acceptor starts a session, on the lane's loop
     * @param isPredecessor tells whether this cluster has all the commits of another
     * @param onRequest is told the size of each whole request's body
     * @param unread is told how many bytes wait for the caller to read them
     */
    public HttpApi(
            NettyLoop lane,
            Function<Link, Link.Listener> acceptor,
            LongPredicate isPredecessor,
            IntConsumer onRequest,
            HttpRoom room,
            LongConsumer unread) {
        claim = room.newClaim();
        ids = room.ids;
        this.unread = unread;
        this.lane = lane;
        this.isPredecessor = isPredecessor;
        this.acceptor = acceptor;
        this.onRequest = onRequest;
    }

    public void addTo(ChannelPipeline pipeline) {
        pipeline.addLast(
                new IdleStateHandler(true, 0, 0, IDLE_SECONDS, TimeUnit.SECONDS),
                new HttpServerKeepAliveHandler(),
                new OversizeExplainer(),
                dropper,
                new HttpObjectAggregator(MAX_BODY_BYTES, true),
                new FlowControlHandler(),
                this);
    }

    /** See {@link BodyDropper#tryDrop}. */
    public boolean tryDropBody() {
        return dropper.tryDrop();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        Channel channel = context.channel();
        if (!channel.isActive() || dropper.isDropping()) {
            return;
        }
        channel.config().setAutoRead(false);
        onRequest.accept(request.content().readableBytes());
        var address = new QueryStringDecoder(request.uri(), StandardCharsets.UTF_8, true, MAX_PARAMETERS, true);
        var head = Head.of(request);
        var caller = new Caller(channel, claim, unread, head, onDismissal);
        // The codec leaves out the body of the answer to a HEAD.
        String route = (head.wantsNoBody() ? HttpMethod.GET : request.method()) + " " + address.rawPath();
        if (request.decoderResult().isFailure()) {
            respondAndClose(channel, Answer.error(400, "This is not a well-formed HTTP request."));
            return;
        } else if (route.equals("GET /v1/openapi.json")) {
            WORKERS.execute(() -> respondAndClose(channel, Description.answer()));
            return;
        }
        boolean fits = claim.tryHold((long) COPIES_OF_A_BODY * request.content().readableBytes());
        byte[] body = fits && request.method().equals(HttpMethod.POST) ? ByteBufUtil.getBytes(request.content()) : null;
        HawserClient hawser = clientFor(channel, head.token());
        hawser.connected()
                .copy()
                .orTimeout(DEADLINE.toSeconds(), TimeUnit.SECONDS)
                .thenComposeAsync(
                        connected -> {
                            if (!fits) {
                                throw new HttpRoom.FullException();
                            } else if (isMisdirected(head, hawser)) {
                                return CompletableFuture.completedFuture(Answer.error(
                                        421,
                                        "This is not the cluster that the caller's copy came from. Connect afresh."));
                            }
                            return new Routes(hawser, ids, caller, ask -> takeTurn(caller, ask))
                                    .answer(
                                            route,
                                            body == null
                                                    ? Arguments.ofQuery(address)
                                                    : Arguments.of(JsonOutline.parse(body)));
                        },
                        claim)
                .whenComplete((answer, failure) -> {
                    // Only a caller whose token has been accepted may keep its connection.
                    boolean isAdmitted =
                            hawser.connected().isDone() && !hawser.connected().isCompletedExceptionally();
                    Answer own = failure == null ? answer : isAdmitted ? Answer.ofFailure(failure) : refusal(failure);
                    boolean isStream = route.equals("GET /v1/watch") || route.equals("GET /v1/feed");
                    if (isStream && head.wantsOnlyEvents() && (own.status() == 429 || own.status() >= 500)) {
                        // A browser's EventSource tries again after a stream has ended, and never after another status.
                        caller.beginEvents(null);
                        caller.endEvents(own);
                    } else {
                        new Reply(caller, own, isAdmitted).start();
                    }
                });
    }

    private HeldTurn takeTurn(Caller caller, ToGateway.AskTurn ask) {
        var turn = new HeldTurn(lane, ask);
        turn.start(
                new InnerDialer(lane, lane, acceptor, () -> {}),
                addressOf(caller.channel()),
                caller.head().token());
        return turn;
    }

    private static String addressOf(Channel channel) {
        return String.valueOf(channel.remoteAddress()).replaceFirst(".*/", "");
    }

    private boolean isMisdirected(Head head, HawserClient hawser) {
        String named = head.cluster();
        if (named == null) {
            return false;
        }
        TypedJson.require(named.matches("[0-9a-f]{16}"), Head.CLUSTER + " must be what a watch's answer gave");
        long cluster = HexFormat.fromHexDigitsToLong(named);
        return cluster != hawser.cluster() && !isPredecessor.test(cluster);
    }

    private static Answer refusal(Throwable failure) {
        return failure.getCause() instanceof AccessDeniedException denied
                ? Answer.error(401, reasonOf(denied) + ". Send a valid token as 'Authorization: Bearer TOKEN'.")
                : Answer.error(503, "This gateway cannot serve now. Send the request to another, unchanged.");
    }

    /** The inner client names its gateway by the address that it has dialled, which is the caller's own. */
    private static String reasonOf(AccessDeniedException denied) {
        return String.valueOf(denied.getMessage()).replaceAll("^Gateway \\S+ says: |\\.$", "");
    }

    /** A proxy may send the requests of several callers over one connection. A session also ends when its token expires or is revoked. */
    private HawserClient clientFor(Channel channel, String wanted) {
        if (client != null
                && token.equals(wanted)
                && client.state() == ConnectionState.CONNECTED
                && session.get() instanceof AdmittedLink link
                && link.isStillAdmitted()) {
            return client;
        }
        closeClient();
        token = wanted;
        var own = new AtomicReference<Link.@Nullable Listener>();
        session = own;
        client = InnerDialer.connect(
                lane,
                link -> {
                    Link.Listener accepted = acceptor.apply(link);
                    own.set(accepted);
                    return accepted;
                },
                addressOf(channel),
                wanted,
                () -> Objects.requireNonNull(onDismissal.get()).run(),
                () -> false);
        return client;
    }

    private void respondAndClose(Channel channel, Answer answer) {
        new Reply(new Caller(channel, claim, unread, Head.NONE, onDismissal), answer, false).start();
    }

    /** Returns a refusal in the form that all of this interface's have. */
    public static FullHttpResponse errorResponse(HttpResponseStatus status, String text) {
        return responseOf(
                status.code(), Answer.error(status.code(), text).text().next().getBytes(StandardCharsets.UTF_8));
    }

    static FullHttpResponse responseOf(int status, byte[] body) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        if (status == HttpResponseStatus.UNAUTHORIZED.code()) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        } else if (status == HttpResponseStatus.TOO_MANY_REQUESTS.code()
                || status == HttpResponseStatus.SERVICE_UNAVAILABLE.code()) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        return response;
    }

    /** Gives a text to the empty answer with which the aggregator refuses a large body. */
    private static final class OversizeExplainer extends MessageToMessageEncoder<FullHttpResponse> {
        @Override
        public boolean acceptOutboundMessage(Object message) {
            return message instanceof FullHttpResponse response
                    && response.status().equals(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE)
                    && !response.content().isReadable();
        }

        @Override
        protected void encode(ChannelHandlerContext context, FullHttpResponse empty, List<Object> out) {
            FullHttpResponse explained = errorResponse(
                    empty.status(),
                    "A body may have %d MiB at most. Split the commit into several.".formatted(MAX_BODY_BYTES >> 20));
            HttpUtil.setKeepAlive(explained, HttpUtil.isKeepAlive(empty));
            out.add(explained);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        claim.close();
        closeClient();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        context.close();
    }

    private void closeClient() {
        if (client != null) {
            client.close();
        }
    }
}
