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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.stream.Collectors;

/** Passes connections on to the gateways, so that they can be broken without the help of either end. */
final class Relay {
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final ChannelGroup connections = new DefaultChannelGroup(loop.next());
    private final String addresses;

    Relay(String gateways) {
        addresses = Arrays.stream(gateways.split(",", -1))
                .map(gateway -> listenFor(gateway.strip()))
                .collect(Collectors.joining(","));
    }

    String addresses() {
        return addresses;
    }

    void cutAll() {
        connections.close().awaitUninterruptibly();
    }

    private String listenFor(String gateway) {
        int colon = gateway.lastIndexOf(':');
        var target = new InetSocketAddress(gateway.substring(0, colon), Integer.parseInt(gateway.substring(colon + 1)));
        Channel listener = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel console) {
                        connect(console, target);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        var local = (InetSocketAddress) listener.localAddress();
        return local.getAddress().getHostAddress() + ":" + local.getPort();
    }

    private void connect(Channel console, InetSocketAddress target) {
        connections.add(console);
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new Forwarder(console))
                .connect(target);
        console.pipeline().addLast(new Forwarder(connecting.channel()));
        connecting.addListener(connected -> {
            if (connected.isSuccess()) {
                console.config().setAutoRead(true);
            } else {
                console.close();
            }
        });
    }

    private static final class Forwarder extends ChannelInboundHandlerAdapter {
        private final Channel partner;

        Forwarder(Channel partner) {
            this.partner = partner;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            partner.writeAndFlush(bytes);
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
