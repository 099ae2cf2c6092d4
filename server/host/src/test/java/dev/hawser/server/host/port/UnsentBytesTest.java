package dev.hawser.server.host.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.net.NettyLink;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.channel.Framing;
import dev.hawser.server.memory.WorkAccount;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Real links over sockets that take only what they are told to. There is room for 1 MB. */
class UnsentBytesTest {
    private static final int ROOM = 1 << 20;

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final NettyLoop loop = new NettyLoop("lane", failures::add);
    private final HeldBytes<PortQuota.Unread> account =
            new HeldBytes<>(() -> ROOM, WorkAccount.boundless(), PortQuota.Unread::giveWay);

    @AfterEach
    void nothingHasFailed() {
        loop.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void aFewUnreadRepliesInEachOfManySessionsAreLimitedToo() {
        Client slow = new Client("slow");
        slow.isSent(200_000);
        List<Client> deaf = clients(50, "deaf");

        deaf.forEach(client -> client.isSent(200_000));

        assertThat(deaf).filteredOn(Client::isOpen).isEqualTo(deaf.subList(48, 50));
        assertThat(slow.isOpen()).isTrue();
    }

    @Test
    void whatOnlyWaitsInTheChannelCounts() {
        List<Client> deaf = clients(40, "deaf");

        deaf.forEach(client -> client.isSent(50_000));

        assertThat(deaf).filteredOn(Client::isOpen).hasSize(20);
    }

    @Test
    void aClientThatReadsOutlastsOneOfItsIdentityThatStalledLater() {
        List<Client> consoles = clients(3, "console");
        consoles.get(0).isSent(200_000);
        consoles.get(0).isSent(200_000);
        consoles.get(1).isSent(400_000);

        consoles.get(0).reads(4);
        consoles.get(2).isSent(400_000);

        assertThat(consoles).extracting(Client::isOpen).containsExactly(true, false, true);
    }

    @Test
    void whatTheSocketsTakeAtOnceDoesNotCount() {
        List<Client> consoles = clients(20, "console");
        consoles.forEach(client -> client.reads(Integer.MAX_VALUE));

        onLoop(() -> consoles.forEach(client -> client.link.send(new byte[ROOM / 2])));

        assertThat(consoles).allMatch(Client::isOpen);
    }

    @Test
    void roomComesBackWhenAClientReadsOrGoes() {
        List<Client> earlier = clients(3, "earlier");
        earlier.forEach(client -> client.isSent(300_000));
        earlier.get(0).reads(Integer.MAX_VALUE);
        onLoop(earlier.get(1).link::close);
        onLoop(earlier.get(2)::close);
        Client later = new Client("later");

        later.isSent(ROOM - 100_000);

        assertThat(later.isOpen()).isTrue();
    }

    private List<Client> clients(int count, String holder) {
        return Stream.generate(() -> new Client(holder)).limit(count).toList();
    }

    /** Runs the task, and all that follows from it. */
    private void onLoop(Runnable task) {
        CompletableFuture.runAsync(task, loop).join();
        while (CompletableFuture.supplyAsync(loop::backlog, loop).join() > 0) {
            Thread.onSpinWait();
        }
    }

    private final class Client extends EmbeddedChannel {
        final NettyLink link = new NettyLink(loop, Framing.LENGTH);
        private int chunksToTake;

        Client(String holder) {
            onLoop(() -> {
                link.belongsTo(holder);
                UnsentBytes.count(loop, link, account);
                pipeline().addLast(link);
                link.startSending();
            });
        }

        void isSent(int bytes) {
            onLoop(() -> link.send(new byte[bytes]));
        }

        void reads(int chunks) {
            onLoop(() -> {
                chunksToTake = chunks;
                flush();
            });
        }

        @Override
        protected void doWrite(ChannelOutboundBuffer written) {
            while (chunksToTake > 0 && written.current() != null) {
                chunksToTake--;
                written.remove();
            }
        }
    }
}
