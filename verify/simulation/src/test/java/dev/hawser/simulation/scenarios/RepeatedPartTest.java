package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A gateway repeats a part when its group is slow, which is the worst time to make that group do the work twice. */
class RepeatedPartTest {
    private static final int BYTES = 50_000;

    private final Scenario story = new Scenario(3, 3, 1);

    @Test
    void aPartThatHasItsVoteIsNotReplicatedAgain() {
        SimulatedClient sender = story.connect();
        List<Runnable> parts = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        var manifests = sender.share("share0").map("manifests", byte[].class);
        var outcome = story.await(sender.hawser().runAsync(tx -> manifests.put(tx, "first", new byte[BYTES])));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        story.passMillis(500);
        var replicatedBytes = new AtomicLong();
        story.cluster.meshes().tap((from, to, message) -> {
            replicatedBytes.addAndGet(to.kind() == Mailbox.Kind.RAFT ? message.length : 0);
            return true;
        });

        parts.get(0).run();
        story.passMillis(200);

        assertThat(replicatedBytes).hasValueLessThan(BYTES);
    }

    @Test
    void aRepeatByTheGatewayThatAProcessHasLeftDoesNotTakeTheVoteFromItsNewOne() {
        SimulatedServer former = story.gateway();
        story.cluster.addServer(false, true).start();
        story.cluster.awaitReady();
        story.passMillis(2_000);
        SimulatedClient sender = story.cluster.connect(story.cluster.newClient(0, List.of(former)), story.shares);
        List<Runnable> parts = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        var lost = story.atStep(1, unused -> {});
        var outcome = sender.hawser()
                .runAsync(tx -> sender.share("share0").counter("moves").add(tx, 1));
        assertThat(story.await(lost).from()).isEqualTo(former.id());

        former.kill();
        story.cluster.await(() -> parts.size() == 2, Micros.ofSeconds(5), () -> "the new gateway sends the part");
        story.passMillis(1);
        parts.get(0).run();
        story.passMillis(50);

        assertThat(outcome).isCompleted();
        assertThat(parts).as("the parts that were sent").hasSize(2);
    }
}
