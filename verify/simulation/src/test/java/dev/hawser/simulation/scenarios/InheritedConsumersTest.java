package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Feed;
import dev.hawser.NoSuchConsumerException;
import dev.hawser.client.feed.Feeds;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.DirectoryState;
import dev.hawser.server.directory.Secret;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** What the names of identities and shares mean to a consumer in a cluster that succeeds its own. */
class InheritedConsumersTest extends FeedStory {
    @Test
    void aRestoredConsumerBelongsToItsIdentityUnderTheNewSecret() {
        var cluster = new SimulatedCluster(Shape.plain(1, 1, 1), new Dice(1), new Timeline(null));
        long patience = Micros.ofSeconds(10);
        cluster.awaitReady();
        SimulatedClient tool = cluster.newClient(0);
        Feeds feeds = tool.hawser().feeds();
        String order = Json.write(Order.forBackup(5, Micros.ofSeconds(1_000)));
        cluster.await(tool.hawser().adminAsync("begin-restore", order), patience, "it begins");
        for (ConsumerEntry consumer : List.of(
                new ConsumerEntry("billing", 9, "yard", 7, "ann", HistoryPosition.START),
                new ConsumerEntry("unsecured", 10, "yard", 0, "anonymous", HistoryPosition.START))) {
            cluster.await(feeds.restore(5, consumer), patience, "the consumer is restored");
        }
        cluster.await(tool.hawser().adminAsync("finish-restore", order), patience, "it ends");

        Secret secret = Objects.requireNonNull(cluster.server(1).catalog().secret());
        assertThat(cluster.await(feeds.listForBackup(), patience, "it lists"))
                .extracting(ConsumerEntry::owner)
                .containsExactly(secret.ownerOf("ann"), 0L);

        assertThatThrownBy(() -> cluster.await(feeds.open("newer", "yard"), patience, "it is refused"))
                .as("a consumer that is newer than the backup")
                .hasMessageContaining(NoSuchConsumerException.class.getName());
        var asOf050 =
                feeds.asker().ask(number -> new ToGateway.OpenFeed(number, "newer", "yard", true), ToProcess.class);
        assertThatThrownBy(() -> cluster.await(asOf050, patience, "it is refused"))
                .hasMessageContaining("--create newer");
    }

    @Test
    void aRestoredClusterMakesAConsumerBeforeItsUpgradeHasEnded() {
        var cluster = new SimulatedCluster(Shape.plain(1, 1, 1), new Dice(1), new Timeline(null));
        long patience = Micros.ofSeconds(10);
        cluster.startOverAt(
                10,
                founded -> new Command.BeginRestore(5, Micros.ofSeconds(1_000))
                        .applyTo(new DirectoryState(founded, 0))
                        .directory());
        cluster.awaitReady();
        SimulatedClient tool = cluster.newClient(0);
        cluster.await(
                tool.hawser().adminAsync("finish-restore", Json.write(Order.forBackup(5, 0))), patience, "it ends");
        Feeds feeds = tool.hawser().feeds();

        assertThatThrownBy(() -> cluster.await(feeds.open("audit", "*"), patience, "it is refused"))
                .hasMessageContaining(NoSuchConsumerException.class.getName());
        cluster.await(feeds.create("audit", "*", Feed.Start.NOW), patience, "it is created");

        assertThat(cluster.await(feeds.list(), patience, "it lists")).hasSize(1);
    }

    @Test
    void aShareWhoseNameOnlyBeginsLikeAMadeUpOneHidesNoCommit() {
        SimulatedClient client = story.connect();
        open(client, "billing");
        int next = Objects.requireNonNull(story.gateway().catalog().share("share0"))
                .id();
        while (story.gateway().catalog().share(next) != null) {
            next++;
        }
        String name = "recovered-" + next + "027";
        SimulatedClient founder = story.connect(name);
        assertThat(Objects.requireNonNull(story.gateway().catalog().share(name)).id())
                .isEqualTo(next);
        write(founder, name, 1, 10);
        write(client, 2, 10);
        story.passMillis(2_000);
        List.of(client, founder).forEach(each -> each.process().kill());
        recover(1);

        assertThat(next(open(story.cluster.newOperatorsTool(), "billing")).commits())
                .hasSize(2);
    }
}
