package dev.hawser.net.channel;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes sockets: with epoll where it is available, as its timers are finer than a millisecond, and else with NIO. */
public final class Sockets {
    /**
     * Whether Netty is 4.2 or later. An application may have 4.1, as Spring Boot 3 does, and then we use only its plain NIO
     * loops. Its epoll classes are left alone, since they may be of another version than the rest.
     */
    public static final boolean HAS_IO_HANDLERS = hasClass("io.netty.channel.SingleThreadIoEventLoop");

    private static final boolean EPOLL = HAS_IO_HANDLERS && Epoll.isAvailable();

    private static final ChannelOption<Integer> TCP_RTO_MIN_US = new IntegerUnixChannelOption("TCP_RTO_MIN_US", 6, 45);

    private Sockets() {}

    public static IoHandlerFactory ioHandlers() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Returns handlers that read at most so many sockets in one pass, where the system can tell them so. */
    public static IoHandlerFactory ioHandlers(int socketsPerPass) {
        return EPOLL ? EpollIoHandler.newFactory(socketsPerPass, DefaultSelectStrategyFactory.INSTANCE) : ioHandlers();
    }

    public static ServerChannel newListener() {
        return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    /**
     * Starts connecting. A host name is looked up off the loop.
     *
     * @return the connected channel. Listeners run on the loop, and a channel that fails to connect needs no closing.
     */
    public static Future<Channel> connect(
            EventLoop loop, InetSocketAddress address, int timeoutMillis, Consumer<ChannelPipeline> addHandlers) {
        return connect(Sockets::newSocket, loop, address, timeoutMillis, addHandlers);
    }

    static Future<Channel> connect(
            ChannelFactory<Channel> sockets,
            EventLoop loop,
            InetSocketAddress address,
            int timeoutMillis,
            Consumer<ChannelPipeline> addHandlers) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .channelFactory(sockets)
                .disableResolver()
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        addHandlers.accept(channel.pipeline());
                    }
                });
        // With no file descriptor left, Netty's own future answers on another thread, and its channel throws if closed.
        Promise<Channel> connected = loop.newPromise();
        Consumer<Throwable> fail = cause -> {
            BackgroundResolver.onFailure(address);
            connected.setFailure(cause);
        };
        Future<InetSocketAddress> resolving = new BackgroundResolver(loop).resolve(address);
        whenDone(resolving, fail, () -> {
            ChannelFuture connecting = bootstrap.connect(resolving.getNow());
            whenDone(connecting, fail, () -> connected.setSuccess(connecting.channel()));
        });
        return connected;
    }

    private static void whenDone(Future<?> step, Consumer<Throwable> onFailure, Runnable onSuccess) {
        step.addListener(result -> {
            if (result.isSuccess()) {
                onSuccess.run();
            } else {
                onFailure.accept(result.cause());
            }
        });
    }

    /**
     * Has a lost packet sent again after this long, where Linux would wait 200 ms. One commit's part that is held up so
     * holds up every view. Kernels before 6.15 lack the option, and keep their own setting.
     */
    public static void resendAfter(Channel channel, int micros) {
        if (EPOLL && channel instanceof EpollSocketChannel) {
            try {
                channel.config().setOption(TCP_RTO_MIN_US, micros);
            } catch (ChannelException unsupported) {
                // The connection works all the same.
            }
        }
    }

    /** Halves the acknowledgements of a stream whose packets come closer together than so long. */
    public static void spareAcks(Channel channel, int gapMicros) {
        if (EPOLL && channel instanceof EpollSocketChannel socket) {
            channel.pipeline().addFirst(new SparingAcks(socket, TimeUnit.MICROSECONDS.toNanos(gapMicros)));
        }
    }

    /** Returns a writer for a channel with a native socket and no handshake in progress, and else null. */
    static @Nullable DirectWriter directWriter(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        boolean isReady = tls == null || tls.handshakeFuture().isSuccess();
        return EPOLL && isReady && channel instanceof EpollSocketChannel ? new DirectWriter(channel, tls) : null;
    }

    private static boolean hasClass(String name) {
        try {
            Class.forName(name, false, Channel.class.getClassLoader());
            return true;
        } catch (ClassNotFoundException absent) {
            return false;
        }
    }

    private static Channel newSocket() {
        return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }
}
