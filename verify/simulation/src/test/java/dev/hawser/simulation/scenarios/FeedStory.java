package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedCommit;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedRecovery;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.workload.FeedAudit;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The steps of stories about the history. */
abstract class FeedStory {
    Scenario story = new Scenario(3, 3, 1);

    List<FeedCommit> readAll(FeedReader feed) {
        List<FeedCommit> commits = new ArrayList<>();
        for (FeedBatch batch = null; batch == null || !batch.isCaughtUp(); ) {
            batch = next(feed);
            commits.addAll(batch.commits());
        }
        return commits;
    }

    List<Integer> holdersOf(int group) {
        SimulatedServer running = story.cluster.servers().stream()
                .filter(SimulatedServer::isReady)
                .findFirst()
                .orElseThrow();
        return Objects.requireNonNull(running.catalog().layout()).group(group).holders();
    }

    SimulatedClient withTrueClock(SimulatedClient client) {
        client.process().setTimeOfDay(story.cluster.timeline()::nowMicros);
        return client;
    }

    /** Returns what mends the network. */
    Runnable cutOff(SimulatedServer server) {
        String name = "server" + server.id();
        return story.cluster
                .network()
                .partition(name::equals, other -> SimulatedServer.isServer(other) && !name.equals(other));
    }

    /** Returns what lets the stores fetch history again. */
    Runnable holdUpFetching() {
        return Wiretap.lose(story.cluster, (to, message) -> message instanceof ToHistory.Blocks);
    }

    void write(SimulatedClient client, int commits, int bytes) {
        write(client, "share0", commits, bytes);
    }

    void write(SimulatedClient client, String share, int commits, int bytes) {
        SharedMap<String, String> blobs = client.share(share).map("blobs", String.class);
        for (int i = 0; i < commits; i++) {
            String value = story.audit.uniqueValue() + "x".repeat(bytes);
            assertThat(story.await(
                            client.hawser().runAsync(TransactionOptions.DEFAULT, tx -> blobs.put(tx, "key", value))))
                    .isInstanceOf(Outcome.Committed.class);
        }
    }

    /** Returns what lets the stores fill them. */
    Runnable leaveAHoleInEachStore(SimulatedClient client) {
        Runnable fetch = holdUpFetching();
        for (SimulatedServer store : story.cluster.stores()) {
            store.kill();
            write(client, 150, 2_000);
            store.start();
            story.cluster.awaitReady();
        }
        return fetch;
    }

    /** The first few servers' disks survive. */
    void recover(int survivors) {
        recover(story.cluster.servers().subList(0, survivors));
    }

    void recover(List<SimulatedServer> survivors) {
        installRecovery(survivors);
        story.cluster.servers().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
    }

    void installRecovery(List<SimulatedServer> survivors) {
        List<SimulatedServer> servers = story.cluster.servers();
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        survivors.forEach(recovery::seal);
        servers.stream()
                .filter(server -> !survivors.contains(server))
                .forEach(lost -> lost.swapDisk(new SimulatedDisk(new Dice(1))));
        recovery.install(Objects.requireNonNull(recovery.build()), servers);
    }

    void restartWith(HistorySettings settings) {
        for (SimulatedServer store : story.cluster.stores()) {
            store.setHistory(settings);
            store.kill();
            store.start();
        }
        story.cluster.awaitReady();
    }

    FeedReader open(SimulatedClient client, String consumer) {
        return story.await(client.hawser().feeds().openOrCreate(consumer, "share*", Feed.Start.OLDEST));
    }

    FeedBatch next(FeedReader feed) {
        return feed.take(story.await(feed.askForPage(HistoryPage.MAX_BYTES)));
    }

    List<FeedCommit> pages(FeedReader feed, int count) {
        return Stream.generate(() -> next(feed))
                .limit(count)
                .flatMap(batch -> batch.commits().stream())
                .toList();
    }

    List<FeedCommit> judge() {
        return new FeedAudit(story.cluster, new Dice(1)).judge(story.audit);
    }
}
