package dev.hawser.server.host.port;

import dev.hawser.net.NettyLoop;
import dev.hawser.net.channel.Addresses;
import dev.hawser.net.channel.Failures;
import dev.hawser.net.channel.Sockets;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.config.StartupException;
import dev.hawser.server.host.mesh.NettyMesh;
import dev.hawser.server.host.security.ServerTls;
import dev.hawser.server.memory.Heap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens, and gives each connection to a lane's loop from its first byte, so that a client never changes threads. */
public final class Port implements AutoCloseable {
    /** How long a stranger has for its first message, and anyone for a fair part of a later one. */
    public static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(Port.class);
    private static final int BACKLOG = 4_096;
    private static final int PAUSE_AFTER_FAILURE_MILLIS = 1_000;
    private static final int PAUSE_WHEN_FULL_MILLIS = 2;

    /**
     * What is behind the port.
     *
     * @param anyOrigin whether web pages from other machines may connect
     * @param heap has the room for what the connections hold
     */
    public record Services(
            NettyMesh mesh, Lanes lanes, @Nullable ServerTls tls, boolean anyOrigin, Duration patience, Heap heap) {}

    private final Services services;
    private final List<NettyLoop> loops;
    private final PortQuota quota;
    private final Channel listener = Sockets.newListener();

    /** Starts listening on the loop, which also takes the new connections if there are no lanes. */
    public Port(ServerConfig config, NettyLoop loop, Services services) {
        this.services = services;
        this.loops = services.lanes().loops().isEmpty()
                ? List.of(loop)
                : services.lanes().loops();
        this.quota = new PortQuota(
                config.maxConnections(),
                loops.size(),
                services.heap()::roomForArrivals,
                services.heap().work());
        listener.config().setOption(ChannelOption.SO_REUSEADDR, true);
        listener.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
        listener.pipeline().addLast(new Acceptor());
        loop.eventLoop().register(listener).syncUninterruptibly();
        ChannelFuture bound = listener.bind(Addresses.resolve(config.listen())).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw StartupException.ofSurroundings(
                    "Cannot listen on " + config.listen() + ": " + Failures.describe(bound.cause())
                            + ". Stop whatever listens there, or change 'listen'.",
                    bound.cause());
        }
    }

    /** Returns the number of connected clients. */
    public int clients() {
        return quota.clients();
    }

    /** Stops listening. Connections end with their loops. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
    }

    private final class Acceptor extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            Channel channel = (Channel) accepted;
            int lane = quota.enterLane();
            channel.config().setOption(ChannelOption.TCP_NODELAY, true);
            channel.pipeline().addLast(new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel registered) {
                    new ProtocolDetector(services, quota, registered, lane).begin();
                }
            });
            loops.get(lane).eventLoop().register(channel);
            if (listener.config().isAutoRead() && !quota.hasRoomForSocket()) {
                pause(PAUSE_WHEN_FULL_MILLIS);
            }
        }

        /** Newcomers wait in the system's backlog meanwhile, where they take none of this process's files. */
        private void pause(int millis) {
            listener.config().setAutoRead(false);
            listener.eventLoop().schedule(this::resume, millis, TimeUnit.MILLISECONDS);
        }

        private void resume() {
            if (quota.hasRoomForSocket()) {
                listener.config().setAutoRead(true);
            } else {
                pause(PAUSE_WHEN_FULL_MILLIS);
            }
        }

        /** Pauses, as the usual cause is a lack of file descriptors, and trying again at once would spin. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            LOG.warn("Cannot accept a connection: {}. Check the limit on open files.", Failures.describe(failure));
            pause(PAUSE_AFTER_FAILURE_MILLIS);
        }
    }
}
