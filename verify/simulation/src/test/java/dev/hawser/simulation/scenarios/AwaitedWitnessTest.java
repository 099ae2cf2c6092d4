package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** There is one data group, and more stores than replicas. A cold start waits for half of the other stores, however long they take. */
class AwaitedWitnessTest {
    private Scenario story = new Scenario(1, 2, 1);

    @ParameterizedTest
    @CsvSource({"1, 2, 1", "1, 3, 1", "3, 7, 1", "3, 9, 2"})
    void volumesThatWereRolledBackElectNobodyThoughTheirWitnessesAnswerAMinuteLate(
            int replicas, int stores, int awaited) {
        story = new Scenario(Shape.plain(replicas, stores, 1));
        List<SimulatedServer> holders = holders();
        List<SimulatedDisk> old =
                holders.stream().map(store -> store.disk().copy()).toList();
        assertThat(add()).isInstanceOf(Outcome.Committed.class);
        story.passMillis(200);
        for (int i = 0; i < old.size(); i++) {
            holders.get(i).swapDisk(old.get(i));
        }
        Runnable answer = delayAnswersTo(holders);
        holders.forEach(SimulatedServer::start);

        assertNoLeaderFor(60, holders);
        List<Integer> others = story.cluster.stores().stream()
                .filter(store -> !holders.contains(store))
                .map(SimulatedServer::id)
                .toList();
        assertThat(story.cluster.status().problems())
                .anyMatch(problem -> problem.contains("until %d of servers %s have said".formatted(awaited, others)))
                .noneMatch(problem -> problem.startsWith("group 1 "));

        answer.run();
        assertNoLeaderFor(10, holders);
        assertThat(story.cluster.status().problems()).anyMatch(problem -> problem.startsWith("group 1 stays stopped"));
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "3, 7"})
    void soundVolumesServeOnceTheirWitnessesHaveAnswered(int replicas, int stores) {
        story = new Scenario(Shape.plain(replicas, stores, 1));
        List<SimulatedServer> holders = holders();
        Runnable answer = delayAnswersTo(holders);
        holders.forEach(SimulatedServer::cutPower);
        holders.forEach(SimulatedServer::start);
        assertNoLeaderFor(60, holders);

        answer.run();
        story.passMillis(3_000);

        assertThat(add()).isInstanceOf(Outcome.Committed.class);
        assertThat(story.cluster.status().problems()).isEmpty();
    }

    @Test
    void aColdStartDoesWithoutHalfOfTheOtherStores() {
        story = new Scenario(Shape.plain(3, 7, 1));
        List<SimulatedServer> holders = holders();
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        holders.forEach(SimulatedServer::start);
        story.cluster.gateways().forEach(SimulatedServer::start);
        story.cluster.stores().stream().filter(store -> !store.isUp()).limit(1).forEach(SimulatedServer::start);
        story.passMillis(5_000);

        assertThat(add()).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aStoreThatHasBeenDrainedIsNotAwaited() {
        story.await(story.cluster.newOperatorsTool().hawser().adminAsync("drain", "{\"server\": 2}"));
        story.passMillis(3_000);
        story.cluster.stores().forEach(SimulatedServer::cutPower);

        story.cluster.server(1).start();
        story.passMillis(5_000);

        assertThat(story.cluster.status().groups()).allMatch(group -> group.leader() == 1);
    }

    private List<SimulatedServer> holders() {
        return story.cluster.status().groups().get(1).replicas().stream()
                .map(replica -> story.cluster.server(replica.server()))
                .toList();
    }

    /** A question is repeated at every tick, so to lose the answers is to delay them. */
    private Runnable delayAnswersTo(List<SimulatedServer> holders) {
        return story.cluster
                .meshes()
                .tap((from, to, parcel) -> holders.contains(story.cluster.server(from))
                        || Wiretap.unpackForServer(to, parcel).stream()
                                .noneMatch(ToServer.Remembered.class::isInstance));
    }

    private void assertNoLeaderFor(int seconds, List<SimulatedServer> holders) {
        for (int second = 0; second < seconds; second++) {
            story.passMillis(1_000);
            for (SimulatedServer holder : holders) {
                assertThat(story.await(holder.report()).replicas())
                        .allMatch(replica -> replica.status().leader() == 0);
            }
        }
    }

    private Outcome<?> add() {
        SimulatedClient client = story.connect();
        Outcome<?> outcome = story.await(client.hawser()
                .runAsync(
                        tx -> client.share(story.shares.get(0)).counter("count").add(tx, 1)));
        client.process().kill();
        return outcome;
    }
}
