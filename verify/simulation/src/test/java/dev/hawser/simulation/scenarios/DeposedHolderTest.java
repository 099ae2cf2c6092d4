package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A leader that has slept through a share's arrival lacks it, just like one whose group has lost it. */
class DeposedHolderTest {
    private static final String SHARE = "share1";

    private final Scenario story = new Scenario(3, 5, 2);
    private final SimulatedClient writer = story.connect();

    @Test
    void aDeposedLeaderThatLacksAShareEndsNoMoveAndStopsNobody() {
        add(100);
        order(1);
        SimulatedServer sleeper = story.leaderOf(SHARE);
        Runnable mendLogs = story.cluster
                .meshes()
                .tap((from, to, parcel) ->
                        to.kind() != Mailbox.Kind.RAFT || (from != sleeper.id() && to.server() != sleeper.id()));
        sleeper.process().suspend(Micros.ofSeconds(12));
        story.passMillis(4_000);
        order(2);
        assertThat(entry().group()).isEqualTo(2);

        // The move back is held open while the sleeper wakes.
        Runnable mendPieces = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskPiece);
        order(1);
        story.passMillis(6_000);
        assertThat(entry().isMoving())
                .as("the move that neither group's log has ended is under way")
                .isTrue();

        mendLogs.run();
        mendPieces.run();
        story.passMillis(5_000);
        assertThat(entry().group()).isEqualTo(1);
        add(10);
        assertThat(writer.share(SHARE).counter("boxes").get(writer.hawser().snapshot()))
                .isEqualTo(110);
        story.cluster.awaitReady();
    }

    private ShareEntry entry() {
        return Objects.requireNonNull(story.gateway().catalog().share(SHARE));
    }

    private void add(int boxes) {
        assertThat(story.await(writer.hawser()
                        .runAsync(tx -> writer.share(SHARE).counter("boxes").add(tx, boxes))))
                .isInstanceOf(Outcome.Committed.class);
    }

    private void order(int group) {
        story.await(writer.hawser().adminAsync("move", Json.write(Order.forMove(SHARE, group))));
        story.passMillis(1_500);
    }
}
