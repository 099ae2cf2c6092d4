package dev.hawser.simulation.scenarios;

import dev.hawser.simulation.cluster.Wiretap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import dev.hawser.server.peers.ToGroup;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A commit across two groups is confirmed before one of them has learned its time, which lies ahead of that group's own. Processes at
 * another gateway must not take the group's state for the latest.
 */
class LatestTimeTest {
    private final Scenario story = new Scenario(1, 3, 2);
    private final SimulatedClient writer = story.connect();
    private final SimulatedServer gateway = story.cluster.addServer(false, true);
    private final SimulatedClient reader;

    LatestTimeTest() {
                gateway.start();
        story.cluster.awaitReady();
        reader = story.cluster.newClient(20, List.of(gateway));
    }

    @Test
    void aShareThatIsOpenedAfterTheConfirmationHasTheCommit() {
        Runnable mend = confirmUndecided();

        CompletableFuture<Long> moves = reader.open(List.of("share0"))
                .thenApply(opened -> movesIn(reader.hawser().snapshot()));
        story.passMillis(1_000);
        mend.run();

        assertThat(story.await(moves)).isOne();
    }

    @Test
    void aViewWithoutTheCommitIsAtLeastAsOldAsTheConfirmation() {
        story.await(reader.open(List.of("share0")));
        confirmUndecided();

        for (int millis = 100; millis <= 1_500; millis += 100) {
            story.passMillis(100);
            Snapshot view = reader.hawser().snapshot();
            assertThat(movesIn(view)).isZero();
            assertThat(view.age()).isGreaterThanOrEqualTo(Duration.ofMillis(millis));
        }
    }

    /** Returns what lets the first group decide. Until then nothing that knows the commit's time reaches it. */
    private Runnable confirmUndecided() {
        Set<Integer> apart = Set.of(story.leaderOf("share0").id(), gateway.id());
        var isMended = new AtomicBoolean();
        story.cluster.meshes().tap((from, to, parcel) -> isMended.get() || apart.contains(from) || !apart.contains(to.server())
            || Wiretap.unpack(to, parcel).stream().anyMatch(ToGroup.Validate.class::isInstance));
        SimulatedServer ahead = story.leaderOf("share1");
        story.cluster.meshes().tap((from, to, parcel) -> {
            if (to.server() == ahead.id() && Wiretap.unpack(to, parcel).stream().anyMatch(ToGroup.Validate.class::isInstance)) {
                story.cluster.jumpClock(ahead.process(), Micros.ofSeconds(3));
            }
            return true;
        });
        var outcome = writer.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.untilDurable(),
                        tx -> story.shares.forEach(
                                share -> writer.share(share).counter("moves").add(tx, 1)));
        assertThat(story.await(outcome)).isInstanceOf(Outcome.Committed.class);
        return () -> isMended.set(true);
    }

    private long movesIn(Snapshot view) {
        return reader.share("share0").counter("moves").get(view);
    }
}
