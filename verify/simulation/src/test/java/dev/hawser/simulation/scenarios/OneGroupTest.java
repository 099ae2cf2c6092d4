package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The directory and the one data group are on the first of three stores. The gateway is a server of its own. */
class OneGroupTest {
    private final Scenario story = new Scenario(Shape.plain(1, 3, 1));
    private final SimulatedClient crane = connect(story.gateway(), "share0");

    @Test
    void itNeedsNoOtherStoreAndAsksNoneForTheTime() {
        List<Runnable> answers = Wiretap.keep(
                story.cluster,
                (to, message) -> message instanceof ToLane.TimeKept || message instanceof ToGroup.TimeKept);
        long earlier = commit(crane, "share0").time();
        story.passMillis(3_000);
        loseTheOtherStores();

        assertThat(commit(crane, "share0").time()).isGreaterThan(earlier);
        assertThat(answers).isEmpty();
    }

    @Test
    void norOnceAnOrderToGrowHasFailed() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskFenced);
        String refusal = end(grow().handle((reply, failure) -> "" + failure));
        assertThat(refusal).contains("Unavailable");
        assertThat(story.gateway().catalog().storeSet().members()).hasSize(3);
        story.passMillis(15_000);
        mend.run();
        loseTheOtherStores();

        commit(crane, "share0");
    }

    @Test
    void theSecondGroupBeginsAboveItsTimes() {
        story.cluster.jumpClock(story.leaderOf("share0").process(), Micros.ofSeconds(60));
        long earlier = commit(crane, "share0").time();

        end(grow());
        story.passMillis(1_000);

        assertThat(story.gateway().catalog().storeSet().carriedTime()).isGreaterThanOrEqualTo(earlier);
        assertThat(commit(connect(story.gateway(), "share1"), "share1").time()).isGreaterThan(earlier);
    }

    @Test
    void aGatewayThatHasNotHeardOfTheSecondGroupCommitsOnlyAboveThatGroupsTimes() {
        SimulatedClient late = connectToAGatewayThatMissesTheGrowth();
        SimulatedClient other = connect(story.gateway(), "share1");
        story.cluster.jumpClock(story.leaderOf("share1").process(), Micros.ofSeconds(60));
        long earlier = commit(other, "share1").time();

        Outcome.Committed<?> later = commit(late, "share0");

        assertThat(later.time()).isGreaterThan(earlier);
        assertThat(later.attempts())
                .as("the attempt without a round is turned back")
                .isEqualTo(2);
    }

    @Test
    void itResolvesACommitOnlyAfterATimeRound() {
        SimulatedClient late = connectToAGatewayThatMissesTheGrowth();
        Outcome<?> outcome = commit(crane, "share0");
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.TimeKept);

        assertThat(end(late.hawser().resolveAsync(outcome.id()))).isInstanceOf(Resolution.Unknown.class);

        mend.run();
        story.passMillis(1_000);
        assertThat(end(late.hawser().resolveAsync(outcome.id()))).isInstanceOf(Resolution.Committed.class);
    }

    @Test
    void itDoesNotCallAPositionInTheSecondGroupLost() {
        SimulatedClient late = connectToAGatewayThatMissesTheGrowth();
        FeedReader feed = end(crane.hawser().feeds().create("billing", "*", Feed.Start.NOW));
        commit(connect(story.gateway(), "share1"), "share1");
        story.passMillis(2_000);
        FeedBatch batch = feed.take(end(feed.askForPage(HistoryPage.MAX_BYTES)));
        FeedReader resumed = end(late.hawser().feeds().open("billing", "*"));
        resumed.seek(batch.commits().get(0).position());

        String refusal = end(resumed.askForPage(HistoryPage.MAX_BYTES).handle((page, failure) -> "" + failure));

        assertThat(refusal).contains("Unavailable");
    }

    private SimulatedClient connectToAGatewayThatMissesTheGrowth() {
        SimulatedServer stale = story.cluster.addServer(false, true);
        stale.start();
        story.cluster.awaitReady();
        SimulatedClient late = connect(stale, "share0");
        Wiretap.starveOfDirectory(story.cluster, stale.id());
        end(grow());
        story.passMillis(1_000);
        return late;
    }

    private void loseTheOtherStores() {
        story.cluster.stores().stream()
                .filter(store -> !store.equals(story.leaderOf("share0")))
                .forEach(SimulatedServer::cutPower);
        story.passMillis(5_000);
    }

    private CompletableFuture<String> grow() {
        return crane.hawser().adminAsync("grow", Json.write(Order.forGroups(2)));
    }

    private SimulatedClient connect(SimulatedServer gateway, String share) {
        SimulatedClient client = story.cluster.newClient(0, List.of(gateway));
        story.cluster.network().partition(client.name()::equals, host -> !host.equals(gateway.host()));
        return story.cluster.connect(client, List.of(share));
    }

    private Outcome.Committed<?> commit(SimulatedClient client, String share) {
        Outcome<?> outcome = end(add(client, share));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return (Outcome.Committed<?>) outcome;
    }

    private static CompletableFuture<? extends Outcome<?>> add(SimulatedClient client, String share) {
        return client.hawser().runAsync(tx -> client.share(share).counter("n").add(tx, 1));
    }

    private <T> T end(CompletableFuture<T> call) {
        return story.cluster.await(call, Micros.ofSeconds(11), "the call ends by its deadline");
    }
}
