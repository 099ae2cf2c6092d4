package dev.hawser.net;

import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.net.channel.Addresses;
import dev.hawser.net.channel.Failures;
import dev.hawser.net.channel.Framing;
import dev.hawser.net.channel.MessageDecoder;
import dev.hawser.net.channel.Preamble;
import dev.hawser.net.channel.Sockets;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Makes links over TCP, with or without TLS. Used on its loop only. */
public final class NettyDialer implements Dialer {
    private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

    /** A frame that does not fit its buffer takes a second system call. */
    private static final int LEAST_READ_BYTES = 8 << 10;

    private static final int MOST_READ_BYTES = 64 << 10;

    /** A download must let the loop's tasks and other channels have their turn. */
    private static final int READS_PER_PASS = 2;

    private final NettyLoop loop;
    private final @Nullable SSLContext tls;

    /** Makes a dialer that uses TLS if given a context, and then checks servers' names against their certificates. */
    public NettyDialer(NettyLoop loop, @Nullable SSLContext tls) {
        this.loop = loop;
        this.tls = tls;
    }

    @Override
    public Link dial(String address, Link.Listener listener) {
        var link = new NettyLink(loop, Framing.LENGTH);
        link.listen(listener);
        try {
            connect(Addresses.parse(address), link);
        } catch (IllegalArgumentException wrongAddress) {
            link.breakOff(Failures.describe(wrongAddress));
        }
        return link;
    }

    private void connect(InetSocketAddress address, NettyLink link) {
        Future<Channel> connecting = Sockets.connect(loop.eventLoop(), address, CONNECT_TIMEOUT_MILLIS, pipeline -> {
            var reads = new AdaptiveRecvByteBufAllocator(LEAST_READ_BYTES, LEAST_READ_BYTES, MOST_READ_BYTES);
            pipeline.channel().config().setRecvByteBufAllocator(reads.maxMessagesPerRead(READS_PER_PASS));
            if (tls != null) {
                pipeline.addLast(Tls.clientHandler(tls, address));
            }
            pipeline.addLast(new MessageDecoder(Framing.LENGTH, NettyLink.MAX_MESSAGE_BYTES), link);
        });
        connecting.addListener(result -> {
            if (result.isSuccess()) {
                connecting.getNow().writeAndFlush(Preamble.CLIENT.toBuffer());
                link.startSending();
            } else {
                link.breakOff(Failures.describe(result.cause()));
            }
        });
    }
}
