package dev.hawser.server.host.mesh;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.channel.Failures;
import dev.hawser.net.channel.Framing;
import dev.hawser.net.channel.Tagged;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the greeting on an accepted connection, and moves the connection to the loop that it asks for. */
final class GreetingCheck extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(GreetingCheck.class);

    private final NettyMesh mesh;
    private final Runnable onAdmitted;
    private boolean greeted;

    GreetingCheck(NettyMesh mesh, Runnable onAdmitted) {
        this.mesh = mesh;
        this.onAdmitted = onAdmitted;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
        if (greeted) {
            throw new MalformedException("a message came before the greeting was answered");
        }
        greeted = true;
        Channel channel = context.channel();
        Greeting heard = Greeting.decode((Tagged) read);
        Greeting answer = mesh.greeting(
                heard.from(), Math.floorMod(heard.loop(), mesh.loops().size()));
        String objection = mesh.objection(channel, heard, answer.clusterId());
        if (objection != null) {
            // The other server logs it; a stranger must not be able to fill this one's log.
            LOG.debug("Refused {}: {}", channel.remoteAddress(), objection);
            Framing.LENGTH_AND_TAG.refuse(channel, objection);
            return;
        }
        if (heard.loop() == Greeting.RUN_QUERY) {
            sayAndClose(channel, new Tagged(Tags.GREETING, answer.encode()));
            return;
        }
        onAdmitted.run();
        var unused = mesh.runs()
                .claim(heard.from(), heard.run(), answer.clusterId() != 0)
                .thenAcceptAsync(
                        judgement -> {
                            switch (judgement.verdict()) {
                                case ADMITTED -> admit(channel, heard, answer);
                                case TWIN -> refuseTwin(channel, heard, judgement.directoryVersion());
                                case TRY_AGAIN -> channel.close();
                            }
                        },
                        channel.eventLoop());
    }

    private void admit(Channel channel, Greeting heard, Greeting answer) {
        if (channel.isActive()) {
            // A server that does not know its cluster cannot tell a seed from another cluster's server with the same
            // id.
            boolean mayBeForeign = answer.clusterId() == 0 && heard.clusterId() != 0;
            if (!mayBeForeign || mesh.addressBook().addressOf(heard.from()) == null) {
                mesh.addressBook().heardFrom(heard.from(), heard.address());
            }
            move(channel, new Inbound(mesh, heard, answer), mesh.loops().get(answer.loop()));
        }
    }

    private void refuseTwin(Channel channel, Greeting heard, long directoryVersion) {
        int server = heard.from();
        String address = String.valueOf(mesh.addressBook().addressOf(server));
        LOG.warn("Refused a second server {}, from {}: the first runs at {}", server, channel.remoteAddress(), address);
        byte[] text = address.getBytes(StandardCharsets.UTF_8);
        byte[] dated = ByteBuffer.allocate(Long.BYTES + text.length)
                .putLong(directoryVersion)
                .put(text)
                .array();
        sayAndClose(
                channel, heard.isOfOlderRelease() ? new Tagged(Tags.TWIN, text) : new Tagged(Tags.TWIN_AS_OF, dated));
    }

    private static void sayAndClose(Channel channel, Tagged lastWords) {
        channel.writeAndFlush(lastWords.toBuffer());
        channel.close();
    }

    /** The sender waits for the answer, so no bytes are on their way while the channel is between loops. */
    private void move(Channel channel, Inbound inbound, NettyLoop to) {
        channel.deregister()
                .addListener(left -> to.eventLoop().register(channel).addListener(arrived -> {
                    if (arrived.isSuccess() && channel.isActive()) {
                        channel.pipeline().remove(this);
                        inbound.takeOver(channel);
                    } else {
                        channel.close();
                    }
                }));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        LOG.debug("Dropped {}: {}", context.channel().remoteAddress(), Failures.describe(failure));
        context.close();
    }
}
