package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ConnectionState;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each of two groups has three of six stores. The first half, which has the directory too, goes down or is cut off, and then neither half has a majority. */
class HalfOfTheStoresTest {
    private static final long DAY_MICROS = Micros.ofSeconds(24 * 3_600);

    private final Scenario story = new Scenario(Shape.plain(3, 6, 2).withGatewaysOnStores());
    private final List<SimulatedServer> first = story.cluster.stores().subList(0, 3);
    private final List<SimulatedServer> second = story.cluster.stores().subList(3, 6);
    private final SimulatedClient onFirst = connect(first, "share0");
    private final SimulatedClient onSecond = connect(second, "share1");

    @Test
    void neitherSideOfASplitCommitsAlsoAfterARestart() {
        Runnable heal = split();
        story.passMillis(3_000);
        assertRefused(onFirst, "share0");
        assertRefused(onSecond, "share1");
        loseFirstHalf();
        start(first);
        assertRefused(onFirst, "share0");

        heal.run();
        story.cluster.awaitReady();
        // The first half has had no leader for lack of witnesses, so its gateways have turned the process away.
        story.cluster.await(
                () -> onFirst.hawser().state() == ConnectionState.CONNECTED,
                Micros.ofSeconds(5),
                () -> "the process reconnects");
        long earlier = commit(onSecond, "share1").time();
        assertThat(commit(onFirst, "share0").time()).isGreaterThan(earlier);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void norDoesAHalfThatReturnsWhenTheOtherHasGone(int days) {
        story.cluster.jumpClock(second.get(0).process(), Micros.ofSeconds(60));
        long earlier = commit(onSecond, "share1").time();
        loseFirstHalf();
        assertRefused(onSecond, "share1");
        second.forEach(SimulatedServer::cutPower);
        first.forEach(server -> server.shiftTimeOfDay(days * DAY_MICROS));
        start(first);
        assertRefused(onFirst, "share0");

        start(second);
        assertThat(commit(onFirst, "share0").time()).isGreaterThan(earlier);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/half-of-the-stores-stop-every-group.md",
            withExceptions = AssertionError.class)
    void aGroupThatHasLostNoReplicaCommits() {
        loseFirstHalf();

        Outcome<?> outcome = story.cluster.await(
                onSecond.hawser()
                        .runAsync(tx -> onSecond.share("share1").counter("n").add(tx, 1)),
                Micros.ofSeconds(11),
                "the call ends by its deadline");

        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    }

    /** The second group stays down, so the stores can learn the time only from each other. */
    @Test
    void aColdStartWithoutOneStoreServesTheOtherGroup() {
        story.cluster.jumpClock(second.get(0).process(), Micros.ofSeconds(60));
        long earlier = commit(onSecond, "share1").time();
        story.cluster.servers().forEach(SimulatedServer::cutPower);

        start(story.cluster.stores().subList(0, 5));

        assertThat(commit(onFirst, "share0").time()).isGreaterThan(earlier);
    }

    @ParameterizedTest
    @ValueSource(ints = {-20_000, 1, 20_000})
    void aWrongTimeOfDayLosesNoOutcomeAndSpoilsNoId(int days) {
        Outcome.Committed<?> before = commit(onFirst, "share0");
        TransactionId unused = onFirst.hawser().newTransactionId();
        loseFirstHalf();

        first.forEach(server -> server.shiftTimeOfDay(days * DAY_MICROS));
        second.forEach(SimulatedServer::cutPower);
        start(first);
        start(second);
        story.passMillis(20_000);

        assertThat(story.await(onFirst.hawser().resolveAsync(before.id()))).isInstanceOf(Resolution.Committed.class);
        assertThat(commit(onFirst, "share0", TransactionOptions.DEFAULT.withId(unused))
                        .time())
                .isBetween(before.time(), DAY_MICROS);
        commit(onSecond, "share1");
    }

    @Test
    void anIdFromASideThatHasLeaptIsUnknownOnTheOtherUntilTheSplitEnds() {
        story.passMillis(2_000);
        Runnable heal = split();
        story.cluster.jumpClock(second.get(0).process(), DAY_MICROS);
        story.passMillis(1_000);
        TransactionId id = onSecond.hawser().newTransactionId();

        var inSplit = onFirst.hawser().resolveAsync(id);
        story.passMillis(30_000);
        assertThat(inSplit).isCompletedWithValueMatching(Resolution.Unknown.class::isInstance);
        heal.run();
        story.passMillis(5_000);
        assertThat(story.await(onFirst.hawser().resolveAsync(id))).isInstanceOf(Resolution.NothingWritten.class);
    }

    private Runnable split() {
        Set<String> hosts = first.stream().map(SimulatedServer::host).collect(Collectors.toSet());
        return story.cluster
                .network()
                .partition(hosts::contains, host -> SimulatedServer.isServer(host) && !hosts.contains(host));
    }

    private void assertRefused(SimulatedClient client, String share) {
        Outcome<?> outcome = story.cluster.await(
                client.hawser().runAsync(tx -> client.share(share).counter("n").add(tx, 1)),
                Micros.ofSeconds(11),
                "the call ends by its deadline");
        assertThat(outcome).isInstanceOf(Outcome.Refused.class);
    }

    private void loseFirstHalf() {
        story.passMillis(2_000);
        first.forEach(SimulatedServer::cutPower);
        story.passMillis(30_000);
    }

    private void start(List<SimulatedServer> servers) {
        servers.forEach(SimulatedServer::start);
        story.passMillis(10_000);
    }

    private SimulatedClient connect(List<SimulatedServer> gateways, String share) {
        SimulatedClient client = story.cluster.newClient(20, gateways);
        Set<String> hosts = gateways.stream().map(SimulatedServer::host).collect(Collectors.toSet());
        story.cluster.network().partition(client.name()::equals, host -> !hosts.contains(host));
        return story.cluster.connect(client, List.of(share));
    }

    private Outcome.Committed<?> commit(SimulatedClient client, String share) {
        return commit(client, share, TransactionOptions.DEFAULT);
    }

    private Outcome.Committed<?> commit(SimulatedClient client, String share, TransactionOptions options) {
        Outcome<?> outcome = story.await(client.hawser()
                .runAsync(options, tx -> client.share(share).counter("n").add(tx, 1)));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return (Outcome.Committed<?>) outcome;
    }
}
