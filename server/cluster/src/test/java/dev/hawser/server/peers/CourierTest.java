package dev.hawser.server.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class CourierTest {
    private final Deque<Runnable> posted = new ArrayDeque<>();
    private final Map<Mailbox, byte[]> sent = new LinkedHashMap<>();
    private final Courier courier = new Courier(new NotingMesh(), new PostingLoop(), new ClusterClock(() -> 0));

    @Test
    void aCircularIsOneArrayAndWhatIsAddedForOneReaderReachesNoOther() {
        Message circular = courier.circular(number(7));
        courier.send(hub(5), number(6));
        List.of(hub(2), hub(3), hub(4), hub(5)).forEach(to -> courier.send(to, circular));
        courier.send(hub(4), number(8));

        posted.remove().run();

        assertThat(sent.get(hub(2))).isSameAs(sent.get(hub(3)));
        assertThat(messagesTo(hub(2))).containsExactly(7);
        assertThat(messagesTo(hub(4))).containsExactly(7, 8);
        assertThat(messagesTo(hub(5))).containsExactly(6, 7);
    }

    private byte[] messagesTo(Mailbox to) {
        byte[] parcel = Objects.requireNonNull(sent.get(to));
        return Arrays.copyOfRange(parcel, Long.BYTES, parcel.length);
    }

    private static Message number(int number) {
        return out -> out.writeByte(number);
    }

    private static Mailbox hub(int server) {
        return new Mailbox(server, Mailbox.Kind.HUB, 0);
    }

    private static Mailbox lane(int server) {
        return new Mailbox(server, Mailbox.Kind.LANE, 0);
    }

    private final class NotingMesh implements Mesh {
        @Override
        public int self() {
            return 1;
        }

        @Override
        public void send(Mailbox to, byte[] message) {
            assertThat(sent.put(to, message)).isNull();
        }

        @Override
        public void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver) {}

        @Override
        public void close(Mailbox.Kind kind, int number) {}
    }

    private final class PostingLoop implements Loop {
        @Override
        public long nowMicros() {
            return 0;
        }

        @Override
        public void execute(Runnable task) {
            posted.add(task);
        }

        @Override
        public Timer schedule(long delayMicros, Runnable task) {
            throw new AssertionError("no parcel waits for a timer");
        }

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(1);
        }
    }
}
