package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Feed;
import dev.hawser.FeedCommit;
import dev.hawser.NotRetainedException;
import dev.hawser.Outcome;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.workload.FeedAudit;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small commits can make far more history than a heap holds. Only a full disk may cost any of it. */
class FeedBurstTest {
    private static final long HEAP_BYTES = 64 << 20;
    private static final int PLANS = 100;

    record Plan(int step, String pad) {}

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "3, 2"})
    void aBurstOfPatchesToALargeObjectCostsNoCommit(int replicas, int groups) {
        var site = new Site(replicas, groups, 1);

        site.startPatches(300).forEach(site::awaitCommit);

        assertThat(site.judge()).hasSize(301);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "2, true"})
    void oneCommitMayReplaceMoreThanTheHeapCouldCopy(int groups, boolean deletes) {
        var site = new Site(1, groups, PLANS);

        site.awaitCommit(site.startReplacingAll(deletes));

        assertThat(site.judge()).hasSize(PLANS + 1);
    }

    @Test
    void movesInAListWaitForAHistoryThatIsBehind() {
        var site = new Site(1, 1, 1);
        SharedList<String> list = site.client.share("share0").list("list", String.class);
        site.awaitCommit(site.start(tx -> IntStream.range(0, 1_000).forEach(i -> list.append(tx, "id" + i, ""))));
        site.store().process().stall("disk-history", Micros.ofSeconds(3));

        site.startPatches(70).forEach(site::awaitCommit);
        site.startPatches(70).forEach(site::awaitCommit);
        site.awaitCommit(site.start(tx -> IntStream.range(1, 200).forEach(i -> list.moveAfter(tx, "id" + i, "id0"))));

        assertThat(site.judge()).hasSize(143);
    }

    @Test
    void aSlowDiskCostsTimeAndNeitherHistoryNorHeap() {
        var site = new Site(1, 1, 1);
        long bytesBefore = site.store().liveBytes();
        site.store().process().stall("disk-history", Micros.ofSeconds(8));

        List<CompletableFuture<Outcome<Void>>> patches = site.startPatches(300);
        site.story.passMillis(7_000);

        assertThat(site.store().liveBytes() - bytesBefore).isLessThan(HEAP_BYTES / 12);
        patches.forEach(site::awaitCommit);
        assertThat(site.judge()).hasSize(301);
    }

    @ParameterizedTest
    @CsvSource({"true, 10", "true, 40", "true, 90", "false, 10", "false, 40", "false, 90"})
    void aReplayMendsWhatAFaultHasCostOfALargeBatch(boolean cutsPower, int changesBefore) {
        var site = new Site(1, 1, PLANS);
        SimulatedServer store = site.store();
        SimulatedDisk disk = store.disk();
        disk.setTrap(changesBefore, cutsPower ? store::cutPower : () -> disk.setAilment(SimulatedDisk.Ailment.FULL));

        CompletableFuture<Outcome<Void>> deletion = site.startReplacingAll(true);
        site.story.passMillis(1_000);
        assertThat(!store.isUp() || disk.isAiling()).isTrue();
        store.kill();
        disk.setAilment(SimulatedDisk.Ailment.NONE);
        store.start();

        site.awaitCommit(deletion);
        assertThat(site.judge()).hasSize(PLANS + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aHistoryThatHangsLosesNothingAndAnotherReplicaTakesTheLead(int replicas) {
        var site = new Site(replicas, 1, 1);
        SimulatedServer leader = site.story.leaderOf("share0");
        long bytesBefore = leader.liveBytes();
        leader.process().stall("disk-history", Micros.ofSeconds(40));

        List<CompletableFuture<Outcome<Void>>> patches = site.startPatches(300);
        site.story.passMillis(1_000);
        List<CompletableFuture<Outcome<Void>>> later = site.startPatches(300);
        site.story.passMillis(5_000);

        assertThat(later).allMatch(call -> call.isDone() == (replicas > 1));
        site.story.passMillis(30_000);
        assertThat(leader.liveBytes() - bytesBefore).isLessThan(HEAP_BYTES / 12);
        site.story.passMillis(7_000);
        patches.forEach(site::awaitCommit);
        later.forEach(site::awaitCommit);
        assertThat(site.judge()).hasSize(601);
    }

    @Test
    void aHistoryThatHasNoRoomAndNoConsumerIsGivenUpAndCommitsGoOn() {
        var site = new Site(1, 1, 1);
        FeedReader feed = site.story.await(site.client.hawser().feeds().create("billing", "*", Feed.Start.OLDEST));
        site.story.await(site.client.hawser().feeds().remove("billing"));
        long bytesBefore = site.store().liveBytes();
        site.store().disk().setCapacity(100 << 20);

        List<CompletableFuture<Outcome<Void>>> patches = site.startPatches(300);
        site.story.passMillis(1_000);
        List<CompletableFuture<Outcome<Void>>> later = site.startPatches(300);
        site.story.passMillis(2_000);

        assertThat(patches).allMatch(call -> call.getNow(null) instanceof Outcome.Committed);
        assertThat(later).allMatch(call -> call.getNow(null) instanceof Outcome.Committed);
        assertThat(site.store().liveBytes() - bytesBefore).isLessThan(HEAP_BYTES / 12);
        site.story.passMillis(7_000);
        assertThat(site.story.cluster.status().problems()).anyMatch(problem -> problem.contains("disk is nearly full"));
        assertThatThrownBy(() -> {
                    for (int page = 0; page < 100; page++) {
                        feed.take(site.story.await(feed.askForPage(HistoryPage.MAX_BYTES)));
                    }
                })
                .isInstanceOf(NotRetainedException.class);
    }

    @Test
    void aLeaderWhoseDiskHangsInABurstGivesWay() {
        var site = new Site(3, 1, 1);
        SimulatedServer leader = site.story.leaderOf("share0");
        List.of("disk-log", "disk-checkpoints", "disk-chores", "disk-history")
                .forEach(loop -> leader.process().stall(loop, Micros.ofSeconds(12)));

        site.startPatches(100).forEach(site::awaitCommit);
        List<CompletableFuture<Outcome<Void>>> later = site.startPatches(100);
        site.story.passMillis(6_000);

        assertThat(later).allMatch(call -> call.getNow(null) instanceof Outcome.Committed);
        assertThat(site.story.leaderOf("share0")).isNotEqualTo(leader);
        assertThat(site.judge()).hasSize(201);
    }

    /** Stores with small heaps, which hold some plans of 100 KB. */
    private static final class Site {
        final Scenario story;
        final SimulatedClient client;
        private final SharedMap<Integer, Plan> plans;

        Site(int replicas, int groups, int planCount) {
            story = new Scenario(replicas, replicas, groups);
            for (SimulatedServer store : story.cluster.stores()) {
                store.setHeapBytes(HEAP_BYTES);
                store.kill();
                store.start();
            }
            story.cluster.awaitReady();
            client = story.connect();
            plans = client.share("share0").map("plans", Integer.class, Plan.class);
            IntStream.range(0, planCount)
                    .forEach(key -> awaitCommit(start(tx -> plans.put(tx, key, new Plan(0, "x".repeat(100_000))))));
            story.passMillis(1_000);
        }

        SimulatedServer store() {
            return story.cluster.stores().get(0);
        }

        List<CompletableFuture<Outcome<Void>>> startPatches(int count) {
            return IntStream.range(0, count)
                    .mapToObj(step -> start(tx -> plans.update(tx, 0, Update.set("step", step))))
                    .toList();
        }

        CompletableFuture<Outcome<Void>> startReplacingAll(boolean deletes) {
            return start(tx -> {
                for (int key = 0; key < PLANS; key++) {
                    if (deletes) {
                        plans.delete(tx, key);
                    } else {
                        plans.overwrite(tx, key, new Plan(1, ""));
                    }
                }
            });
        }

        /** Every commit also counts in the last group's share. */
        CompletableFuture<Outcome<Void>> start(Consumer<Transaction> body) {
            return client.hawser().runAsync(TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(60)), tx -> {
                body.accept(tx);
                client.share(story.shares.get(story.shares.size() - 1))
                        .counter("moves")
                        .add(tx, 1);
            });
        }

        void awaitCommit(CompletableFuture<Outcome<Void>> call) {
            assertThat(story.await(call)).isInstanceOf(Outcome.Committed.class);
        }

        List<FeedCommit> judge() {
            return new FeedAudit(story.cluster, new Dice(1)).judge(story.audit);
        }
    }
}
