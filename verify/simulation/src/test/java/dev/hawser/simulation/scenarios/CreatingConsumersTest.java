package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.ConsumerExistsException;
import dev.hawser.Feed;
import dev.hawser.NoSuchConsumerException;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.client.feed.Feeds;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A consumer comes about only when somebody asks for that, and then once. */
class CreatingConsumersTest extends FeedStory {
    @Test
    void ofTwoThatCreateOneNameAtOnceOnlyOneSucceeds() {
        List<SimulatedClient> clients = List.of(story.connect(), story.connect());
        List<CompletableFuture<FeedReader>> calls = clients.stream()
                .map(client -> client.hawser().feeds().create("billing", "share*", Feed.Start.NOW))
                .toList();
        story.passMillis(5_000);

        assertThat(calls).allMatch(CompletableFuture::isDone);
        assertThat(calls)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .singleElement()
                .satisfies(loser ->
                        assertThatThrownBy(loser::join).hasMessageContaining(ConsumerExistsException.class.getName()));
    }

    @Test
    void aCreationWhoseAnswerIsLostKnowsItsOwnConsumer() {
        Feeds feeds = story.connect().hawser().feeds();
        Runnable mend = Wiretap.lose(
                story.cluster,
                (to, message) -> message instanceof ToHistory.Consumers told
                        && !told.consumers().isEmpty());
        var creation = feeds.create("billing", "share*", Feed.Start.NOW);
        story.passMillis(300);
        story.gateway().kill();
        mend.run();
        story.gateway().start();

        story.await(creation);
        assertThat(story.await(feeds.list())).hasSize(1);
    }

    @Test
    void aClientOf050StillCreatesByOpeningAlsoAfterARecoveryThatLostNothing() {
        story.passMillis(2_000);
        recover(story.cluster.servers());
        Feeds feeds = story.connect().hawser().feeds();

        story.await(feeds.asker().ask(number -> new ToGateway.OpenFeed(number, "old", "*", true), ToProcess.class));

        assertThat(story.await(feeds.list())).hasSize(1);
    }

    @Test
    void aRecoveredClusterHasThisReleasesVersionBeforeAllItsServersHaveStarted() {
        story = new Scenario(Shape.plain(3, 3, 1), 1, 10);
        story.passMillis(2_000);
        story.cluster.servers().forEach(server -> server.install(Versions.CLUSTER));
        installRecovery(story.cluster.servers());
        story.cluster.servers().forEach(SimulatedServer::start);
        story.gateway().kill();
        story.passMillis(10_000);
        assertThat(story.cluster.server(1).catalog().clusterVersion()).isEqualTo(Versions.CLUSTER.newest());

        story.gateway().start();
        story.cluster.awaitReady();
        SimulatedClient client = story.connect("later");
        assertThat(story.await(client.hawser().adminAsync("chronicle", "{}"))).contains("later");
    }

    @Test
    void bothCallsKeepTheirMeaningsBeforeAnUpgradeHasEnded() {
        var cluster = new SimulatedCluster(Shape.plain(1, 1, 1), new Dice(1), new Timeline(null));
        cluster.startOverAt(10);
        cluster.awaitReady();
        assertThat(cluster.server(1).catalog().clusterVersion()).isEqualTo(10);
        long patience = Micros.ofSeconds(10);
        Feeds feeds = cluster.newClient(0).hawser().feeds();

        assertThatThrownBy(() -> cluster.await(feeds.open("billing", "*"), patience, "it is refused"))
                .hasMessageContaining(NoSuchConsumerException.class.getName());
        cluster.await(feeds.create("billing", "*", Feed.Start.NOW), patience, "it is created");
        cluster.await(feeds.open("billing", "*"), patience, "it opens");
        assertThatThrownBy(() -> cluster.await(feeds.create("billing", "*", Feed.Start.NOW), patience, "it is refused"))
                .hasMessageContaining(ConsumerExistsException.class.getName());
    }
}
