package dev.hawser.server.host.monitor;

import dev.hawser.net.NettyLoop;
import dev.hawser.net.channel.Addresses;
import dev.hawser.net.channel.Failures;
import dev.hawser.net.channel.Sockets;
import dev.hawser.server.host.config.StartupException;
import dev.hawser.server.host.port.Port;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ServerChannel;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@code /metrics}, {@code /health}, {@code /ready} and {@code /serving}, on a loop of its own so that it answers when the others
 * don't. No thread waits for a client, so a slow one holds up nobody else. A connection carries one request.
 */
public final class Monitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);
    private static final int MAX_CONNECTIONS = 256;

    private final NettyLoop loop =
            new NettyLoop("hawser-monitor", failure -> LOG.warn("A request to the monitor failed", failure));
    private final ExecutorService threads =
            Executors.newCachedThreadPool(new DefaultThreadFactory("hawser-monitor-work", true));
    private final SlowPage metrics;
    private final SlowPage health;
    private final BooleanSupplier serving;
    private final BooleanSupplier doesItsPart;
    private final Supplier<String> whyNotReady;

    /** The oldest first. */
    private final Set<Channel> connections = new LinkedHashSet<>();

    private record Page(HttpResponseStatus status, String text) {
        static Page ofCheck(boolean passed, String word, String reason) {
            return passed
                    ? new Page(HttpResponseStatus.OK, word + "\n")
                    : new Page(
                            HttpResponseStatus.SERVICE_UNAVAILABLE,
                            "not " + word + (reason.isEmpty() ? "" : ": " + reason) + "\n");
        }
    }

    /** Starts listening. Making the metrics and checking the health may block, but asking for readiness may not. */
    public Monitor(
            String address,
            Supplier<String> metrics,
            BooleanSupplier healthy,
            Supplier<String> whyNotReady,
            BooleanSupplier serving,
            BooleanSupplier doesItsPart) {
        this.metrics = new SlowPage(() -> new Page(HttpResponseStatus.OK, metrics.get()));
        this.health = new SlowPage(() -> Page.ofCheck(healthy.getAsBoolean(), "healthy", ""));
        this.serving = serving;
        this.doesItsPart = doesItsPart;
        this.whyNotReady = whyNotReady;
        ChannelFactory<ServerChannel> listeners = Sockets::newListener;
        ChannelFuture bound = new ServerBootstrap()
                .group(loop.eventLoop())
                .channelFactory(listeners)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        admit(channel);
                    }
                })
                .bind(Addresses.resolve(address))
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw StartupException.ofSurroundings(
                    "Cannot listen on " + address + ": " + Failures.describe(bound.cause())
                            + ". Change 'monitor.listen'.",
                    bound.cause());
        }
    }

    /** The oldest connection makes room for a new one, so that idle sockets cannot lock a probe out. */
    private void admit(Channel channel) {
        if (connections.size() >= MAX_CONNECTIONS) {
            Channel oldest = connections.iterator().next();
            connections.remove(oldest);
            oldest.close();
        }
        connections.add(channel);
        var deadline =
                channel.eventLoop().schedule(() -> channel.close(), Port.PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(closed -> {
            deadline.cancel(false);
            connections.remove(channel);
        });
        channel.pipeline().addLast(new HttpServerCodec(), new Exchange());
    }

    private CompletableFuture<Page> pageFor(HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            return CompletableFuture.completedFuture(new Page(HttpResponseStatus.BAD_REQUEST, "this is not HTTP\n"));
        }
        var target = new QueryStringDecoder(request.uri());
        return switch (target.rawPath()) {
            case "/metrics" -> metrics.get();
            case "/health" -> health.get();
            case "/ready" -> {
                String reason = whyNotReady.get();
                yield CompletableFuture.completedFuture(Page.ofCheck(reason.isEmpty(), "ready", reason));
            }
            case "/serving" ->
                CompletableFuture.completedFuture(
                        target.rawQuery().equals("paths=whole") && !doesItsPart.getAsBoolean()
                                ? Page.ofCheck(false, "serving on whole paths", whyNotReady.get())
                                : Page.ofCheck(serving.getAsBoolean(), "serving", whyNotReady.get()));
            default ->
                CompletableFuture.completedFuture(
                        new Page(HttpResponseStatus.NOT_FOUND, "try /health, /ready, /serving or /metrics\n"));
        };
    }

    @Override
    public void close() {
        loop.close();
        threads.shutdownNow();
    }

    /** A page that is made off the loop. All who ask meanwhile share it, so it never takes more than one thread. */
    private final class SlowPage {
        private final Supplier<Page> maker;
        private @Nullable CompletableFuture<Page> latest;

        SlowPage(Supplier<Page> maker) {
            this.maker = maker;
        }

        CompletableFuture<Page> get() {
            if (latest == null || latest.isDone()) {
                latest = CompletableFuture.supplyAsync(maker, threads).exceptionally(failure -> {
                    LOG.warn("The monitor could not make a page", failure);
                    return new Page(HttpResponseStatus.INTERNAL_SERVER_ERROR, "see the server's log\n");
                });
            }
            return latest;
        }
    }

    private final class Exchange extends SimpleChannelInboundHandler<Object> {
        private boolean asked;

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            if (message instanceof HttpRequest request && !asked) {
                asked = true;
                var unused = pageFor(request).thenAcceptAsync(page -> answer(context, page), loop);
            }
        }

        private void answer(ChannelHandlerContext context, Page page) {
            byte[] body = page.text().getBytes(StandardCharsets.UTF_8);
            var response =
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, page.status(), Unpooled.wrappedBuffer(body));
            response.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                    .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            LOG.debug("Dropped {}: {}", context.channel().remoteAddress(), Failures.describe(failure));
            context.close();
        }
    }
}
