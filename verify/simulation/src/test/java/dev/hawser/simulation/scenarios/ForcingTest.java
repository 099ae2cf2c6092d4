package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.peers.ToServer;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.ArrayList;
import java.util.List;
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
        story.cluster.stores().forEach(SimulatedServer::cutPower);
        story.cluster.server(2).start();
        story.cluster.server(3).start();
        story.passMillis(5_000);
        List<Runnable> held = new ArrayList<>();
        Runnable stopHolding = story.cluster.meshes().tap((from, to, parcel) -> {
            if (to.kind() == Mailbox.Kind.SERVER && isForce(parcel)) {
                held.add(() -> story.cluster.meshes().deliverLate(from, to, parcel));
                return false;
            }
            return true;
        });
        story.gateway()
                .catalog()
                .admin(
                        "force-rejoin",
                        "{}",
                        story.gateway().process().newLoop("operator", 40),
                        Answer.of(done -> {}, problem -> {}));
        story.passMillis(20_000);
        stopHolding.run();
        assertThat(held).isNotEmpty();

        held.forEach(Runnable::run);
        story.passMillis(10_000);

        assertThat(operator.replica(story.cluster.server(2), 1).orElseThrow().leader())
                .isZero();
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
