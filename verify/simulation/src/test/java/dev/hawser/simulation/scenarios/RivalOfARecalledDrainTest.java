package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A drained server goes back to an old copy, and is forced while the directory is out of its reach. */
class RivalOfARecalledDrainTest {
    private static final String SHARE = "share2";
    private static final String BUG = "journal/bugs/a-forced-old-replica-beats-a-recalled-one.md";

    private Scenario story = new Scenario(1, 4, 5);
    private List<SimulatedServer> rivals = List.of();
    private List<SimulatedDisk> copies = List.of();
    private Runnable heal = () -> {};

    @Test
    void whatIsConfirmedAfterBothForcesSurvivesTheReturnOfTheDrainedServer() {
        drainAndForce(List.of(3), List.of(3));
        forceTheDirectory();

        assertNothingIsLostBy(heal);
    }

    /** Here every server is off while the drained one is forced. */
    @Test
    void soItDoesAfterAPowerCutOfAllServers() {
        admin("stop-balancing", Order.forGroup(null));
        story.passMillis(3_000);
        SimulatedServer keeper = story.cluster.server(1);
        SimulatedServer drained = story.cluster.server(3);
        SimulatedDisk keepersOld = keeper.disk().copyOfFiles();
        SimulatedDisk drainedsOld = drained.disk().copyOfFiles();
        SimulatedDisk gatewaysOld = story.gateway().disk().copy();
        admin("drain", Order.forServer(3));
        story.passMillis(15_000);
        SimulatedServer heir = story.leaderOf(SHARE);
        story.cluster.servers().forEach(SimulatedServer::cutPower);

        story.gateway().swapDisk(gatewaysOld);
        startAndForce(drained, drainedsOld, List.of(3));
        heal = story.cluster.network().partition(drained.host()::equals, host -> true);
        startAndForce(keeper, keepersOld, List.of(0, 1, 5));
        story.cluster.servers().forEach(SimulatedServer::start);
        story.passMillis(10_000);
        heir.cutPower();
        heir.start();
        story.passMillis(10_000);
        Outcome<Long> before = tryToAddOne();
        heal.run();
        story.passMillis(15_000);
        Outcome<Long> after = tryToAddOne();

        if (before instanceof Outcome.Committed<Long> first && after instanceof Outcome.Committed<Long> second) {
            assertThat(second.value()).isGreaterThan(first.value());
        }
    }

    @Test
    void soItDoesIfThatServerWasOff() {
        drainAndForce(List.of(3), List.of(3));
        rivals.forEach(SimulatedServer::cutPower);
        forceTheDirectory();

        assertNothingIsLostBy(this::restartTheRivals);
    }

    @Test
    void soItDoesIfTheDirectoryWasNeverForced() {
        drainAndForce(List.of(3), List.of(3));
        story.passMillis(10_000);

        assertNothingIsLostBy(heal);
        assertNothingIsLostBy(this::restartTheRivals);
    }

    @Test
    void soItDoesIfOneOfTwoForcedReplicasIsStillWanted() {
        story = new Scenario(3, 9, 3);
        List<Integer> old = status().groups().get(3).wanted();
        drainAndForce(old.subList(1, 3), old.subList(0, 2));
        story.passMillis(10_000);

        assertNothingIsLostBy(heal);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0"})
    void soItDoesIfOnlyOneOfThreeReplicasHasMoved(int drained, int kept) {
        story = new Scenario(3, 9, 3);
        List<Integer> old = status().groups().get(3).wanted();
        drainAndForce(List.of(old.get(drained)), List.of(old.get(drained), old.get(kept)));
        story.passMillis(10_000);

        assertNothingIsLostBy(heal);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0"})
    void soItDoesIfTheOthersMustBeForcedAfterwards(int drained, int kept) {
        story = new Scenario(3, 9, 3);
        List<Integer> old = status().groups().get(3).wanted();
        drainAndForce(List.of(old.get(drained)), List.of(old.get(drained), old.get(kept)));
        story.passMillis(10_000);
        SimulatedServer third = story.cluster.server(old.get(2));

        assertNothingIsLostBy(() -> {
            third.cutPower();
            heal.run();
            third.start();
            story.passMillis(10_000);
            admin("force-rejoin", Order.forGroup(3));
        });
    }

    @Test
    void noTrueReplicaStopsIfTheDirectoryIsDownWhenTheSidesMeet() {
        List<Integer> old = forceAnOldPair();
        addOne();
        List<SimulatedServer> directory = status().groups().get(0).wanted().stream()
                .map(story.cluster::server)
                .toList();

        directory.forEach(SimulatedServer::cutPower);
        heal.run();
        story.passMillis(30_000);
        directory.forEach(SimulatedServer::start);
        story.passMillis(15_000);

        assertThat(status().problems())
                .noneMatch(problem -> problem.startsWith("server %d has stopped".formatted(old.get(2))));
    }

    /** The server that the replica moved to stays up and has every commit, but the forced log ends in a later term. */
    @Test
    void aFurtherForceLosesNothingIfServersFailWhenTheSidesMeet() {
        List<Integer> old = forceAnOldPair();
        long before = addOne();
        SimulatedServer third = story.cluster.server(old.get(2));

        third.cutPower();
        third.swapDisk(copies.get(third.id() - 1));
        rivals.forEach(SimulatedServer::cutPower);
        heal.run();
        third.start();
        story.cluster.server(old.get(1)).start();
        story.passMillis(10_000);
        assertTheForceIsRefused(old.get(1), heirTo(old).id());
        story.cluster.server(old.get(1)).cutPower();
        admin("force-rejoin", Order.forGroup(3));
        story.passMillis(15_000);

        assertThat(addOne()).isEqualTo(before + 1);
        rivals = List.of(story.cluster.server(old.get(1)));
        assertNothingIsLostBy(rivals.get(0)::start);
    }

    @Test
    void norDoesItIfTheCommitsAreLeftOnAVoterOfTheForcedLog() {
        List<Integer> old = forceAnOldPair();
        long before = addOne();
        SimulatedServer heir = heirTo(old);

        putBack(heir);
        rivals.forEach(SimulatedServer::cutPower);
        heal.run();
        heir.start();
        story.cluster.server(old.get(1)).start();
        story.passMillis(10_000);
        assertTheForceIsRefused(old.get(1), old.get(2));
        story.cluster.server(old.get(1)).cutPower();
        admin("force-rejoin", Order.forGroup(3));
        story.passMillis(15_000);

        assertThat(addOne()).isEqualTo(before + 1);
    }

    /** The third replica goes back to its copy too. Most holders then follow the forced log, without any further force. */
    @Test
    void aForcedLeaderWaitsWhileTheServerThatTheGroupMovedToHasWhatItLacks() {
        List<Integer> old = forceAnOldPairThatAHolderLeads();
        long before = addOne();

        letTheThirdFollow(old);
        SimulatedServer heir = heirTo(old);
        heir.cutPower();
        story.passMillis(5_000);
        heir.start();
        story.passMillis(5_000);
        assertThat(status().groups().get(3).leader()).isEqualTo(old.get(0));
        assertThat(status().problems()).anyMatch(problem -> problem.startsWith("group 3 has two histories"));
        old.forEach(id -> story.cluster.server(id).cutPower());
        SimulatedServer emptied = story.cluster.server(old.get(2));
        emptied.swapDisk(new SimulatedDisk(new Dice(1)));
        emptied.start();
        story.passMillis(10_000);
        admin("force-rejoin", Order.forGroup(3));
        story.passMillis(15_000);

        assertThat(addOne()).isEqualTo(before + 1);
    }

    /** The group may wait or go on, but the commit that is at stake was confirmed after the force. */
    @Test
    @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
    void nothingIsLostIfThatServerIsOutOfReachWhenTheSidesMeet() {
        List<Integer> old = forceAnOldPairThatAHolderLeads();
        long before = addOne();
        SimulatedServer third = story.cluster.server(old.get(2));
        putBack(third);
        third.start();
        story.passMillis(2_000);

        Runnable mend = story.cluster.network().partition(heirTo(old).host()::equals, host -> true);
        heal.run();
        story.passMillis(8_000);
        mend.run();
        story.passMillis(15_000);

        if (serves()) {
            assertThat(addOne()).isEqualTo(before + 1);
        }
    }

    @Test
    void soItDoesIfThatIsOneOfItsFiveVoters() {
        story = new Scenario(5, 15, 3);
        List<Integer> old = status().groups().get(3).wanted();
        drainAndForce(old.subList(2, 3), old.subList(0, 3));
        story.passMillis(10_000);
        addOne();

        heirTo(old).cutPower();
        SimulatedServer fourth = story.cluster.server(old.get(3));
        putBack(fourth);
        fourth.start();
        story.passMillis(2_000);
        heal.run();
        story.passMillis(20_000);

        assertThat(status().problems()).anyMatch(problem -> problem.startsWith("group 3 has two histories"));
    }

    @Test
    void itGoesOnOnceThatServerHasBeenEmptied() {
        List<Integer> old = forceAnOldPairThatAHolderLeads();
        SimulatedServer heir = heirTo(old);
        letTheThirdFollow(old);

        heir.cutPower();
        heir.swapDisk(new SimulatedDisk(new Dice(1)));
        heir.start();
        story.passMillis(15_000);

        assertThat(addOne()).isEqualTo(1);
    }

    @Test
    void aForceThatKnowsOfTheMoveStillStartsTheGroupFromOldCopies() {
        story = new Scenario(3, 9, 3);
        List<Integer> old = status().groups().get(3).wanted();
        drain(old.subList(0, 1));
        SimulatedServer heir = heirTo(old);
        addOne();
        heir.cutPower();
        startAndForce(old.subList(1, 3).stream().map(story.cluster::server).toList(), List.of(3));
        rivals = List.of(heir);

        assertNothingIsLostBy(heir::start);
    }

    @Test
    void statusDoesNotAdviseGivingUpWhatARightlyForcedGroupHasConfirmed() {
        story = new Scenario(3, 9, 3);
        List<Integer> old = status().groups().get(3).wanted();
        drain(old.subList(0, 1));
        SimulatedServer heir = heirTo(old);
        heir.cutPower();
        startAndForce(old.subList(1, 3).stream().map(story.cluster::server).toList(), List.of(3));
        story.passMillis(10_000);
        rivals = List.of(heir);
        assertNothingIsLostBy(heir::start);

        assertThat(status().problems()).noneMatch(problem -> problem.contains("two histories"));
        assertThat(status().problems()).anyMatch(problem -> problem.contains("has stopped"));
    }

    /** The command waits for this before it tells the operator to restart the applications. */
    @Test
    void statusSaysThatTheGroupServesOnlyOnceItsForcedLeaderHasAskedTheOthers() {
        story = new Scenario(3, 9, 3);
        List<Integer> old = status().groups().get(3).wanted();
        drain(old.subList(0, 1));
        heirTo(old).cutPower();
        for (int id : old.subList(1, 3)) {
            story.cluster.server(id).swapDisk(copies.get(id - 1));
            story.cluster.server(id).start();
        }
        story.gateway().start();
        story.passMillis(3_000);
        admin("force-rejoin", Order.forGroup(3));

        ClusterStatus status = status();
        for (int looks = 0; looks < 70 && status.groups().get(3).leader() == 0; looks++) {
            story.passMillis(100);
            status = status();
        }
        assertThat(status.problems()).anyMatch(problem -> problem.startsWith("group 3 has a forced leader"));
        assertThat(status.serves(status.groups().get(3))).isFalse();

        story.passMillis(7_000);
        status = status();
        assertThat(status.serves(status.groups().get(3))).isTrue();
    }

    @Test
    void soItDoesIfTheDrainedServerAcknowledgesBeforeASlowHolder() {
        story = new Scenario(3, 9, 3);
        List<Integer> old = status().groups().get(3).wanted();
        drain(old.subList(0, 1));
        SimulatedServer heir = heirTo(old);
        heir.cutPower();
        var firstAckMicros = new AtomicLong();
        story.cluster.meshes().tap((from, to, parcel) -> {
            if (from != old.get(2)
                    || to.kind() != Mailbox.Kind.RAFT
                    || to.number() != 3
                    || !(Envelope.decode(parcel).message() instanceof Message.Ack)) {
                return true;
            }
            long nowMicros = story.cluster.timeline().nowMicros();
            firstAckMicros.compareAndSet(0, nowMicros);
            return nowMicros > firstAckMicros.get() + Micros.ofMillis(1_500);
        });

        startAndForce(old.stream().map(story.cluster::server).toList(), List.of(3));
        story.passMillis(10_000);
        rivals = List.of(heir);

        assertNothingIsLostBy(heir::start);
    }

    private boolean serves() {
        return status().groups().get(3).leader() != 0
                && status().problems().stream().noneMatch(problem -> problem.contains("cannot reach groups [3]"));
    }

    private void assertTheForceIsRefused(int forced, int sound) {
        String reason =
                "group 3 has two histories: an earlier force has made servers [%d] go on without confirmed commits that servers [%d] have"
                        .formatted(forced, sound);
        assertThat(status().problems()).anyMatch(problem -> problem.startsWith(reason));
        assertThatThrownBy(() -> admin("force-rejoin", Order.forGroup(3))).hasStackTraceContaining(reason);
    }

    private SimulatedServer heirTo(List<Integer> old) {
        return status().groups().get(3).wanted().stream()
                .filter(id -> !old.contains(id))
                .map(story.cluster::server)
                .findFirst()
                .orElseThrow();
    }

    private void putBack(SimulatedServer server) {
        server.cutPower();
        server.swapDisk(copies.get(server.id() - 1));
    }

    private void letTheThirdFollow(List<Integer> old) {
        SimulatedServer third = story.cluster.server(old.get(2));
        putBack(third);
        third.start();
        story.passMillis(2_000);
        heal.run();
        story.passMillis(20_000);
    }

    /** Returns the three old voters. The second has been drained, and is forced with the first. */
    private List<Integer> forceAnOldPairThatAHolderLeads() {
        story = new Scenario(3, 9, 3);
        List<Integer> old = status().groups().get(3).wanted();
        drainAndForce(old.subList(1, 2), old.subList(0, 2));
        story.passMillis(10_000);
        return old;
    }

    /** Returns the three old voters. The first has been drained, and is forced with the second. */
    private List<Integer> forceAnOldPair() {
        story = new Scenario(3, 9, 3);
        List<Integer> old = status().groups().get(3).wanted();
        drainAndForce(old.subList(0, 1), old.subList(0, 2));
        story.passMillis(10_000);
        return old;
    }

    /** Leaves the forced servers cut off. */
    private void drainAndForce(List<Integer> drained, List<Integer> forced) {
        drain(drained);
        rivals = forced.stream().map(story.cluster::server).toList();
        List<String> hosts = rivals.stream().map(SimulatedServer::host).toList();
        Predicate<String> isOld =
                host -> hosts.contains(host) || host.equals(story.gateway().host());
        Runnable mend = story.cluster.network().partition(isOld, isOld.negate().and(SimulatedServer::isServer));
        story.gateway().swapDisk(copies.get(story.gateway().id() - 1));
        startAndForce(rivals, List.of(3));
        mend.run();
        heal = story.cluster.network().partition(hosts::contains, host -> !hosts.contains(host));
    }

    private void drain(List<Integer> drained) {
        admin("stop-balancing", Order.forGroup(null));
        story.passMillis(3_000);
        copies = story.cluster.servers().stream()
                .map(server -> server.disk().copyOfFiles())
                .toList();
        drained.forEach(id -> admin("drain", Order.forServer(id)));
        story.passMillis(15_000);
    }

    private void forceTheDirectory() {
        List.of(2, 4).forEach(id -> story.cluster.server(id).cutPower());
        startAndForce(List.of(story.cluster.server(1)), List.of(0, 1, 5));
        for (int round = 0; round < 2; round++) {
            for (int id : List.of(2, 4)) {
                story.cluster.server(id).cutPower();
                story.cluster.server(id).start();
            }
            story.passMillis(10_000);
        }
    }

    private void restartTheRivals() {
        rivals.forEach(SimulatedServer::cutPower);
        heal.run();
        rivals.forEach(SimulatedServer::start);
    }

    private void assertNothingIsLostBy(Runnable returning) {
        long before = addOne();
        returning.run();
        story.passMillis(15_000);

        assertThat(addOne()).isEqualTo(before + 1);
        for (SimulatedServer rival : rivals) {
            String stopped = "server %d has stopped its replicas of groups [3]".formatted(rival.id());
            assertThat(status().problems()).anyMatch(problem -> problem.startsWith(stopped));
        }
    }

    private void startAndForce(List<SimulatedServer> servers, List<Integer> groups) {
        for (SimulatedServer server : servers) {
            server.swapDisk(copies.get(server.id() - 1));
            server.start();
        }
        force(groups);
    }

    private void startAndForce(SimulatedServer server, SimulatedDisk disk, List<Integer> groups) {
        server.swapDisk(disk);
        server.start();
        force(groups);
    }

    private void force(List<Integer> groups) {
        story.gateway().start();
        story.passMillis(3_000);
        groups.forEach(group -> admin("force-rejoin", Order.forGroup(group)));
        story.passMillis(7_000);
    }

    private ClusterStatus status() {
        return Json.read(admin("status", Order.forGroup(null)), ClusterStatus.class);
    }

    private long addOne() {
        Outcome<Long> outcome = tryToAddOne();
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return ((Outcome.Committed<Long>) outcome).value();
    }

    private Outcome<Long> tryToAddOne() {
        SimulatedClient client = story.connect(SHARE);
        var count = client.share(SHARE).counter("count");
        Outcome<Long> outcome = story.await(client.hawser().transactAsync(tx -> {
            count.add(tx, 1);
            return count.get(tx);
        }));
        client.process().kill();
        return outcome;
    }

    private String admin(String command, Order order) {
        SimulatedClient console = story.cluster.newOperatorsTool();
        String answer = story.cluster.await(
                console.hawser().adminAsync(command, Json.write(order)), Micros.ofSeconds(20), command);
        console.process().kill();
        return answer;
    }
}
