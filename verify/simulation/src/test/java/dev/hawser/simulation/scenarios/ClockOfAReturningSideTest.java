package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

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

/** Each of two groups has three of six stores. The first half, which has the directory too, is down while the second goes on. */
class ClockOfAReturningSideTest {
    private static final long DAY_MICROS = Micros.ofSeconds(24 * 3_600);

    private final Scenario story = new Scenario(Shape.plain(3, 6, 2).withGatewaysOnStores());
    private final List<SimulatedServer> first = story.cluster.stores().subList(0, 3);
    private final List<SimulatedServer> second = story.cluster.stores().subList(3, 6);
    private final SimulatedClient onFirst = connect(first, "share0");
    private final SimulatedClient onSecond = connect(second, "share1");

    @Test
    void aSideThatRestartsInASplitDoesNotFallBehind() {
        Set<String> hosts = first.stream().map(SimulatedServer::host).collect(Collectors.toSet());
        story.cluster
                .network()
                .partition(hosts::contains, host -> SimulatedServer.isServer(host) && !hosts.contains(host));
        loseFirstHalf();
        start(first);

        for (int round = 0; round < 5; round++) {
            long earlier = commit(onSecond, "share1").time();
            story.passMillis(50);
            long later = commit(onFirst, "share0").time();
            story.passMillis(50);
            assertThat(later).isBetween(earlier, commit(onSecond, "share1").time());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOneThatReturnsWhenTheOtherHasGone(boolean hasAFalseStart) {
        SimulatedClient withBoth = story.connect();
        loseFirstHalf();
        long earlier = commit(withBoth, "share1").time();
        second.forEach(SimulatedServer::cutPower);
        if (hasAFalseStart) {
            first.forEach(SimulatedServer::start);
            story.passMillis(1_300);
            first.forEach(SimulatedServer::cutPower);
        }

        start(first);

        assertThat(commit(onFirst, "share0").time()).isGreaterThan(earlier);
        assertThat(commit(withBoth, "share0").time()).isGreaterThan(earlier);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/views-against-real-time.md", withExceptions = AssertionError.class)
    void norIfItsTimeOfDayWasSetBackMeanwhile() {
        loseFirstHalf();
        long earlier = commit(onSecond, "share1").time();
        second.forEach(SimulatedServer::cutPower);

        first.forEach(server -> server.shiftTimeOfDay(-DAY_MICROS));
        start(first);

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
                .isBetween(before.time(), 31 * DAY_MICROS);
        commit(onSecond, "share1");
    }

    @Test
    void anIdFromASideThatHasLeaptIsUnknownOnTheOtherUntilTheSplitEnds() {
        story.passMillis(2_000);
        Set<String> hosts = first.stream().map(SimulatedServer::host).collect(Collectors.toSet());
        Runnable heal = story.cluster
                .network()
                .partition(hosts::contains, host -> SimulatedServer.isServer(host) && !hosts.contains(host));
        second.get(0).cutPower();
        second.get(0).shiftTimeOfDay(DAY_MICROS);
        start(second.subList(0, 1));
        commit(onSecond, "share1");
        TransactionId id = commit(onSecond, "share1").id();

        var inSplit = onFirst.hawser().resolveAsync(id);
        story.passMillis(30_000);
        assertThat(inSplit).isCompletedWithValueMatching(Resolution.Unknown.class::isInstance);
        heal.run();
        story.passMillis(5_000);
        assertThat(story.await(onFirst.hawser().resolveAsync(id))).isInstanceOf(Resolution.Committed.class);
    }

    @Test
    void aStoreThatSeesTheOthersIgnoresItsTimeOfDay() {
        story.passMillis(2_000);
        first.get(0).cutPower();
        first.get(0).shiftTimeOfDay(DAY_MICROS);

        start(first);

        assertThat(commit(onFirst, "share0").time()).isLessThan(DAY_MICROS);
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
