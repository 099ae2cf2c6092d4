package dev.hawser.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** See journal/bugs/a-stopping-server-logs-errors-for-http-calls.md. */
class CallerTest {
    @Test
    @SuppressWarnings("NullAway") // Sending needs neither a claim nor a request.
    void anAnswerAfterTheServerHasStoppedFailsAndItsSenderHearsOfIt() throws InterruptedException {
        var loops = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
        Channel channel = loops.register(new LocalChannel()).sync().channel();
        channel.close().sync();
        loops.shutdownGracefully(0, 1, TimeUnit.MINUTES).sync();
        List<Boolean> heard = new ArrayList<>();

        var unused = new Caller(channel, null, bytes -> {}, null, new AtomicReference<>())
                .send("late")
                .addListener(written -> heard.add(written.isSuccess()));

        assertThat(heard).containsExactly(false);
    }
}
