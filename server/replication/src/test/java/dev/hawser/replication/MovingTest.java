package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Network;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.log.Operation;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MovingTest {
    private final Cluster cluster = new Cluster(1, 6, 3, 1, ReplicationSettings.tiny()).start();

    @Test
    void aDeadServerIsReplacedByANewcomerThatCatchesUpFirst() {
        cluster.commit(300);
        cluster.node(3).crash();

        cluster.moveTo(0, List.of(1, 2, 4));
        cluster.node(1).crash();

        cluster.commit(1);
        cluster.awaitCaughtUp(4);
    }

    @Test
    void aNewcomerThatDoesNotAnswerGetsNoVote() {
        cluster.node(4).crash();

        for (int i = 0; i < 50; i++) {
            cluster.node(1).replica().moveTowards(List.of(1, 2, 4));
            cluster.commit(1);
        }

        assertThat(cluster.node(1).status().voters()).containsExactly(1, 2, 3);
        assertThat(cluster.node(1).status().learners()).containsExactly(4);
    }

    @Test
    void fourVotersCommitOnThreeAndNotOnTwo() {
        cluster.moveTo(0, List.of(1, 2, 3, 4));
        cluster.network().isolate(3);
        cluster.commit(1);
        cluster.network().isolate(4);

        cluster.node(1).propose(0, 20);
        cluster.runMillis(500);

        assertThat(cluster.committed()).isEqualTo(2);
    }

    @Test
    void aGroupMovesAwayFromItsLeaderAndFoundersAndBackAgain() {
        cluster.moveTo(0, List.of(4, 5, 6));
        cluster.commit(5);
        cluster.node(1).discardAndStartAfresh(0);

        cluster.moveTo(0, List.of(1, 2, 3));
        List.of(4, 5, 6).forEach(server -> cluster.node(server).crash());

        cluster.commit(1);
        cluster.awaitCaughtUp(1);
    }

    @Test
    void serversThatLeftCannotReviveTheGroupAsItOnceWas() {
        cluster.network().isolate(1);
        cluster.await("a new leader", () -> cluster.node(2).ledger().isLeading());
        cluster.moveTo(0, List.of(4, 5, 6));
        cluster.commit(5);

        cluster.node(2).discardAndStartAfresh(0);
        cluster.node(3).discardAndStartAfresh(0);
        cluster.network().heal();
        cluster.runMillis(5_000);

        assertThat(cluster.node(1).status().leader()).isZero();
    }

    @Test
    void serversThatLeftCannotReviveTheGroupWithNewDisksEither() {
        cluster.network().isolate(1);
        cluster.await("a new leader", () -> cluster.node(2).ledger().isLeading());
        cluster.moveTo(0, List.of(4, 5, 6));
        ReplicaStatus settled = cluster.awaitLeader().status();
        cluster.setWatermark(new Position(settled.term(), settled.appliedIndex()));
        cluster.commit(5);

        cluster.node(2).restartWith(new MemoryDisk());
        cluster.node(3).restartWith(new MemoryDisk());
        cluster.network().heal();
        cluster.runMillis(5_000);

        assertThat(cluster.node(1).status().leader()).isZero();
    }

    @Test
    void newDisksCannotReviveTheGroupBeforeItsMoveHasSettled() {
        setWatermarkAtTheLeader();
        replaceFirstAndThirdWhileFirstIsAway();

        cluster.node(4).crash();
        cluster.node(5).crash();
        MemoryDisk own = cluster.node(2).disk();
        cluster.node(2).restartWith(new MemoryDisk());
        cluster.node(3).restartWith(new MemoryDisk());
        cluster.network().heal();
        cluster.runMillis(5_000);
        assertThat(cluster.node(1).status().leader()).isZero();
        assertThat(cluster.node(3).status().incomplete())
                .as("reported as damaged")
                .isFalse();

        cluster.node(4).start();
        cluster.node(5).start();
        cluster.runMillis(5_000);
        assertThat(cluster.leader(0)).isEmpty();
        cluster.node(2).restartWith(own);
        cluster.commit(1);
    }

    @Test
    void theWatermarkKeepsOneNewDiskFromRevivingTheGroupWithAnOldOne() {
        MemoryDisk old = cluster.node(2).disk().copy();
        replaceFirstAndThirdWhileFirstIsAway();
        setWatermarkAtTheLeader();

        cluster.node(4).crash();
        cluster.node(5).crash();
        cluster.node(2).restartWith(old);
        cluster.node(3).restartWith(new MemoryDisk());
        cluster.network().heal();
        cluster.runMillis(5_000);
        assertThat(cluster.node(1).status().leader()).isZero();

        cluster.node(4).start();
        cluster.node(5).start();
        cluster.commit(1);
    }

    @Test
    void theWatermarkKeepsOldDisksAloneFromRevivingTheGroup() {
        List<MemoryDisk> old = copiesOfTheFounders();
        cluster.moveTo(0, List.of(3, 4, 5));
        setWatermarkAtTheLeader();
        cluster.commit(5);

        putBackTheFounders(old);

        assertThat(cluster.leader(0)).isEmpty();
        cluster.node(4).start();
        cluster.node(5).start();
        cluster.commit(1);
    }

    @Test
    void aMoveWaitsForAVoterThatStaysAndIsAway() {
        cluster.node(1).crash();

        pushTowards(List.of(1, 2, 4));

        assertThat(cluster.awaitLeader().status().voters()).containsExactly(1, 2, 3);
        cluster.node(1).start();
        cluster.moveTo(0, List.of(1, 2, 4));
    }

    @Test
    void aVoterIsNotRemovedWhileOneThatStaysHasNotHeardOfTheNewcomer() {
        MemoryDisk second = cluster.node(2).disk().copy();
        MemoryDisk third = cluster.node(3).disk().copy();
        cluster.node(1).crash();
        cluster.moveTo(0, List.of(1, 2, 3, 4));

        pushTowards(List.of(1, 2, 4));
        assertThat(cluster.awaitLeader().status().voters()).containsExactly(1, 2, 3, 4);

        // Once it has, old copies of one voter and one former voter cannot revive the group with it.
        cluster.node(1).start();
        cluster.moveTo(0, List.of(1, 2, 4));
        cluster.node(1).crash();
        cluster.commit(5);
        cluster.node(4).crash();
        cluster.node(2).restartWith(second);
        cluster.node(3).restartWith(third);
        cluster.node(1).start();
        cluster.runMillis(5_000);
        assertThat(cluster.leader(0)).isEmpty();
        cluster.node(4).start();
        cluster.commit(1);
    }

    @Test
    void aLearnerWithTheBestLogDoesNotStopEveryElection() {
        Node first = cluster.node(1);
        Node second = cluster.node(2);
        first.replica().moveTowards(List.of(1, 2, 4));
        cluster.runMillis(500);
        // The promotion of server 4 stays in the log of server 1.
        cluster.network().isolate(1);
        first.replica().moveTowards(List.of(1, 2, 4));
        // The entry that opens the next term reaches only server 4, and not the new leader's own disk.
        cluster.network().drop(packet -> packet.to() == 3 && packet.message() instanceof Message.Append);
        List<Network.Packet> sent = cluster.network().watch();
        cluster.await(
                "server 2 to stand",
                () -> sent.stream()
                        .anyMatch(packet -> packet.message() instanceof Message.VoteRequest request
                                && request.ballot() == Message.Ballot.ELECTION));
        second.walLoop().pauseFor(1_000_000);
        cluster.runMillis(200);

        second.restart();
        cluster.network().heal();
        cluster.runMillis(60_000);

        cluster.commit(1);
    }

    @Test
    void aLearnerThatIsAddedAgainCatchesUpThoughAnOldAcknowledgementComesLate() {
        Node leader = cluster.node(1);
        List<Network.Packet> late = new ArrayList<>();
        cluster.network()
                .drop(packet -> packet.from() == 4 && packet.message() instanceof Message.Ack && !late.add(packet));
        leader.replica().moveTowards(List.of(1, 2, 4));
        cluster.runMillis(500);
        cluster.moveTo(0, List.of(1, 2, 3));
        cluster.network().heal();
        cluster.commit(cluster.settings().checkpointEntries() * 2 - 12);
        cluster.node(4).discardAndStartAfresh(0);

        cluster.network().isolate(4);
        leader.replica().moveTowards(List.of(1, 2, 4));
        cluster.network().deliver(late.get(0));
        cluster.runMillis(50);
        cluster.network().heal();

        cluster.moveTo(0, List.of(1, 2, 4));
    }

    @Test
    void aColdStartGoesOnThoughMembersChangedInsideALongCommandAcrossTheLibrarysSnapshot() {
        int interval = 400;
        var roomy = new Cluster(1, 4, 3, 1, ReplicationSettings.tiny().withCheckpointsAfter(1 << 20, interval)).start();
        Node leader = roomy.node(1);
        MemoryDisk old = roomy.node(2).disk().copy();
        roomy.network().isolate(3);
        roomy.commit((int) (interval - 43 - leader.status().appliedIndex()));

        // The command has 50 parts, of which two are appended at a time. The last is never committed.
        roomy.network()
                .drop(packet -> packet.message() instanceof Message.Append append
                        && append.entries().stream()
                                .anyMatch(entry -> entry.index() > interval
                                        && entry.operation() instanceof Operation.Part part
                                        && part.last()));
        leader.walLoop().delayEachTask(2_000);
        leader.propose(0, 50 * 4_300);
        roomy.await("the library's snapshot", () -> leader.status().appliedIndex() >= interval - 1);
        leader.replica().moveTowards(List.of(1, 2, 4));
        roomy.await("the learner", () -> !leader.status().learners().isEmpty());
        leader.replica().moveTowards(List.of(1, 2, 3));
        roomy.runMillis(100);

        roomy.network().heal();
        leader.restart();
        roomy.node(2).restartWith(old);
        roomy.node(3).restart();

        roomy.commit(1);
    }

    @Test
    void aLeaderHasAppliedWhatItsStatusSaysAlsoInsideALongCommand() {
        cluster.commit(1);
        Node leader = cluster.node(1);
        long before = leader.status().appliedIndex();

        leader.propose(0, 50 * 4_300);
        cluster.await("the first parts", () -> leader.status().appliedIndex() > before);

        ReplicaStatus status = leader.status();
        assertThat(leader.replica().hasApplied(new Position(status.term(), status.appliedIndex())))
                .isTrue();
        assertThat(leader.replica().hasApplied(new Position(status.term(), status.appliedIndex() + 1)))
                .isFalse();
    }

    @Test
    void twoDeadServersOfFiveAreReplaced() {
        var five = new Cluster(1, 7, 5, 1, ReplicationSettings.tiny()).start();
        five.node(4).crash();
        five.node(5).crash();

        five.moveTo(0, List.of(1, 2, 3, 6, 7));
    }

    @Test
    void twoEmptyDisksOfFourElectNobody() {
        cluster.moveTo(0, List.of(1, 2, 3, 4));
        cluster.runMillis(100);

        cluster.node(1).restartWith(new MemoryDisk());
        cluster.node(2).restartWith(new MemoryDisk());
        cluster.runMillis(5_000);

        assertThat(cluster.leader(0)).isEmpty();
    }

    private void replaceFirstAndThirdWhileFirstIsAway() {
        cluster.network().isolate(1);
        cluster.await("a new leader", () -> cluster.node(2).ledger().isLeading());
        cluster.moveTo(0, List.of(2, 3, 4));
        cluster.moveTo(0, List.of(2, 4, 5));
        cluster.commit(5);
    }

    private void pushTowards(List<Integer> voters) {
        for (int i = 0; i < 50; i++) {
            cluster.awaitLeader().replica().moveTowards(voters);
            cluster.commit(1);
            cluster.runMillis(20);
        }
    }

    private List<MemoryDisk> copiesOfTheFounders() {
        return cluster.founders(0).stream()
                .map(server -> cluster.node(server).disk().copy())
                .toList();
    }

    private void putBackTheFounders(List<MemoryDisk> old) {
        cluster.nodes().forEach(Node::crash);
        cluster.founders(0).forEach(server -> cluster.node(server).restartWith(old.get(server - 1)));
        cluster.runMillis(5_000);
    }

    private void setWatermarkAtTheLeader() {
        ReplicaStatus settled = cluster.awaitLeader().status();
        cluster.setWatermark(new Position(settled.term(), settled.appliedIndex()));
    }

    @Test
    void aSoleFounderThatIsHalfwayThroughTheHistoryDoesNotTakeItselfForTheWholeGroup() {
        var grown = new Cluster(1, 3, 1, 1, ReplicationSettings.tiny()).start();
        grown.commit(0, 15, 400);
        grown.moveTo(0, List.of(1, 2, 3));
        Node founder = grown.node(1);
        founder.restartWith(new MemoryDisk());
        grown.await("the first entries", () -> founder.ledger().count() > 0);

        grown.network().isolate(1);
        grown.runMillis(2_000);
        founder.restart();
        grown.runMillis(2_000);

        assertThat(founder.status().voters()).containsExactly(1);
        assertThat(founder.status().role()).isEqualTo(ReplicaStatus.Role.REJOINING);
    }

    @Test
    void aCrashBeforeTheLogHasNotedADiscardLeavesNoDamage() {
        cluster.commit(300);
        cluster.moveTo(0, List.of(1, 2, 4));

        cluster.node(3).walLoop().pauseFor(1_000_000);
        cluster.node(3).replica().discard();
        cluster.runMillis(100);
        cluster.node(3).restart();
        cluster.runMillis(100);

        assertThat(cluster.node(3).status().loss()).isNull();
    }

    @Test
    void aDiscardedGroupLeavesNoCheckpointAndIsNotFoundOnTheDisk() {
        cluster.commit(300);
        cluster.moveTo(0, List.of(1, 2, 4));

        cluster.node(3).replica().discard();
        cluster.runMillis(100);
        assertThat(cluster.node(3).disk().namesLike("group.*")).isEmpty();
        cluster.node(3).restart();

        assertThat(cluster.node(3).host().groupsOnDisk()).isEmpty();
    }
}
