package dev.hawser.bench.driver;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Passes connections on, so that they can be broken or delayed without the help of either end. */
public final class Relay {
    /** Which direction of a connection a delay applies to. */
    public enum Late {
        NEITHER,
        /** What the end that dialled sends. */
        REQUESTS,
        ANSWERS
    }

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("bench-relay", true), NioIoHandler.newFactory());
    private final ChannelGroup connections = new DefaultChannelGroup(loop.next());
    private volatile long delayNanos;

    /** Takes addresses that are separated by commas, and returns those that lead to them through the relay. */
    String listenForAll(String targets) {
        return Arrays.stream(targets.split(",", -1))
                .map(target -> listenFor(target.strip(), Late.NEITHER))
                .collect(Collectors.joining(","));
    }

    /** Returns a new address on loopback that leads to the target. */
    public String listenFor(String target, Late late) {
        return listenAt("127.0.0.1:0", target, late);
    }

    public String listenAt(String address, String target, Late late) {
        Channel listener = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel dialler) {
                        connect(dialler, parse(target), late);
                    }
                })
                .bind(parse(address))
                .syncUninterruptibly()
                .channel();
        var local = (InetSocketAddress) listener.localAddress();
        return local.getAddress().getHostAddress() + ":" + local.getPort();
    }

    public void delayBy(Duration delay) {
        delayNanos = delay.toNanos();
    }

    void cutAll() {
        connections.close().awaitUninterruptibly();
    }

    private static InetSocketAddress parse(String address) {
        int colon = address.lastIndexOf(':');
        return new InetSocketAddress(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    }

    private void connect(Channel dialler, InetSocketAddress target, Late late) {
        connections.add(dialler);
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new Forwarder(dialler, late == Late.ANSWERS))
                .connect(target);
        dialler.pipeline().addLast(new Forwarder(connecting.channel(), late == Late.REQUESTS));
        connecting.addListener(connected -> {
            if (connected.isSuccess()) {
                dialler.config().setAutoRead(true);
            } else {
                dialler.close();
            }
        });
    }

    private final class Forwarder extends ChannelInboundHandlerAdapter {
        private final Channel partner;
        private final boolean late;
        private final Queue<Object> held = new ArrayDeque<>();

        Forwarder(Channel partner, boolean late) {
            this.partner = partner;
            this.late = late;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            // Whichever timer fires sends the oldest bytes, so they stay in order when the delay is lifted.
            held.add(bytes);
            if (late && delayNanos > 0) {
                context.executor().schedule(this::sendOldest, delayNanos, TimeUnit.NANOSECONDS);
            } else {
                sendOldest();
            }
        }

        private void sendOldest() {
            partner.writeAndFlush(held.remove());
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            partner.config().setAutoRead(context.channel().isWritable());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            partner.close();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            context.close();
        }
    }
}
