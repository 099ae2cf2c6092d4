package dev.hawser.server.host.port;

import dev.hawser.net.NettyLink;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.channel.Framing;
import dev.hawser.net.channel.MessageDecoder;
import dev.hawser.net.channel.Preamble;
import dev.hawser.server.host.http.HttpApi;
import dev.hawser.server.host.security.ServerTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import java.nio.charset.StandardCharsets;
import java.util.Set;

/** Finds out what an accepted connection is, and hands it to the gateway or the mesh. */
final class ProtocolDetector {
    private static final Set<String> HTTP_STARTS = Set.of("GET ", "POST", "PUT ", "HEAD", "DELE", "PATC", "OPTI");
    private static final byte TLS_HANDSHAKE = 0x16;

    private final Port.Services services;
    private final PortQuota quota;
    private final Channel channel;
    private final ChannelPipeline pipeline;
    private final int lane;
    private final Watchdog watchdog;

    ProtocolDetector(Port.Services services, PortQuota quota, Channel channel, int lane) {
        this.services = services;
        this.quota = quota;
        this.channel = channel;
        this.pipeline = channel.pipeline();
        this.lane = lane;
        this.watchdog = new Watchdog(channel, quota, lane, services.patience());
    }

    void begin() {
        ServerTls tls = services.tls();
        pipeline.addLast(watchdog, new FirstBytes(tls == null ? this::chooseProtocol : in -> requireTls(tls, in)));
    }

    private void requireTls(ServerTls tls, ByteBuf in) {
        if (in.getByte(in.readerIndex()) == TLS_HANDSHAKE) {
            pipeline.addLast(tls.newAcceptingHandler(channel), new FirstBytes(this::chooseProtocol));
        } else {
            refuse(in, "this server requires TLS: connect with the certificate of its authority");
        }
    }

    private void chooseProtocol(ByteBuf in) {
        int first = in.getInt(in.readerIndex());
        boolean isHttp = HTTP_STARTS.contains(in.toString(in.readerIndex(), Integer.BYTES, StandardCharsets.US_ASCII));
        if (first == Preamble.PEER.magic()) {
            in.skipBytes(Preamble.BYTES);
            services.mesh().accept(pipeline, () -> pipeline.remove(watchdog));
        } else if (first != Preamble.CLIENT.magic() && !isHttp) {
            refuse(in, "this is a Hawser server, and that is not its protocol, or not this version of it");
        } else if (services.lanes().loops().isEmpty()) {
            refuse(in, "this server is not a gateway: connect to one that is");
        } else if (!quota.admitClient(channel)) {
            refuse(in, "this gateway has as many clients as its limits.connections allows");
        } else if (isHttp) {
            var api = new HttpApi(
                    services.lanes().loops().get(lane),
                    link -> services.lanes().acceptor().accept(lane, link),
                    services.lanes().isPredecessor(),
                    watchdog::onMessage,
                    quota.httpRoom(),
                    quota.unreadBy(channel));
            watchdog.dropMessagesBy(api::tryDropBody);
            var webSocket = new WebSocketMessages(watchdog, () -> startSession(Framing.NONE));
            new HttpEntrance(watchdog, services.anyOrigin(), api, webSocket).addTo(pipeline);
        } else {
            in.skipBytes(Preamble.BYTES);
            pipeline.addLast(
                    new MessageDecoder(Framing.LENGTH, Watchdog.MAX_FIRST_MESSAGE_BYTES, NettyLink.MAX_MESSAGE_BYTES));
            startSession(Framing.LENGTH);
        }
    }

    private void refuse(ByteBuf in, String reason) {
        boolean peer = in.getInt(in.readerIndex()) == Preamble.PEER.magic();
        in.skipBytes(in.readableBytes());
        (peer ? Framing.LENGTH_AND_TAG : Framing.LENGTH).refuse(channel, reason);
    }

    private void startSession(Framing framing) {
        NettyLoop loop = services.lanes().loops().get(lane);
        var link = new NettyLink(loop, framing);
        watchdog.chargeTo(link::holder);
        UnsentBytes.count(loop, link, quota.unsentBytes());
        pipeline.addLast(new MessageCounter(), link);
        link.startSending();
        try {
            link.listen(services.lanes().acceptor().accept(lane, link));
        } catch (Throwable bug) {
            loop.fail(bug);
        }
    }

    private final class MessageCounter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            watchdog.onMessage(((byte[]) message).length);
            context.fireChannelRead(message);
        }
    }
}
