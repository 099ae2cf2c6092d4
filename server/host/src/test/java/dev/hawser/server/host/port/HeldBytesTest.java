package dev.hawser.server.host.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.memory.WorkAccount;
import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeldBytesTest {
    @Test
    void whoeverHoldsTheMostMakesRoomThoughAnotherAsksLastAndHasTheOldestMessage() {
        var partial = new HeldBytes<Channel>(() -> 100, WorkAccount.boundless(), Channel::close);
        List<Channel> channels = Stream.<Channel>generate(() -> new EmbeddedChannel(DefaultChannelId.newInstance()))
                .limit(4)
                .toList();
        partial.grow(channels.get(0), "honest", 30);
        channels.subList(1, 4).forEach(channel -> partial.grow(channel, "greedy", 23));

        partial.grow(channels.get(0), "honest", 40);

        assertThat(channels).extracting(Channel::isOpen).containsExactly(true, false, true, true);
    }
}
