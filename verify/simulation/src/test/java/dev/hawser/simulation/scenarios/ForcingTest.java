package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.Replica;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A force can lose commits, so it strikes only what the operator was looking at. */
class ForcingTest {
    private final Scenario story = new Scenario(3, 3, 1);
    private final Operator operator = new Operator(story);

    @Test
    void aGroupWhoseLeaderTheGatewayCannotReachIsNotForced() {
        SimulatedServer leader = story.leaderOf("share0");
        story.cluster.network().partition(leader.host()::equals, story.gateway().host()::equals);
        story.passMillis(5_000);
        story.append(operator.client(), story.newLists(story.shares));

        var reply = operator.send("force-rejoin", Order.forGroup(null)).exceptionally(Throwable::getMessage);

        assertThat(story.await(reply)).contains("every group has a leader");
    }

    @Test
    void aForceThatIsHeldUpForLongIsIgnored() {
        restartTwoOfThree();
        List<Runnable> held = new ArrayList<>();
        Runnable stopHolding = story.cluster.meshes().tap((from, to, parcel) -> {
            if (to.kind() == Mailbox.Kind.SERVER && isForce(parcel)) {
                held.add(() -> story.cluster.meshes().deliverLate(from, to, parcel));
                return false;
            }
            return true;
        });
        var unused = force();
        story.passMillis(20_000);
        stopHolding.run();
        assertThat(held).isNotEmpty();

        held.forEach(Runnable::run);
        story.passMillis(10_000);

        assertThat(operator.replica(story.cluster.server(2), 1).orElseThrow().leader())
                .isZero();
    }

    @Test
    void anOrderThatIsLostAtFirstIsRepeated() {
        restartTwoOfThree();
        Runnable hear = loseOrdersTo(3);

        var reply = force();
        story.passMillis(1_000);
        hear.run();

        assertThat(story.await(reply)).doesNotContain("not confirmed");
        story.passMillis(10_000);
        assertThat(operator.status().groups()).allMatch(group -> group.leader() != 0);
    }

    @Test
    void theOperatorHearsOfAServerThatTheOrderNeverReached() {
        restartTwoOfThree();
        loseOrdersTo(3);

        assertThat(story.await(force())).contains("servers [3] have not confirmed");
    }

    /** Otherwise a replica from the history that was given up could pass for the better one, or for one that has missed no force. */
    @Test
    void eachForceGoesOnFarBeyondTheLastThoughNoLogIsLeft() {
        List<Integer> terms = List.of(0, 0);
        for (int force = 0; force < 4; force++) {
            for (SimulatedServer store : story.cluster.stores()) {
                store.swapDisk(new SimulatedDisk(new Dice(force)));
            }
            story.cluster.stores().forEach(SimulatedServer::start);
            story.passMillis(3_000);
            story.await(force());
            story.passMillis(12_000);

            List<Integer> before = terms;
            terms = new Operator(story, story.cluster.connect(List.of()))
                    .status().groups().stream().map(group -> group.term()).toList();
            assertThat(terms.get(0)).isGreaterThan(before.get(0) + Replica.TELLING_TERMS);
            assertThat(terms.get(1)).isGreaterThan(before.get(1) + Replica.TELLING_TERMS);
        }
    }

    /** The directory has not heard that the move is complete, so its floor lets the former voter's old log pass. */
    @Test
    void aFormerVoterDoesNotLeadBesideTheReplicaToWhichItsGroupHasMoved() {
        var moving = new Scenario(1, 3, 1);
        var mover = new Operator(moving);
        SimulatedServer former = moving.leaderOf("share0");
        SimulatedDisk old = former.disk().copyOfFiles();
        mover.order("drain", Order.forServer(former.id()));
        Runnable hear = moving.cluster.meshes().tap((from, to, parcel) -> !settlesGroupOne(to, parcel));
        moving.passMillis(3_000);
        List<ListId> lists = moving.newLists(moving.shares);
        moving.append(mover.client(), lists);
        SimulatedServer present = moving.leaderOf("share0");
        assertThat(present).isNotEqualTo(former);
        former.swapDisk(old);
        present.swapDisk(present.disk().copyOfFiles());
        hear.run();
        former.start();
        present.start();
        moving.passMillis(3_000);

        moving.await(force(moving));

        for (int look = 0; look < 100; look++) {
            moving.passMillis(80);
            assertThat(mover.replica(former, 1).filter(status -> status.leader() == former.id()))
                    .isEmpty();
        }
        moving.append(mover.client(), lists);
        moving.recoverAndJudge(mover.client());
    }

    /** The newcomer's acknowledgements are lost, so it gets the whole log but no vote. */
    @Test
    void aGroupGoesOnFromItsNewcomerWhenAllVotersHaveLostTheirDisks() {
        List<ListId> lists = story.newLists(story.shares);
        story.append(operator.client(), lists);
        List<SimulatedServer> voters = story.cluster.stores();
        SimulatedServer newcomer = story.cluster.addServer(true, false);
        newcomer.start();
        story.cluster.awaitReady();
        Runnable hear = story.cluster
                .meshes()
                .tap((from, to, parcel) -> from != newcomer.id()
                        || to.kind() != Mailbox.Kind.RAFT
                        || !(Envelope.decode(parcel).message() instanceof Message.Ack));
        operator.order("drain", Order.forServer(3));
        story.passMillis(5_000);
        assertThat(operator.replica(newcomer, 1).orElseThrow().learners()).contains(newcomer.id());
        voters.forEach(voter -> voter.swapDisk(new SimulatedDisk(new Dice(voter.id()))));
        hear.run();
        voters.forEach(SimulatedServer::start);
        story.passMillis(3_000);

        story.await(force());
        story.passMillis(15_000);

        assertThat(story.length(story.connect(), lists.get(0))).isOne();
        assertThat(new Operator(story).awaitStatus(ClusterStatus::settled).groups())
                .allMatch(group -> group.wanted().equals(List.of(1, 2, newcomer.id())));
    }

    private static boolean settlesGroupOne(Mailbox to, byte[] parcel) {
        if (to.kind() != Mailbox.Kind.GROUP || to.number() != 0) {
            return false;
        }
        var in = new ByteReader(parcel);
        if (in.readLong() < 0) {
            in.readLong();
        }
        while (in.hasMore()) {
            // A request's number, and what its sender's copy holds.
            in.readLong();
            Bookmark.read(in);
            in.readVarint();
            if (Command.read(in) instanceof Command.Settle settle && settle.group() == 1) {
                return true;
            }
        }
        return false;
    }

    private CompletableFuture<String> force() {
        return force(story);
    }

    /** A gateway takes no process while it hears no group, so the order goes straight to it. */
    private static CompletableFuture<String> force(Scenario story) {
        var result = new CompletableFuture<String>();
        story.gateway()
                .catalog()
                .admin(
                        "force-rejoin",
                        "{}",
                        story.gateway().process().newLoop("operator", 40),
                        Answer.of(result::complete, problem -> result.complete(problem.text())));
        return result;
    }

    private void restartTwoOfThree() {
        story.cluster.stores().forEach(SimulatedServer::cutPower);
        story.cluster.server(2).start();
        story.cluster.server(3).start();
        story.passMillis(5_000);
    }

    private Runnable loseOrdersTo(int server) {
        return story.cluster
                .meshes()
                .tap((from, to, parcel) ->
                        to.server() != server || to.kind() != Mailbox.Kind.SERVER || !isForce(parcel));
    }

    private static boolean isForce(byte[] parcel) {
        var in = new ByteReader(parcel);
        if (in.readLong() < 0) {
            in.readLong();
        }
        while (in.hasMore()) {
            if (ToServer.read(in) instanceof ToServer.ForceRejoin) {
                return true;
            }
        }
        return false;
    }
}
