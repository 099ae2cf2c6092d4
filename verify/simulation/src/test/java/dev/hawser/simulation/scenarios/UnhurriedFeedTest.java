package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.peers.ToHub;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sole group puts off the feed of a gateway at which nobody waits. */
class UnhurriedFeedTest {
    @Test
    void aGatewayIsFedBeforeItsStepsLeaveTheTail() {
        StoreSettings store = Shapes.withFeedTail(600);
        var story = new Scenario(Shapes.of(Shape.plain(3, 3, 1).withGatewaysOnStores(), 1, 50, store));
        SimulatedServer leader = story.leaderOf("share0");
        SimulatedServer other = story.cluster.gateways().stream()
                .filter(gateway -> !gateway.equals(leader))
                .findFirst()
                .orElseThrow();
        var writer = new Writer(story, story.shares, List.of(leader));
        var idle = new Writer(story, story.shares, List.of(other));
        List<Integer> startedAfresh = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            if (Wiretap.unpack(to, parcel).stream().anyMatch(ToHub.FeedStart.class::isInstance)) {
                startedAfresh.add(to.server());
            }
            return true;
        });

        writer.repeat("quick", tx -> writer.rewrite(tx, "share0", "n"));
        story.passMillis(500);

        assertThat(idle.share("share0").counter("n").get(idle.client.hawser().snapshot()))
                .isGreaterThan(300);
        assertThat(startedAfresh).isEmpty();
    }
}
