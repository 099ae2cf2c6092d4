package dev.hawser.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.SharedQueue;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.net.NettyLoop;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What happens to the threads of a real connection. */
@Timeout(120)
class ThreadTroubleTest {
    @Test
    void aConnectionWhoseThreadDiesEndsItsCallsAndTheNextGetsAnotherThread() throws Exception {
        try (TestCluster cluster = TestCluster.start()) {
            Hawser hawser = cluster.connect();
            SharedQueue<String> jobs = hawser.create("yard").queue("jobs", String.class);
            var take = hawser.transactAsync(TransactionOptions.DEFAULT.withDeadline(Duration.ofHours(1)), jobs::take);

            // Nothing but a full heap makes Netty's loop fail, and this ends its thread just as unexpectedly.
            hawser.watch(
                    Runnable::run,
                    (snapshot, changes) -> Objects.requireNonNull(NettyLoop.current())
                            .eventLoop()
                            .shutdownGracefully(0, 0, TimeUnit.SECONDS));

            assertThatThrownBy(() -> take.get(30, TimeUnit.SECONDS).orThrow()).hasMessageContaining("thread has died");
            assertThat(hawser.state()).isEqualTo(ConnectionState.CLOSED);
            for (int i = 0; i < 10; i++) {
                assertThat(cluster.connect().list("yard")).containsExactly("yard");
            }
        }
    }

    @Test
    void resolveThrowsOnAnInterruptedThreadSoThatALoopAroundItEnds() {
        try (TestCluster cluster = TestCluster.start()) {
            Hawser hawser = cluster.connect();
            TransactionId id = hawser.newTransactionId();
            cluster.stopServer(1);

            Thread.currentThread().interrupt();
            try {
                assertThatThrownBy(() -> hawser.resolve(id)).isInstanceOf(UnavailableException.class);
            } finally {
                assertThat(Thread.interrupted()).isTrue();
            }
        }
    }
}
