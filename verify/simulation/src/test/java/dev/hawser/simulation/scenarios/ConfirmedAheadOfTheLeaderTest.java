package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A follower counts the majority itself, so it can confirm a commit that its leader has not applied yet. */
class ConfirmedAheadOfTheLeaderTest {
    private final Scenario story =
            new Scenario(Shapes.of(Shape.plain(3, 3, 1).withGatewaysOnStores(), 1, 500, Shapes.alwaysCrowded()));

    @Test
    void aLaterCallThatOnlyReadsGetsALaterTime() {
        SimulatedServer leader = story.leaderOf("share0");
        SimulatedServer follower = story.cluster.stores().stream()
                .filter(store -> !store.equals(leader))
                .findFirst()
                .orElseThrow();
        var writer = new Writer(story, story.shares, List.of(follower));
        var reader = new Writer(story, story.shares, List.of(leader));
        writer.repeat("before", tx -> writer.rewrite(tx, "share0", "before"));
        story.passMillis(1_000);
        writer.stop();
        story.passMillis(20);
        var hasAttempt = new AtomicBoolean();
        Runnable mend = story.cluster.meshes().tap((from, to, parcel) -> {
            if (Wiretap.unpack(to, parcel).stream().anyMatch(ToGroup.Validate.class::isInstance)) {
                hasAttempt.set(true);
            }
            return !hasAttempt.get() || to.server() != leader.id() || to.kind() != Mailbox.Kind.RAFT;
        });

        Outcome<?> written = story.await(writer.client.hawser().runAsync(tx -> writer.rewrite(tx, "share0", "n")));
        var reading = reader.client
                .hawser()
                .runAsync(tx -> reader.share("share0").counter("other").get(tx));
        story.passMillis(5);
        mend.run();

        assertThat(story.leaderOf("share0")).isEqualTo(leader);
        assertThat(timeOf(story.await(reading))).isGreaterThan(timeOf(written));
    }

    private static long timeOf(Outcome<?> outcome) {
        return ((Outcome.Committed<?>) outcome).time();
    }
}
