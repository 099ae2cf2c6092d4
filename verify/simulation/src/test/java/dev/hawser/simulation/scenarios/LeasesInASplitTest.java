package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Lease;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The servers fall into two sides, each with a group's leader and a gateway. */
class LeasesInASplitTest {
    /** Of two stores, neither side has a majority. Of three, the side has one on which the holder is not. */
    @ParameterizedTest
    @CsvSource({"2, true", "2, false", "3, true", "3, false"})
    void aHolderThatReachesBothSidesKeepsItsLeasesOnBoth(int stores, boolean opensShares) {
        var story = new Scenario(Shape.plain(1, stores, 2).withGatewaysOnStores());
        story.connect();
        SimulatedServer alone = story.leaderOf("share0");
        SimulatedClient holder = holderAt(story, alone, opensShares);

        Runnable heal = cutOff(story, alone);
        story.passMillis(25_000);
        heal.run();
        story.passMillis(10_000);

        assertThat(heldIn(story)).isEqualTo(story.shares);
        holder.process().kill();
        story.passMillis(4_000);
        assertThat(heldIn(story)).isEmpty();
    }

    @Test
    void soDoesOneThatReachesOneSideIfNeitherCanCommit() {
        var story = new Scenario(Shape.plain(1, 2, 2).withGatewaysOnStores());
        story.connect();
        SimulatedServer alone = story.leaderOf("share0");
        SimulatedClient holder = holderAt(story, alone, true);

        Runnable heal = story.cluster
                .network()
                .partition(
                        List.of(alone.host(), holder.name())::contains,
                        story.leaderOf("share1").host()::equals);
        story.passMillis(25_000);
        heal.run();
        story.passMillis(10_000);

        assertThat(heldIn(story)).isEqualTo(story.shares);
    }

    @Test
    void aHolderThatDiesMeanwhileLosesItsLeaseInTimeOnTheSideThatCommits() {
        var story = new Scenario(Shape.plain(1, 3, 2).withGatewaysOnStores());
        story.connect();
        SimulatedServer alone = story.leaderOf("share0");
        SimulatedClient holder = holderAt(story, alone, true);
        SimulatedClient standby = story.connect("share1");

        cutOff(story, alone);
        story.passMillis(20_000);
        assertThat(isHeld(story, standby, "share1")).isTrue();
        holder.process().kill();
        story.passMillis(3_500);

        assertThat(isHeld(story, standby, "share1")).isFalse();
    }

    /** Its only open share is on the small side, which draws it there. */
    @Test
    void aHolderThatChangesSidesKeepsItsLeaseOnTheSideThatItLeft() {
        var story = new Scenario(Shape.plain(1, 3, 2).withGatewaysOnStores());
        story.connect();
        SimulatedClient holder =
                story.cluster.connect(story.cluster.newClient(0, List.of(story.leaderOf("share1"))), List.of("share0"));
        story.await(holder.findRemote("share1"));
        Lease<String> lease = holder.hawser().lease(cranes(holder, "share1"), "QC1", Duration.ofSeconds(2));
        assertThat(story.await(holder.hawser().runAsync(tx -> lease.acquire(tx, "holder"))))
                .isInstanceOf(Outcome.Committed.class);
        story.passMillis(6_000);

        Runnable heal = cutOff(story, story.leaderOf("share0"));
        story.passMillis(25_000);
        heal.run();
        story.passMillis(10_000);

        assertThat(heldIn(story)).containsExactly("share1");
    }

    @Test
    void aProcessThatReachesBothSidesCommitsOnTheLargeOne() {
        var story = new Scenario(Shape.plain(1, 3, 2).withGatewaysOnStores());
        story.connect();
        SimulatedServer alone = story.leaderOf("share0");
        SimulatedClient writer = story.cluster.connect(story.cluster.newClient(0, List.of(alone)), story.shares);
        SimulatedClient witness =
                story.cluster.connect(story.cluster.newClient(0, List.of(story.leaderOf("share1"))), story.shares);

        cutOff(story, alone);
        story.passMillis(20_000);

        if (!(write(story, witness) instanceof Outcome.Committed)) {
            throw new IllegalStateException("The large side does not commit.");
        }
        assertThat(write(story, writer)).isInstanceOf(Outcome.Committed.class);
    }

    private static Object write(Scenario story, SimulatedClient client) {
        return story.await(
                client.hawser().runAsync(tx -> cranes(client, "share1").put(tx, "QC2", "idle")));
    }

    private static SimulatedClient holderAt(Scenario story, SimulatedServer gateway, boolean opensShares) {
        SimulatedClient holder = story.cluster.connect(
                story.cluster.newClient(0, List.of(gateway)), opensShares ? story.shares : List.of());
        for (String share : story.shares) {
            if (!opensShares) {
                story.await(holder.findRemote(share));
            }
            Lease<String> lease = holder.hawser().lease(cranes(holder, share), "QC1", Duration.ofSeconds(2));
            assertThat(story.await(holder.hawser().runAsync(tx -> lease.acquire(tx, "holder"))))
                    .isInstanceOf(Outcome.Committed.class);
        }
        story.passMillis(6_000);
        return holder;
    }

    private static Runnable cutOff(Scenario story, SimulatedServer alone) {
        return story.cluster
                .network()
                .partition(alone.host()::equals, host -> SimulatedServer.isServer(host) && !host.equals(alone.host()));
    }

    private static List<String> heldIn(Scenario story) {
        SimulatedClient reader = story.connect();
        return story.shares.stream()
                .filter(share -> isHeld(story, reader, share))
                .toList();
    }

    private static boolean isHeld(Scenario story, SimulatedClient reader, String share) {
        return !story.await(reader.hawser().fetchAsync(cranes(reader, share)::keys))
                .isEmpty();
    }

    private static SharedMap<String, String> cranes(SimulatedClient client, String share) {
        return Objects.requireNonNullElseGet(client.remotes().get(share), () -> client.share(share))
                .map("cranes", String.class);
    }
}
