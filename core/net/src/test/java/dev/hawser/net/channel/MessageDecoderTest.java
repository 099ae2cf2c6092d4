package dev.hawser.net.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class MessageDecoderTest {
    private final MessageDecoder decoder = new MessageDecoder(Framing.LENGTH, 1 << 20);
    private final EmbeddedChannel channel = new EmbeddedChannel(decoder);

    @Test
    void halfAMessageIsLetGoAsSoonAsItsChannelIsClosed() {
        channel.writeInbound(Unpooled.buffer().writeInt(1 << 20).writeZero(60_000));
        assertThat(decoder.heldBytes()).isEqualTo(60_000);

        channel.close();

        assertThat(decoder.heldBytes()).isZero();
    }
}
