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
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each group has three stores of its own, one in each of three zones. */
@SuppressWarnings("NullAway.Init") // Each test founds the cluster that it needs.
class KeepersTest {
    private static final int USUAL = 0;

    private Scenario story;
    private SimulatedClient client;
    private Operator operator;
    private ClusterStatus first;

    @ParameterizedTest
    @CsvSource({"3, 0, 9", "4, 0, 12", "5, 0, 12", "3, 5, 5"})
    void theyAreSpreadOverTheZonesAndOnlyLeadersAskThem(int groups, int wanted, int count) {
        found(groups, wanted);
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

        assertThat(asked).hasSize(count).containsExactlyElementsOf(first.keepers());
        assertThat(asking)
                .containsExactlyInAnyOrderElementsOf(story.shares.stream()
                        .map(share -> story.leaderOf(share).id())
                        .toList());
        for (int part = 0; part < 3; part++) {
            int zone = part;
            assertThat(first.keepers()).filteredOn(id -> id % 3 == zone).hasSizeBetween(count / 3, (count + 2) / 3);
            assertThat(keepersIn(part + 1)).hasSizeLessThanOrEqualTo(count / 2);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 5, 1", "3, 5, 3", "6, 0, 2"})
    void deadOnesAreReplacedEvenIfTheyAreTheMajority(int groups, int wanted, int count) {
        found(groups, wanted);
        story.cluster.jumpClock(story.leaderOf("share0").process(), Micros.ofSeconds(60));
        long earlier = commit("share0");
        List<Integer> dead = groupsWithKeepers().stream()
                .limit(count)
                .map(group -> keepersIn(group).get(0))
                .toList();

        dead.forEach(id -> story.cluster.server(id).cutPower());
        story.passMillis(4_000);

        assertThat(operator.status().keepers()).hasSameSizeAs(first.keepers()).doesNotContainAnyElementsOf(dead);
        assertThat(commit("share1")).isGreaterThan(earlier);
        story.recoverAndJudge(client);
    }

    @ParameterizedTest
    @EnumSource(names = {"FULL", "FAILING_SYNC"})
    void soAreThoseThatCannotWriteTheirDisks(SimulatedDisk.Ailment ailment) {
        found(3, 3);
        long earlier = commit("share0");
        List<Integer> ailing = first.keepers().subList(1, 3);

        ailing.forEach(id -> story.cluster.server(id).disk().setAilment(ailment));
        story.passMillis(8_000);

        assertThat(operator.status().keepers()).hasSize(3).doesNotContainAnyElementsOf(ailing);
        assertThat(commit("share1")).isGreaterThan(earlier);
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 1", "3, 5, 1", "3, 5, 2", "3, 5, 3", "5, 0, 2"})
    void theLossOfAllStoresOfAGroupDelaysNoCommitOfAnother(int groups, int wanted, int lost) {
        found(groups, wanted);
        String share = shareBeside(lost);
        Writers writers = new Writers(story, 2, () -> new Writer(story, List.of(share), story.cluster.gateways()))
                .repeat("add", (writer, tx) -> writer.share(share).counter("n").add(tx, 1));
        story.passMillis(500);
        writers.resetScore();

        storesOf(lost).forEach(id -> story.cluster.server(id).cutPower());
        story.passMillis(6_000);
        writers.finish();

        assertThat(writers.longestWaitMillis()).isLessThan(15);
    }

    /** The groups of the missing stores stay down, so the keepers can learn the time only from each other. */
    @ParameterizedTest
    @CsvSource({"3, 1, 1", "4, 2, 1", "5, 2, 1", "5, 1, 3"})
    void aColdStartWithoutSomeServesTheOtherGroupsInOrder(int groups, int harmedGroups, int missingInEach) {
        found(groups, USUAL);
        List<Integer> harmed = groupsWithKeepers().subList(1, 1 + harmedGroups);
        long earlier = commitAfterALeap(shareOf(harmed.get(0)));

        coldStartWithout(harmed.stream()
                .flatMap(group -> keepersIn(group).stream().limit(missingInEach))
                .toList());

        assertThat(commit(shareOf(groupsWithKeepers().get(0)))).isGreaterThan(earlier);
    }

    /** Each group may have one of them on an old disk, and those may have been the majority of a round. */
    @Test
    void aColdStartWithoutOneOfOnlyFiveCommitsNothingUntilItsGroupIsBack() {
        found(3, 5);
        int missing = keepersIn(3).get(0);
        long earlier = commitAfterALeap("share2");

        coldStartWithout(List.of(missing));
        assertThat(add("share0")).isInstanceOf(Outcome.Refused.class);

        story.cluster.server(missing).start();
        story.passMillis(10_000);
        assertThat(commit("share0")).isGreaterThan(earlier);
        story.recoverAndJudge(client);
    }

    /**
     * One group and a keeper of each other group are cut off, and commit after a leap. All that knew that time then stay down, or come back
     * on an old disk. Each group has only one such disk.
     */
    @ParameterizedTest
    @ValueSource(ints = {USUAL, 5})
    void oldDisksUnderAllThatWereToldATimeLetNoLaterCommitGetAnEarlierOne(int wanted) {
        found(3, wanted);
        int ahead = keepersIn(2).size() < keepersIn(3).size() ? 2 : 3;
        assertThat(keepersIn(ahead)).hasSize(wanted == USUAL ? 3 : 1);
        Map<SimulatedServer, SimulatedDisk> oldDisks = new HashMap<>();
        Set<SimulatedServer> side =
                storesOf(ahead).stream().map(story.cluster::server).collect(Collectors.toSet());
        for (int group = 1; group <= 3; group++) {
            SimulatedServer keeper = story.cluster.server(keepersIn(group).get(0));
            oldDisks.put(keeper, keeper.disk().copy());
            side.add(keeper);
        }
        side.add(story.gateway());
        Set<String> hosts = side.stream().map(SimulatedServer::host).collect(Collectors.toSet());
        Runnable mend = story.cluster
                .network()
                .partition(hosts::contains, host -> SimulatedServer.isServer(host) && !hosts.contains(host));
        story.passMillis(3_000);
        long earlier = commitAfterALeap(shareOf(ahead));
        client.hawser().close();

        story.cluster.servers().forEach(SimulatedServer::cutPower);
        mend.run();
        oldDisks.forEach(SimulatedServer::swapDisk);
        story.cluster.stores().stream()
                .filter(store -> oldDisks.containsKey(store) || !side.contains(store))
                .forEach(SimulatedServer::start);
        story.gateway().disk().remove("witness");
        story.gateway().start();
        story.passMillis(10_000);
        String share = shareOf(5 - ahead);
        client = story.connect(share);

        Outcome<?> outcome = add(share);
        if (outcome instanceof Outcome.Committed<?> committed) {
            assertThat(committed.time()).isGreaterThan(earlier);
        }
        assertThat(outcome).isInstanceOf(Outcome.Refused.class);
        // The group with the noticed old disk stays stopped, and five keepers cannot do without it.
        if (wanted == USUAL) {
            story.cluster.servers().forEach(SimulatedServer::start);
            story.passMillis(10_000);
            assertThat(commit(share)).isGreaterThan(earlier);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 3, 1", "3, 5, 1, 1", "5, 0, 3, 9"})
    void someRestartBesideALostGroup(int groups, int wanted, int lostKeepers, int restarts) {
        found(groups, wanted);
        int lost = groupsWithKeepers().stream()
                .filter(group -> group > 1 && keepersIn(group).size() == lostKeepers)
                .findFirst()
                .orElseThrow();
        storesOf(lost).forEach(id -> story.cluster.server(id).cutPower());
        story.passMillis(3_000);
        long earlier = commit(shareBeside(lost));

        List<SimulatedServer> restarted = first.keepers().stream()
                .filter(id -> !storesOf(lost).contains(id))
                .limit(restarts)
                .map(story.cluster::server)
                .toList();
        restarted.forEach(SimulatedServer::cutPower);
        restarted.forEach(SimulatedServer::start);
        story.passMillis(20_000);

        assertThat(commit(shareBeside(lost))).isGreaterThan(earlier);
    }

    @Test
    void anOperatorAsksForAnotherNumber() {
        found(3, 7);
        assertThatThrownBy(() -> askFor(2)).hasMessageContaining("from 3 to");
        assertThat(first.keepers()).hasSize(7);

        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.recoverAndJudge(client);

        assertThat(operator.awaitStatus(ClusterStatus::settled).keepers()).hasSize(7);
    }

    private void found(int groups, int wanted) {
        story = new Scenario(Shapes.inZones(Shape.plain(3, 3 * groups, groups), 3));
        client = story.connect();
        operator = new Operator(story, client);
        if (wanted != USUAL) {
            askFor(wanted);
            story.passMillis(200);
        }
        first = operator.awaitStatus(ClusterStatus::settled);
    }

    private void askFor(int count) {
        story.await(client.hawser().adminAsync("keepers", Json.write(new Order.KeeperCount(count))));
    }

    private void coldStartWithout(List<Integer> missing) {
        story.cluster.servers().forEach(SimulatedServer::cutPower);
        story.cluster.servers().stream()
                .filter(server -> !missing.contains(server.id()))
                .forEach(SimulatedServer::start);
        story.passMillis(10_000);
    }

    private List<Integer> storesOf(int group) {
        return first.groups().get(group).wanted();
    }

    private List<Integer> keepersIn(int group) {
        return storesOf(group).stream().filter(first.keepers()::contains).toList();
    }

    private List<Integer> groupsWithKeepers() {
        return IntStream.rangeClosed(1, story.shares.size())
                .filter(group -> !keepersIn(group).isEmpty())
                .boxed()
                .toList();
    }

    private static String shareOf(int group) {
        return "share" + (group - 1);
    }

    private String shareBeside(int group) {
        return shareOf(group % story.shares.size() + 1);
    }

    private long commitAfterALeap(String share) {
        story.cluster.jumpClock(story.leaderOf(share).process(), Micros.ofSeconds(60));
        return commit(share);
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
