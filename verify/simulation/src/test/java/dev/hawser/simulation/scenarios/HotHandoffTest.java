package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Weather;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Writers queue for one object, and also hold the shares of two other groups, which are busy. Their gateway is on a server of its own. */
class HotHandoffTest {
    private final Scenario story = new Scenario(Shape.plain(3, 3, 3).withGatewaysOnStores());
    private final SimulatedServer gateway = story.cluster.addServer(false, true);
    private final Writers crowd;

    HotHandoffTest() {
        gateway.start();
        story.cluster.awaitReady();
        List<SimulatedServer> apart = List.of(gateway);
        new Writers(story, 4, apart)
                .repeat(
                        "ordinary",
                        (writer, tx) -> writer.share("share1").counter("n").add(tx, 1));
        new Writers(story, 4, apart)
                .repeat(
                        "ordinary",
                        (writer, tx) -> writer.share("share2").counter("n").add(tx, 1));
        crowd = new Writers(story, 8, apart);
        // Of three more shares, one is in the hot group, and lags with it.
        crowd.all.forEach(writer -> story.await(writer.client.open(List.of("more0", "more1", "more2"))));
        crowd.repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(3_000);
    }

    @Test
    void fourHopsAndTwoWritesAreAllThatAHandoffTakes() {
        assertThat(commitsInTwoSeconds()).isGreaterThan(900);
    }

    /** A hop takes from 1 to 2 ms, and the write to a disk counts as a third of one. */
    @Test
    void whereHopsAreLongThreeOfThemDo() {
        story.cluster.network().setWeather(Weather.calm(2_000));
        story.passMillis(1_000);

        assertThat(2_000 / 1.5 / commitsInTwoSeconds()).isLessThan(3.8);
    }

    @Test
    void aSlowGroupBesideItDoesNotSlowTheHandoff() {
        int calm = commitsInTwoSeconds();
        assertThat(story.leaderOf("share1")).isNotEqualTo(story.leaderOf("share0"));

        story.cluster.meshes().makeLate(story.leaderOf("share1").id(), Micros.ofMillis(10));
        story.passMillis(500);

        // A call ends when its view has the commit, which takes 20 ms now. So eight writers cannot fill the queue.
        assertThat(commitsInTwoSeconds()).isGreaterThan(780);
        var more = new Writers(story, 8, List.of(gateway))
                .repeat("reschedule", (writer, tx) -> writer.rewrite(tx, "share0", "hot"));
        story.passMillis(2_000);
        more.resetScore();
        assertThat(commitsInTwoSeconds() + more.commits()).isGreaterThan(calm * 8 / 10);
    }

    @Test
    void commitsAcrossGroupsOnOtherKeysOfTheHotShareDoNotSlowTheHandoff() {
        story.cluster.network().setWeather(Weather.calm(1_500));
        story.passMillis(1_000);
        int alone = commitsInTwoSeconds();

        new Writers(story, 20, List.of(gateway)).repeat("move", (writer, tx) -> {
            writer.share("share0").counter("arrivals").add(tx, 1);
            writer.share("share1").counter("departures").add(tx, 1);
        });
        story.passMillis(1_000);

        assertThat(commitsInTwoSeconds()).isGreaterThan(alone * 97 / 100);
    }

    @Test
    void theLeadersServerSendsTheWritersNoShareOfAnotherGroup() {
        String leader = story.leaderOf("share0").host();
        Set<Integer> sharesSent = new TreeSet<>();
        story.cluster.links().setTap((from, to, fromProcess, bytes) -> {
            boolean toAWriter =
                    crowd.all.stream().anyMatch(writer -> writer.client.name().equals(to));
            for (Message message : Wiretap.unpack(fromProcess, bytes)) {
                if (from.equals(leader) && toAWriter && message instanceof ToProcess.FramePart part) {
                    sharesSent.add(part.section().share());
                }
            }
        });
        story.passMillis(200);

        assertThat(sharesSent).hasSize(1);
    }

    private int commitsInTwoSeconds() {
        crowd.resetScore();
        story.passMillis(2_000);
        return crowd.commits();
    }
}
