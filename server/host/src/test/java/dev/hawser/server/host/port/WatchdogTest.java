package dev.hawser.server.host.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.net.NettyLink;
import dev.hawser.net.channel.Framing;
import dev.hawser.net.channel.MessageDecoder;
import dev.hawser.server.memory.WorkAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What counts against the room for messages that are still arriving, which is 100 KB here. */
class WatchdogTest {
    private final PortQuota quota = new PortQuota(100, 1, () -> 100_000, new WorkAccount());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void smallHalvesOfMessagesCountThoughTheyComeBehindAWholeOne(boolean isBehindAWholeOne) {
        List<EmbeddedChannel> channels =
                Stream.generate(this::greeted).limit(10).toList();

        for (EmbeddedChannel channel : channels) {
            ByteBuf read = isBehindAWholeOne ? message(1) : Unpooled.buffer();
            channel.writeInbound(read.writeInt(1 << 20).writeZero(30_000));
        }

        assertThat(channels).filteredOn(EmbeddedChannel::isOpen).hasSize(3);
    }

    @Test
    void wholeMessagesDoNotCount() {
        List<EmbeddedChannel> channels =
                Stream.generate(this::greeted).limit(10).toList();

        for (EmbeddedChannel channel : channels) {
            ByteBuf inTwoReads = message(60_000);
            channel.writeInbound(inTwoReads.readRetainedSlice(30_000), inTwoReads, message(30_000));
        }

        assertThat(channels).allMatch(EmbeddedChannel::isOpen);
    }

    @Test
    void aCrowdOfStrangersGivesWayToALargerMessageOfAnIdentity() {
        EmbeddedChannel honest = greeted();
        honest.writeInbound(Unpooled.buffer().writeInt(1 << 20).writeZero(40_000));

        for (int stranger = 0; stranger < 20; stranger++) {
            var channel = new EmbeddedChannel(DefaultChannelId.newInstance());
            channel.pipeline().addLast(new Watchdog(channel, quota, 0, Duration.ofDays(1)));
            channel.writeInbound(Unpooled.buffer().writeZero(10_000));
        }

        assertThat(honest.isOpen()).isTrue();
    }

    /** See journal/bugs/curls-large-commit-is-cut-off-after-ten-seconds.md. */
    @Test
    void aFirstRequestsBodyMayTakeAsLongAsItKeepsComing() {
        var channel = new EmbeddedChannel(DefaultChannelId.newInstance());
        channel.freezeTime();
        var watchdog = new Watchdog(channel, quota, 0, Duration.ofSeconds(10));
        channel.pipeline().addLast(watchdog);
        watchdog.allowBody(1 << 20);

        for (int bytes : List.of(20_000, 20_000, 20_000, 10_000)) {
            assertThat(channel.isOpen()).isTrue();
            channel.writeInbound(Unpooled.buffer().writeZero(bytes));
            channel.advanceTimeBy(10, TimeUnit.SECONDS);
            channel.runScheduledPendingTasks();
        }

        assertThat(channel.isOpen()).isFalse();
    }

    private static ByteBuf message(int bytes) {
        return Unpooled.buffer().writeInt(bytes).writeZero(bytes);
    }

    private EmbeddedChannel greeted() {
        var channel = new EmbeddedChannel(DefaultChannelId.newInstance());
        var watchdog = new Watchdog(channel, quota, 0, Duration.ofDays(1));
        watchdog.chargeTo(() -> "an identity");
        channel.pipeline()
                .addLast(watchdog, new MessageDecoder(Framing.LENGTH, NettyLink.MAX_MESSAGE_BYTES))
                .addLast(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object message) {
                        watchdog.onMessage(((byte[]) message).length);
                    }
                });
        channel.writeInbound(message(1));
        return channel;
    }
}
