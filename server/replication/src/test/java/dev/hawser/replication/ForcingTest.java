package dev.hawser.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.harness.Cluster;
import dev.hawser.replication.harness.MemoryDisk;
import dev.hawser.replication.harness.Node;
import dev.hawser.replication.log.Position;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A force starts its group, and loses no more than it must. The history fails a story that loses a command. */
class ForcingTest {
    @Test
    void aForcedGroupWaitsForASoundReplicaThatIsReadingItsCheckpoint() {
        Cluster cluster = startTwoDamagedBesideASlowOne();

        cluster.forceAll();
        cluster.runMillis(8_000);

        cluster.commit(1);
    }

    @Test
    void aSecondForceDoesNotEndThatWait() {
        Cluster cluster = startTwoDamagedBesideASlowOne();

        cluster.forceAll();
        cluster.runMillis(1_000);
        cluster.forceAll();
        cluster.runMillis(7_000);

        cluster.commit(1);
    }

    @Test
    void staleReplicasWaitForOneThatIsReadingItsCheckpointToo() {
        var cluster = Cluster.of(3);
        List<MemoryDisk> old =
                List.of(cluster.node(1).disk().copy(), cluster.node(2).disk().copy());
        cluster.commit(300);
        cluster.runMillis(100);
        cluster.node(1).restartWith(old.get(0));
        cluster.node(2).restartWith(old.get(1));
        cluster.node(3).restart();
        cluster.node(3).backgroundLoop().pauseFor(8_000_000);
        cluster.runMillis(1_000);

        cluster.forceAll();
        cluster.runMillis(8_000);

        cluster.commit(1);
    }

    @Test
    void staleReplicasDoNotPassOverASoundOneThatIsSilentForTwoSeconds() {
        var cluster = Cluster.of(3);
        List<MemoryDisk> old =
                List.of(cluster.node(1).disk().copy(), cluster.node(2).disk().copy());
        cluster.commit(20);
        cluster.runMillis(100);
        cluster.network().isolate(3);
        cluster.node(1).restartWith(old.get(0));
        cluster.node(2).restartWith(old.get(1));
        cluster.runMillis(1_000);

        cluster.forceAll();
        cluster.runMillis(2_000);
        cluster.network().heal();

        cluster.commit(1);
    }

    @Test
    void aSurveyedReplicaWithMoreCommitsIsPassedOverOnlyByAForceThatFindsItStopped() {
        var cluster = Cluster.of(3);
        int before = cluster.committed();
        cluster.network().isolate(3);
        cluster.commit(10);
        cluster.runMillis(100);
        cluster.network().heal();
        cluster.network().isolate(1);
        cluster.node(2).restartWith(new MemoryDisk());
        cluster.force(2, 3);
        cluster.runMillis(10_000);
        assertThat(cluster.node(3).status().leader()).isZero();

        cluster.node(1).crash();
        cluster.history(0).giveUpAfter(before);
        cluster.force(2, 3);

        cluster.commit(1);
    }

    @Test
    void emptyReplicasDoNotOutvoteASoundOneWhileAFifthIsDead() {
        for (int seed = 0; seed < 10; seed++) {
            var cluster = new Cluster(seed, 5, 5, 1, ReplicationSettings.tiny()).start();
            cluster.commit(20);
            cluster.runMillis(100);
            cluster.node(5).crash();
            cluster.node(4).restart();
            cluster.nodes().subList(0, 3).forEach(node -> node.restartWith(new MemoryDisk()));
            cluster.runMillis(1_000 + 70 * seed);

            cluster.force(0, cluster.nodes().subList(0, 4));

            cluster.commit(1);
        }
    }

    @Test
    void aGroupStartsThoughItsOnlyLogNamesVotersThatAreGone() {
        var cluster = new Cluster(1, 5, 3, 1, ReplicationSettings.tiny()).start();
        MemoryDisk old = cluster.node(3).disk().copy();
        cluster.moveTo(0, List.of(3, 4, 5));
        cluster.setFloor(cluster.awaitLeader().replica().committed());

        cluster.nodes().forEach(Node::crash);
        cluster.node(3).restartWith(old);
        cluster.node(4).restartWith(new MemoryDisk());
        cluster.node(5).restartWith(new MemoryDisk());
        cluster.runMillis(1_000);

        cluster.force(0, cluster.nodes().subList(2, 5));
        cluster.runMillis(10_000);

        cluster.awaitLeader();
    }

    @Test
    void suchAGroupKeepsTheBestOfTwoOldLogsThroughRestarts() {
        for (int seed = 0; seed < 10; seed++) {
            var cluster = new Cluster(seed, 7, 5, 1, ReplicationSettings.tiny()).start();
            MemoryDisk older = cluster.node(4).disk().copy();
            cluster.commit(10 + 40 * seed);
            cluster.runMillis(100);
            MemoryDisk old = cluster.node(5).disk().copy();
            cluster.moveTo(0, List.of(4, 5, 6));
            cluster.setFloor(cluster.awaitLeader().replica().committed());
            cluster.nodes().forEach(Node::crash);
            cluster.node(4).restartWith(older);
            cluster.node(5).restartWith(old);
            cluster.node(6).restartWith(new MemoryDisk());
            cluster.runMillis(1_000);

            cluster.force(4, 5, 6);

            cluster.commit(5);
            cluster.runMillis(200);
            cluster.nodes().subList(3, 6).forEach(Node::restart);
            cluster.commit(300);
            assertThat(cluster.awaitLeader().status().voters()).containsExactly(4, 5, 6);
        }
    }

    /** The survey has missed the two sound replicas. They have only lost each other for a moment, so they need no force. */
    @Test
    void suchALogThatWasCutOffDoesNotReplaceWhatItsGroupHasConfirmedSince() {
        var cluster = new Cluster(1, 5, 3, 1, ReplicationSettings.tiny()).start();
        MemoryDisk old = cluster.node(3).disk().copy();
        move(cluster, List.of(3, 4, 5));
        cluster.node(1).crash();
        cluster.node(2).crash();
        cluster.network().drop(packet -> true);
        cluster.node(3).restartWith(old);
        cluster.runMillis(1_000);

        cluster.node(3).replica().forceRejoin(cluster.node(3).replica().reach(), Position.START);
        cluster.network().heal();
        cluster.network().isolate(3);
        cluster.runMillis(6_000);
        cluster.commit(5);
        cluster.network().heal();
        cluster.runMillis(3_000);

        cluster.commit(5);
        List.of(3, 4, 5).forEach(cluster::awaitCaughtUp);
    }

    @Test
    void suchALogStartsItsGroupThoughTheFirstLeaderFailsAtAnyMoment() {
        for (int millis = 0; millis < 40; millis++) {
            var cluster = new Cluster(millis, 7, 5, 1, ReplicationSettings.tiny()).start();
            cluster.commit(10 * millis);
            cluster.runMillis(200);
            List<MemoryDisk> old = List.of(
                    cluster.node(4).disk().copy(), cluster.node(5).disk().copy());
            move(cluster, List.of(4, 5, 6));
            cluster.nodes().forEach(Node::crash);
            cluster.node(4).restartWith(old.get(0));
            cluster.node(5).restartWith(old.get(1));
            cluster.node(6).restartWith(new MemoryDisk());
            cluster.runMillis(1_000);
            cluster.force(4, 5, 6);
            cluster.await("a vote", () -> cluster.node(6).status().leader() != 0);
            cluster.runMillis(millis);

            cluster.network().isolate(cluster.node(6).status().leader());
            cluster.runMillis(2_000);
            cluster.network().heal();

            cluster.commit(5);
            List.of(4, 5, 6).forEach(cluster::awaitCaughtUp);
        }
    }

    @Test
    void suchALogDoesNotPassOverASoundReplicaThatIsSilentForASecond() {
        var cluster = new Cluster(1, 5, 3, 1, ReplicationSettings.tiny()).start();
        MemoryDisk old = cluster.node(3).disk().copy();
        move(cluster, List.of(3, 4, 5));
        cluster.commit(20);
        cluster.runMillis(200);
        cluster.nodes().forEach(Node::crash);
        cluster.node(3).restartWith(old);
        cluster.node(4).start();
        cluster.node(5).restartWith(new MemoryDisk());
        cluster.network().isolate(4);
        cluster.runMillis(1_000);

        cluster.force(3, 4, 5);
        cluster.runMillis(1_000);
        cluster.network().heal();

        cluster.commit(1);
        List.of(3, 4, 5).forEach(cluster::awaitCaughtUp);
    }

    @Test
    void aSoleReplicaStartsFromALogThatNamesItsPredecessor() {
        var cluster = new Cluster(1, 2, 1, 1, ReplicationSettings.tiny()).start();
        cluster.node(1).replica().moveTowards(List.of(2));
        cluster.awaitCaughtUp(2);
        MemoryDisk old = cluster.node(2).disk().copy();
        cluster.moveTo(0, List.of(2));
        cluster.setFloor(cluster.awaitLeader().replica().committed());
        cluster.node(1).crash();
        cluster.node(2).restartWith(old);
        cluster.runMillis(1_000);

        cluster.force(2);

        cluster.commit(300);
        cluster.node(2).restart();
        cluster.commit(1);
    }

    @Test
    void aReplicaThatHasRunOnNeedsNoOrderToCountAForcedOne() {
        var cluster = Cluster.of(3);
        cluster.node(1).crash();
        cluster.node(2).restart();
        cluster.runMillis(2_000);

        cluster.force(2);

        cluster.commit(1);
    }

    @Test
    void aGroupThatHasLeftItsFoundersStartsFromEmptyDisks() {
        startFromEmptyDisks(new Cluster(1, 6, 3, 1, ReplicationSettings.tiny()).start(), List.of(4, 5, 6));
    }

    @Test
    void soDoesAGroupWithOneReplica() {
        startFromEmptyDisks(new Cluster(1, 2, 1, 1, ReplicationSettings.tiny()).start(), List.of(2));
    }

    @Test
    void emptyReplicasDoNotFoundAGroupAnewBesideOneThatHasItsLog() {
        var cluster = new Cluster(1, 6, 3, 1, ReplicationSettings.tiny()).start();
        cluster.moveTo(0, List.of(4, 5, 6));
        cluster.commit(300);
        cluster.runMillis(100);
        cluster.nodes().forEach(Node::crash);
        cluster.node(4).restartWith(new MemoryDisk());
        cluster.node(5).restartWith(new MemoryDisk());
        cluster.node(6).start();
        cluster.node(6).backgroundLoop().pauseFor(8_000_000);
        cluster.runMillis(1_000);

        cluster.force(0, cluster.nodes().subList(3, 6));
        cluster.runMillis(8_000);

        cluster.commit(1);
    }

    /** Without a log they take themselves for the voters, and need nobody else for an election. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void norDoFoundersToWhichTheGroupIsMovingBack(int replicas) {
        var cluster = new Cluster(1, 2 * replicas, replicas, 1, ReplicationSettings.tiny()).start();
        List<Node> holders = cluster.nodes().subList(replicas, 2 * replicas);
        move(cluster, holders.stream().map(Node::id).toList());
        cluster.commit(20);
        cluster.runMillis(200);
        cluster.nodes().subList(0, replicas).forEach(node -> node.discardAndStartAfresh(0));
        holders.forEach(node -> node.restartWith(node.disk().copyOfFiles()));
        cluster.runMillis(1_000);

        cluster.forceAll();
        cluster.runMillis(6_000);

        cluster.moveTo(0, cluster.founders(0));
        cluster.commit(1);
    }

    /** The directory has not heard yet that the move is complete, so its floor lets the old log pass. */
    @Test
    void norDoFormerVotersOfAMoveThatHasNotSettled() {
        for (int seed = 0; seed < 5; seed++) {
            var cluster = new Cluster(seed, 5, 3, 1, ReplicationSettings.tiny()).start();
            cluster.setFloor(cluster.awaitLeader().replica().committed());
            MemoryDisk old = cluster.node(1).disk().copyOfFiles();
            cluster.moveTo(0, List.of(3, 4, 5));
            cluster.commit(20);
            cluster.runMillis(200);
            cluster.nodes().forEach(Node::crash);
            cluster.node(1).restartWith(old);
            cluster.node(2).restartWith(new MemoryDisk());
            cluster.nodes()
                    .subList(2, 5)
                    .forEach(node -> node.restartWith(node.disk().copyOfFiles()));
            cluster.runMillis(1_000);

            cluster.forceAll();
            cluster.runMillis(8_000);

            assertThat(cluster.node(1).status().role()).isNotEqualTo(ReplicaStatus.Role.LEADER);
            cluster.commit(1);
        }
    }

    @Test
    void norDoesSuchAVoterIfItRestartsAfterTheOrder() {
        var cluster = new Cluster(1, 2, 1, 1, ReplicationSettings.tiny()).start();
        cluster.setFloor(cluster.awaitLeader().replica().committed());
        MemoryDisk old = cluster.node(1).disk().copyOfFiles();
        cluster.moveTo(0, List.of(2));
        cluster.commit(20);
        cluster.runMillis(200);
        cluster.node(1).restartWith(old);
        cluster.node(2).restartWith(cluster.node(2).disk().copyOfFiles());
        cluster.runMillis(1_000);

        cluster.forceAll();
        cluster.runMillis(6_000);
        cluster.node(1).restart();
        cluster.runMillis(2_000);

        assertThat(cluster.node(1).status().leader()).isZero();
        cluster.commit(1);
    }

    @Test
    void aGroupStartsThoughItsOnlyLogIsANewcomers() {
        var cluster = new Cluster(1, 4, 3, 1, ReplicationSettings.tiny()).start();
        cluster.commit(20);
        cluster.awaitLeader().replica().moveTowards(List.of(2, 3, 4));
        cluster.awaitCaughtUp(4);
        cluster.runMillis(200);
        cluster.nodes().forEach(Node::crash);
        cluster.nodes().subList(0, 3).forEach(node -> node.restartWith(new MemoryDisk()));
        cluster.node(4).start();
        cluster.runMillis(1_000);

        cluster.forceAll();

        cluster.commit(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void suchAGroupFinishesItsMoveThoughTheNewcomerRestartsAtAnyMoment(int voters) {
        for (int millis = 0; millis < 20; millis++) {
            var cluster = new Cluster(millis, voters + 1, voters, 1, ReplicationSettings.tiny()).start();
            cluster.commit(20 * millis);
            List<Integer> wanted = IntStream.rangeClosed(2, voters + 1).boxed().toList();
            Node newcomer = cluster.node(voters + 1);
            addLearners(cluster, wanted, newcomer.id());
            cluster.nodes().subList(0, voters).forEach(node -> node.restartWith(new MemoryDisk()));
            cluster.runMillis(1_000);
            newcomer.restart();
            cluster.runMillis(1_000);
            cluster.forceAll();
            cluster.await("a vote", () -> newcomer.status().leader() != 0);
            cluster.runMillis(millis);

            newcomer.restart();
            cluster.runMillis(1_000);
            cluster.forceAll();

            cluster.commit(1);
            cluster.moveTo(0, wanted);
            cluster.commit(1);
        }
    }

    @Test
    void votersWithOldLogsDoNotPassOverANewcomerThatHasMore() {
        var cluster = new Cluster(1, 4, 3, 1, ReplicationSettings.tiny()).start();
        List<MemoryDisk> old =
                cluster.nodes().stream().map(node -> node.disk().copyOfFiles()).toList();
        cluster.commit(20);
        addLearners(cluster, List.of(2, 3, 4), 4);
        cluster.nodes().subList(0, 3).forEach(node -> node.restartWith(old.get(node.id() - 1)));
        cluster.runMillis(1_000);

        cluster.forceAll();

        cluster.commit(1);
    }

    /** The survey has missed server 1. The newcomer and server 2 would be a majority of the wanted voters. */
    @Test
    void aNewcomerDoesNotLeadBesideAVoterThatItCannotReach() {
        var cluster = new Cluster(1, 4, 3, 1, ReplicationSettings.tiny()).start();
        addLearners(cluster, List.of(2, 3, 4), 4);
        cluster.nodes().forEach(Node::crash);
        List.of(2, 3).forEach(server -> cluster.node(server).restartWith(new MemoryDisk()));
        cluster.node(4).start();
        cluster.runMillis(1_000);
        cluster.node(4).replica().learn(Position.START, List.of(2, 3, 4), List.of(1, 2, 3, 4));
        cluster.force(2, 3, 4);
        cluster.network().drop(packet -> packet.from() % 2 != packet.to() % 2);
        cluster.node(1).start();
        cluster.force(1);

        cluster.commit(5);
        cluster.runMillis(10_000);

        assertThat(cluster.node(4).status().leader()).isZero();
        cluster.network().heal();
        cluster.moveTo(0, List.of(2, 3, 4));
        cluster.commit(5);
    }

    @Test
    void oneOfTwoNewcomersThatHaveRunOnStartsTheGroup() {
        var cluster = new Cluster(1, 5, 3, 1, ReplicationSettings.tiny()).start();
        addLearners(cluster, List.of(3, 4, 5), 4, 5);
        cluster.nodes().subList(0, 3).forEach(node -> node.restartWith(new MemoryDisk()));
        cluster.runMillis(1_000);

        cluster.forceAll();

        cluster.commit(1);
        cluster.moveTo(0, List.of(3, 4, 5));
        assertThat(cluster.awaitLeader().status().term()).isGreaterThan(Replica.TELLING_TERMS);
    }

    @Test
    void soDoesTheSecondIfTheFirstHasJustGotItsVote() {
        var cluster = new Cluster(1, 5, 3, 1, ReplicationSettings.tiny()).start();
        addLearners(cluster, List.of(3, 4, 5), 4, 5);
        cluster.awaitLeader().replica().moveTowards(List.of(3, 4, 5));
        cluster.runMillis(200);
        cluster.nodes().subList(0, 4).forEach(node -> node.restartWith(new MemoryDisk()));
        cluster.runMillis(1_000);

        cluster.forceAll();

        cluster.commit(1);
    }

    /** Server 3 might have a log without server 1, and win with server 4, while the newcomer wins with servers 1 and 2. */
    @Test
    void thatNewcomerWaitsUntilEveryVoterRunsIfOnlyWithAnEmptyDisk() {
        var cluster = new Cluster(1, 5, 3, 1, ReplicationSettings.tiny()).start();
        addLearners(cluster, List.of(3, 4, 5), 4, 5);
        cluster.awaitLeader().replica().moveTowards(List.of(3, 4, 5));
        cluster.runMillis(200);
        cluster.nodes().subList(0, 4).forEach(node -> node.restartWith(new MemoryDisk()));
        cluster.node(3).crash();
        cluster.runMillis(1_000);

        cluster.force(1, 2, 4, 5);
        cluster.runMillis(10_000);
        assertThat(cluster.node(5).status().leader()).isZero();

        cluster.node(3).start();
        cluster.runMillis(1_000);
        cluster.forceAll();
        cluster.commit(1);
        cluster.moveTo(0, List.of(3, 4, 5));
    }

    /** Each could win with two of the four voters. */
    @Test
    void onlyOneOfTwoNewcomersStandsAmongFourVoters() {
        var cluster = new Cluster(1, 6, 3, 1, ReplicationSettings.tiny()).start();
        List<Integer> wanted = List.of(4, 5, 6);
        addLearners(cluster, wanted, 4, 5);
        for (int step = 0; step < 2; step++) {
            cluster.awaitLeader().replica().moveTowards(wanted);
            cluster.runMillis(500);
        }
        assertThat(cluster.node(6).status().voters()).containsExactlyInAnyOrder(1, 2, 3, 4);
        cluster.nodes().subList(0, 4).forEach(node -> node.restartWith(new MemoryDisk()));
        cluster.runMillis(1_000);

        cluster.forceAll();
        cluster.runMillis(500);
        cluster.network().drop(packet -> packet.from() % 2 != packet.to() % 2);
        cluster.runMillis(10_000);

        assertThat(cluster.node(6).status().leader()).isZero();
        cluster.commit(5);
        cluster.network().heal();
        cluster.moveTo(0, wanted);
        cluster.commit(5);
    }

    /** Only server 3 gets the order, and then the sound replicas find each other again. */
    @Test
    void anOldLogThatLosesTheElectionHasCommittedNothingOfItsOwn() {
        var cluster = new Cluster(1, 5, 3, 1, ReplicationSettings.tiny()).start();
        cluster.node(1).replica().handOver(3);
        cluster.await("server 3 to lead", () -> cluster.node(3).ledger().isLeading());
        cluster.runMillis(100);
        cluster.network().isolate(3);
        cluster.node(3).propose(0, 20);
        cluster.runMillis(20);
        cluster.node(3).replica().moveTowards(List.of(3, 4, 5));
        cluster.runMillis(1_000);
        MemoryDisk old = cluster.node(3).disk().copy();
        cluster.commit(5);
        cluster.network().heal();
        move(cluster, List.of(3, 4, 5));
        cluster.node(1).crash();
        cluster.node(2).crash();
        cluster.network().isolate(3);
        cluster.node(3).restartWith(old);
        cluster.runMillis(1_000);

        cluster.node(3).replica().forceRejoin(cluster.node(3).replica().reach(), Position.START);
        cluster.runMillis(6_000);
        cluster.network().heal();

        cluster.commit(5);
        List.of(3, 4, 5).forEach(cluster::awaitCaughtUp);
    }

    private static void addLearners(Cluster cluster, List<Integer> wanted, int... learners) {
        for (int learner : learners) {
            cluster.awaitLeader().replica().moveTowards(wanted);
            cluster.awaitCaughtUp(learner);
            cluster.runMillis(200);
        }
    }

    private static void move(Cluster cluster, List<Integer> voters) {
        cluster.moveTo(0, voters);
        cluster.setFloor(cluster.awaitLeader().replica().committed());
        cluster.runMillis(200);
    }

    private static void startFromEmptyDisks(Cluster cluster, List<Integer> voters) {
        cluster.moveTo(0, voters);
        List<Node> holders = voters.stream().map(cluster::node).toList();
        cluster.nodes().forEach(Node::crash);
        holders.forEach(node -> node.restartWith(new MemoryDisk()));
        cluster.history(0).giveUp();
        cluster.runMillis(1_000);

        cluster.force(0, holders);
        cluster.commit(5);
        cluster.runMillis(200);
        holders.forEach(Node::restart);

        cluster.commit(300);
        assertThat(cluster.awaitLeader().status().voters()).isEqualTo(voters);
    }

    private static Cluster startTwoDamagedBesideASlowOne() {
        var cluster = Cluster.of(3);
        cluster.commit(300);
        cluster.runMillis(100);
        for (Node node : List.of(cluster.node(1), cluster.node(2))) {
            node.disk().flipBit(node.disk().namesLike(".*\\.checkpoint").get(0), 1_000);
        }
        cluster.nodes().forEach(Node::restart);
        cluster.node(3).backgroundLoop().pauseFor(8_000_000);
        cluster.runMillis(1_000);
        return cluster;
    }
}
