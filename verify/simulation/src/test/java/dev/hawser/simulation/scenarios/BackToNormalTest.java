package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Answer;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Direction;
import dev.hawser.simulation.world.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Trouble ends when its cause does. Thirty processes go on starting calls whatever happens: in one group, across two, and on a hot
 * key. Five seconds after the cause has gone, service must be normal. No new call fails from then on, the p99 is within twice the
 * calm one, and no view is left behind.
 */
class BackToNormalTest {
    private static final int PROCESSES = 30;
    private static final int CALLS_PER_SECOND = 200;
    private static final long NORMAL_WITHIN_MILLIS = 5_000;
    private static final long STALL_MICROS = Micros.ofMillis(200);

    private static final class Call {
        final long startMicros;
        long tookMicros = Long.MAX_VALUE;

        @Nullable
        Outcome<?> outcome;

        Call(long startMicros) {
            this.startMicros = startMicros;
        }
    }

    private final Scenario story = new Scenario(3, 5, 5);
    private final List<SimulatedServer> stores = story.cluster.stores();
    private final Dice dice = new Dice(1);
    private final SimulatedClient operator = story.connect();
    private final List<Call> calls = new ArrayList<>();
    private final Writers crowd;
    private final long calmP99Micros;

    BackToNormalTest() {
        story.cluster.addServer(false, true).start();
        story.cluster.addServer(false, true).start();
        story.cluster.awaitReady();
        crowd = new Writers(story, PROCESSES);
        keepOffering();
        story.passMillis(6_000);
        calmP99Micros = p99Micros(callsOfTheNext(4_000));
    }

    @Test
    void afterAllStoresHaveLostPower() {
        stores.forEach(SimulatedServer::cutPower);
        story.passMillis(3_000);
        stores.forEach(SimulatedServer::start);
        awaitStatus(status -> status.groups().stream().allMatch(group -> group.leader() != 0));

        assertNormalSoon();
    }

    @ParameterizedTest
    @EnumSource(Direction.class)
    void afterAPartitionThatSplitsStoresGatewaysAndProcessesHasHealed(Direction direction) {
        List<String> hosts = new ArrayList<>(List.of(
                stores.get(0).host(), stores.get(1).host(), story.gateway().host()));
        crowd.all.stream().limit(PROCESSES / 3).forEach(writer -> hosts.add(writer.client.name()));
        Predicate<String> rack = Set.copyOf(hosts)::contains;

        Runnable heal = story.cluster.network().sever(rack, rack.negate(), direction);
        story.passMillis(10_000);
        assertThat(status().problems())
                .anyMatch(problem -> problem.matches("server 1 .* does not answer.*"))
                .anyMatch(problem -> problem.contains("has no majority, so its shares are unavailable"));
        heal.run();

        assertNormalSoon();
    }

    @Test
    void afterOneStoreWasFrozenWhileAnotherWasMute() {
        Predicate<String> mute = stores.get(2).host()::equals;
        stores.get(0).process().pause(Micros.ofSeconds(5));
        Runnable heal = story.cluster.network().sever(mute, mute.negate(), Direction.OUTWARDS);
        story.passMillis(6_000);
        heal.run();

        assertNormalSoon();
    }

    @Test
    void afterAStoreHasComeBackWithAnEmptyDisk() {
        SimulatedServer store = story.leaderOf("share0");
        store.swapDisk(new SimulatedDisk(dice.fork()));
        story.passMillis(3_000);
        store.start();

        assertNormalSoon();
    }

    @Test
    void aNewStoreTakesOverFromALeaderAndStallsNothing() {
        int first = calls.size();
        SimulatedServer added = story.cluster.addServer(true, false);
        added.start();
        // With more stores than groups, no lead would have to move.
        awaitStatus(status -> status.settled()
                && status.servers().size() == story.cluster.servers().size());
        admin("drain", Order.forServer(story.leaderOf("share0").id()));

        awaitStatus(status -> status.settled() && leadsOf(added, status) > 0);

        assertNoStallSince(first);
        assertNormalSoon();
    }

    @Test
    void aNewStoreThatIsShortOfProcessorTimeIsGivenNoLeadThatFailsCalls() {
        int first = calls.size();
        SimulatedServer added = story.cluster.addServer(true, false);
        added.start();
        story.cluster.awaitReady();
        added.process().starve(12_000);
        admin("drain", Order.forServer(story.leaderOf("share0").id()));

        story.passMillis(40_000);

        assertThat(failuresSince(first)).isZero();
    }

    @Test
    void aRestartedStoreGetsItsLeadBackOnlyOnceItHasProcessorTime() {
        int first = calls.size();
        SimulatedServer store = restartShortOfProcessorTime(6_000);

        for (int second = 0; second < 12; second++) {
            story.passMillis(1_000);
            assertThat(story.leaderOf("share0")).isNotEqualTo(store);
        }
        store.process().stopStarving();
        ClusterStatus settled = awaitStatus(ClusterStatus::settled);

        assertThat(settled.groups().get(story.stage.groupOf("share0")).leader()).isEqualTo(store.id());
        assertThat(failuresSince(first)).isZero();
    }

    /** These logs are so short that the store would never catch up at the writers' full pace. */
    @Test
    void aRestartedStoreThatIsTooSlowToCatchUpIsWaitedForAndFailsNoCall() {
        int first = catchUpTooSlowly();
        assertThat(failuresSince(first)).isZero();
        assertAllCommittedWithin(Micros.ofSeconds(2), first);
    }

    /** A single restart can stay below the bound by chance. */
    @Test
    void norStallsOne() {
        for (int restarts = 0; restarts < 6; restarts++) {
            assertAllCommittedWithin(Micros.ofMillis(600), catchUpTooSlowly());
            stores.forEach(store -> store.process().stopStarving());
        }
    }

    /** Returns the first call since the restart. */
    private int catchUpTooSlowly() {
        SimulatedServer store = restartShortOfProcessorTime(40_000);
        int first = calls.size();
        story.cluster.await(store::isReady, Micros.ofSeconds(60), () -> store + " catches up");
        story.passMillis(10_000);
        return first;
    }

    private SimulatedServer restartShortOfProcessorTime(int lagMicros) {
        SimulatedServer store = story.leaderOf("share0");
        store.stop();
        story.cluster.await(() -> !store.process().isAlive(), Micros.ofSeconds(20), () -> store + " stops");
        store.start();
        story.passMillis(200);
        store.process().starve(lagMicros);
        return store;
    }

    private long failuresSince(int firstCall) {
        return calls.subList(firstCall, calls.size()).stream()
                .filter(call -> call.outcome != null && !(call.outcome instanceof Outcome.Committed))
                .count();
    }

    @Test
    void afterEveryProcessHasLostItsConnectionAtOnce() {
        crowd.all.forEach(writer -> story.cluster.links().reset(writer.client.name()));

        assertNormalSoon();
    }

    @Test
    void handingTheLeadBackStallsNothing() {
        SimulatedServer store = story.leaderOf("share0");
        store.cutPower();
        story.passMillis(3_000);
        store.start();
        story.passMillis(2_000);
        assertThat(story.leaderOf("share0")).isNotEqualTo(store);
        int first = calls.size();

        awaitStatus(ClusterStatus::settled);

        assertThat(story.leaderOf("share0")).isEqualTo(store);
        assertNoStallSince(first);
    }

    /** The longer look includes the moment at which the leads go back. */
    private void assertNormalSoon() {
        story.passMillis(NORMAL_WITHIN_MILLIS);
        int first = calls.size();
        assertThat(crowd.all).allSatisfy(writer -> {
            Snapshot view = writer.client.hawser().snapshot();
            assertThat(view.unavailableShares()).isEmpty();
            assertThat(view.age()).isLessThan(Duration.ofSeconds(1));
        });
        assertThat(p99Micros(callsOfTheNext(3_000))).isLessThan(2 * calmP99Micros);

        awaitStatus(status -> status.settled() && status.problems().isEmpty());
        assertNoStallSince(first);
    }

    private void assertNoStallSince(int firstCall) {
        assertAllCommittedWithin(STALL_MICROS, firstCall);
    }

    private void assertAllCommittedWithin(long micros, int firstCall) {
        callsOfTheNext(1_000);
        long finishedMicros = story.cluster.timeline().nowMicros() - micros;
        assertThat(calls.subList(firstCall, calls.size()))
                .filteredOn(call -> call.startMicros < finishedMicros)
                .allSatisfy(call -> {
                    assertThat(call.outcome).isInstanceOf(Outcome.Committed.class);
                    assertThat(call.tookMicros).isLessThan(micros);
                });
    }

    private void keepOffering() {
        Writer writer = dice.pick(crowd.all);
        List<String> shares = dice.some(2, story.shares);
        int kind = dice.between(1, 4);
        String key = "key" + dice.between(1, 100);
        var call = new Call(story.cluster.timeline().nowMicros());
        calls.add(call);
        writer.client.when(
                writer.client.hawser().runAsync(tx -> work(writer, tx, kind, shares, key)), (outcome, failure) -> {
                    call.outcome = outcome;
                    call.tookMicros = story.cluster.timeline().nowMicros() - call.startMicros;
                });
        story.cluster.timeline().after(dice.between(1, 2 * 1_000_000 / CALLS_PER_SECOND), this::keepOffering);
    }

    private static void work(Writer writer, Transaction tx, int kind, List<String> shares, String key) {
        switch (kind) {
            case 1 -> writer.rewrite(tx, "share0", "hot");
            case 2 -> shares.forEach(share -> writer.rewrite(tx, share, key));
            default -> writer.rewrite(tx, shares.get(0), key);
        }
    }

    /** Returns the calls that start in so long, once they have had time to end. */
    private List<Call> callsOfTheNext(long millis) {
        int first = calls.size();
        story.passMillis(millis);
        List<Call> started = List.copyOf(calls.subList(first, calls.size()));
        story.cluster.timeline().runFor(STALL_MICROS);
        return started;
    }

    private static long p99Micros(List<Call> calls) {
        long[] micros =
                calls.stream().mapToLong(call -> call.tookMicros).sorted().toArray();
        return micros[micros.length * 99 / 100];
    }

    private static long leadsOf(SimulatedServer server, ClusterStatus status) {
        return status.groups().stream()
                .filter(group -> group.leader() == server.id())
                .count();
    }

    private ClusterStatus awaitStatus(Predicate<ClusterStatus> condition) {
        long deadlineMicros = story.cluster.timeline().nowMicros() + Micros.ofSeconds(30);
        ClusterStatus status = status();
        for (; !condition.test(status); status = status()) {
            assertThat(story.cluster.timeline().nowMicros())
                    .as("waiting at %s", status)
                    .isLessThan(deadlineMicros);
            story.passMillis(100);
        }
        return status;
    }

    private ClusterStatus status() {
        return Json.read(admin("status", Order.forServer(0)), ClusterStatus.class);
    }

    /** Asks the last gateway, which is on the larger side of the partition. */
    private String admin(String command, Order order) {
        var answer = new CompletableFuture<String>();
        story.cluster
                .gateways()
                .get(2)
                .catalog()
                .admin(
                        command,
                        Json.write(order),
                        operator.loop(),
                        Answer.of(
                                answer::complete,
                                problem -> answer.completeExceptionally(new AssertionError(problem))));
        return story.await(answer);
    }
}
