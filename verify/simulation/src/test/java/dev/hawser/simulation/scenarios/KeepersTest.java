package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three groups have three stores each, one in each of three zones. */
class KeepersTest {
    private final Scenario story = new Scenario(Shapes.inZones(Shape.plain(3, 9, 3), 3));
    private final SimulatedClient client = story.connect();
    private final Operator operator = new Operator(story, client);
    private final ClusterStatus first = operator.awaitStatus(ClusterStatus::settled);

    @Test
    void fiveAreSpreadOverTheZonesAndTheGroupsAndOnlyLeadersAskThem() {
        Set<Integer> asking = new TreeSet<>();
        Set<Integer> asked = new TreeSet<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            if (Wiretap.unpackForServer(to, parcel).stream().anyMatch(ToServer.AskTime.class::isInstance)) {
                asking.add(from);
                asked.add(to.server());
            }
            return true;
        });

        story.shares.forEach(this::commit);
        story.passMillis(3_000);

        assertThat(asked).hasSize(5).containsExactlyElementsOf(first.keepers());
        assertThat(asking)
                .containsExactlyInAnyOrderElementsOf(story.shares.stream()
                        .map(share -> story.leaderOf(share).id())
                        .toList());
        for (int part = 0; part < 3; part++) {
            int zone = part;
            assertThat(first.keepers()).filteredOn(id -> id % 3 == zone).hasSizeBetween(1, 2);
            assertThat(first.keepers()).filteredOn(storesOf(part + 1)::contains).hasSizeBetween(1, 2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void deadOnesAreReplacedEvenIfTheyAreTheMajority(int count) {
        story.cluster.jumpClock(story.leaderOf("share0").process(), Micros.ofSeconds(60));
        long earlier = commit("share0");
        List<Integer> dead = IntStream.rangeClosed(1, count)
                .mapToObj(group -> first.keepers().stream()
                        .filter(storesOf(group)::contains)
                        .findFirst()
                        .orElseThrow())
                .toList();

        dead.forEach(id -> story.cluster.server(id).cutPower());
        story.passMillis(4_000);

        assertThat(operator.status().keepers()).hasSize(5).doesNotContainAnyElementsOf(dead);
        assertThat(commit("share1")).isGreaterThan(earlier);
        story.recoverAndJudge(client);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theLossOfAllStoresOfAGroupDelaysNoCommitOfAnother(int lost) {
        String share = "share" + lost % 3;
        Writers writers = new Writers(story, 2, () -> new Writer(story, List.of(share), story.cluster.gateways()))
                .repeat("add", (writer, tx) -> writer.share(share).counter("n").add(tx, 1));
        story.passMillis(500);
        writers.resetScore();

        storesOf(lost).forEach(id -> story.cluster.server(id).cutPower());
        story.passMillis(6_000);
        writers.finish();

        assertThat(writers.longestWaitMillis()).isLessThan(15);
    }

    /** The missing store's group stays down, so the keepers can learn the time only from each other. */
    @ParameterizedTest
    @CsvSource({"5, false", "9, true"})
    void aColdStartWithoutOneStoreServesTheOtherGroupsInOrder(int keepers, boolean isKeeper) {
        askFor(keepers);
        story.passMillis(200);
        SimulatedServer missing = storeOfTheThirdGroup(isKeeper);
        long earlier = commitAfterALeap();

        coldStartWithout(missing);

        assertThat(commit("share0")).isGreaterThan(earlier);
    }

    /** Two of the others may be on old disks, and may have been the majority of a round with the missing one. */
    @Test
    void aColdStartWithoutOneOfFiveKeepersCommitsNothingUntilItsGroupIsBack() {
        SimulatedServer missing = storeOfTheThirdGroup(true);
        long earlier = commitAfterALeap();

        coldStartWithout(missing);
        assertThat(add("share0")).isInstanceOf(Outcome.Refused.class);

        missing.start();
        story.passMillis(10_000);
        assertThat(commit("share0")).isGreaterThan(earlier);
        story.recoverAndJudge(client);
    }

    private SimulatedServer storeOfTheThirdGroup(boolean isKeeper) {
        List<Integer> keepers = operator.awaitStatus(ClusterStatus::settled).keepers();
        return story.cluster.server(storesOf(3).stream()
                .filter(id -> keepers.contains(id) == isKeeper)
                .findFirst()
                .orElseThrow());
    }

    private long commitAfterALeap() {
        story.cluster.jumpClock(story.leaderOf("share2").process(), Micros.ofSeconds(60));
        return commit("share2");
    }

    private void coldStartWithout(SimulatedServer missing) {
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.cluster.servers().stream()
                .filter(server -> !server.equals(missing))
                .forEach(SimulatedServer::start);
        story.passMillis(10_000);
    }

    @ParameterizedTest
    @CsvSource({"5, 1", "9, 3"})
    void oneRestartsBesideALostGroup(int keepers, int lostKeepers) {
        assertCommitsAfterARestartBesideALostGroup(keepers, lostKeepers);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-keeper-restarts-beside-a-lost-group.md",
            withExceptions = AssertionError.class)
    void oneRestartsBesideALostGroupThatHadTwo() {
        assertCommitsAfterARestartBesideALostGroup(5, 2);
    }

    private void assertCommitsAfterARestartBesideALostGroup(int count, int lostKeepers) {
        askFor(count);
        story.passMillis(200);
        List<Integer> keepers = operator.awaitStatus(ClusterStatus::settled).keepers();
        int lost = IntStream.rangeClosed(1, 3)
                .filter(group ->
                        storesOf(group).stream().filter(keepers::contains).count() == lostKeepers)
                .findFirst()
                .orElseThrow();
        String share = "share" + lost % 3;
        storesOf(lost).forEach(id -> story.cluster.server(id).cutPower());
        story.passMillis(3_000);
        long earlier = commit(share);

        SimulatedServer restarted = story.cluster.server(keepers.stream()
                .filter(id -> !storesOf(lost).contains(id))
                .findFirst()
                .orElseThrow());
        restarted.cutPower();
        restarted.start();
        story.passMillis(20_000);

        assertThat(commit(share)).isGreaterThan(earlier);
    }

    @Test
    void anOperatorAsksForMore() {
        assertThatThrownBy(() -> askFor(2)).hasMessageContaining("from 3 to");

        askFor(7);
        story.passMillis(200);

        assertThat(operator.awaitStatus(ClusterStatus::settled).keepers()).hasSize(7);
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.recoverAndJudge(client);
        assertThat(operator.awaitStatus(ClusterStatus::settled).keepers()).hasSize(7);
    }

    private void askFor(int count) {
        story.await(client.hawser().adminAsync("keepers", Json.write(new Order.KeeperCount(count))));
    }

    private List<Integer> storesOf(int group) {
        return new ArrayList<>(first.groups().get(group).wanted());
    }

    private Outcome<?> add(String share) {
        return story.await(
                client.hawser().runAsync(tx -> client.share(share).counter("n").add(tx, 1)));
    }

    private long commit(String share) {
        Outcome<?> outcome = add(share);
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return ((Outcome.Committed<?>) outcome).time();
    }
}
