package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Feed;
import dev.hawser.FeedCommit;
import dev.hawser.Snapshot;
import dev.hawser.client.feed.MomentSearch;
import dev.hawser.client.feed.Rewind;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Makes random planned changes, recoveries and losses of a disk, among stores whose history is full. After each, consumers, the status and
 * the past must agree with what was committed. The property {@code changes.seeds} searches further.
 */
class FullHistoryChangesTest extends FeedStory {
    private static final HistorySettings SMALL = new HistorySettings(Micros.ofSeconds(36_000), 400_000);

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("changes.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theHistoryOutlivesEveryChange(long seed) {
        var dice = new Dice(seed);
        int replicas = dice.oneOf(1, 3);
        story = new Scenario(replicas, dice.between(replicas + 1, 2 * replicas), 2);
        restartWith(SMALL);
        for (int round = 0; round < 3; round++) {
            SimulatedClient client = story.connect();
            int first = dice.between(0, 1);
            write(client, "share" + first, 100, 2_000);
            write(client, "share" + (1 - first), 50, 5_000);
            story.passMillis(1_500);
            String consumer = "billing" + round;
            story.await(client.hawser().feeds().create(consumer, "share*", Feed.Start.NOW));
            write(client, "share0", 10, 2_000);
            write(client, "share1", 10, 2_000);

            change(dice, replicas);
            if (replicas > 1) {
                SimulatedServer unlucky = story.cluster.server(dice.pick(holdersOf(1)));
                unlucky.swapDisk(new SimulatedDisk(dice.fork()));
                unlucky.start();
            }
            ClusterStatus status = new Operator(story).awaitStatus(ClusterStatus::settled);

            assertThat(status.problems()).noneMatch(problem -> problem.contains(consumer));
            judge(consumer);
        }
    }

    private void change(Dice dice, int replicas) {
        var operator = new Operator(story);
        if (dice.chance(0.15)) {
            recover(story.cluster.stores());
            return;
        } else if (dice.chance(0.4)) {
            operator.order("merge", Order.forGroups(1));
        }
        for (SimulatedServer store : dice.some(dice.between(1, replicas), story.cluster.stores())) {
            SimulatedServer added = story.cluster.addServer(true, false);
            added.setHistory(SMALL);
            added.start();
            story.passMillis(6_000);
            if (dice.chance(0.3)) {
                operator.order("drain", Order.forServer(store.id()));
                operator.awaitStatus(ClusterStatus::settled);
            } else {
                operator.order("remove", Order.forServer(store.id()));
                operator.awaitStatus(
                        status -> status.servers().stream().noneMatch(server -> server.id() == store.id()));
                store.kill();
                story.cluster.retire(store);
            }
        }
    }

    private void judge(String consumer) {
        SimulatedClient client = withTrueClock(story.connect());
        List<FeedCommit> commits = readAll(open(client, consumer));
        assertThat(commits).hasSize(20);
        assertThat(readAll(open(client, "new-" + consumer)))
                .extracting(FeedCommit::id)
                .containsAll(commits.stream().map(FeedCommit::id).toList());

        FeedCommit moment = commits.get(14);
        long time = story.await(
                MomentSearch.timeAt(moment.timeOfDay(), "*", client.hawser().feeds()));
        Snapshot past = story.await(Rewind.to(time, "share*", client.hawser().feeds(), client.loop()));
        assertThat('"' + client.share("share1").map("blobs", String.class).get(past, "key") + '"')
                .isEqualTo(moment.changes().get(0).afterJson());
    }
}
