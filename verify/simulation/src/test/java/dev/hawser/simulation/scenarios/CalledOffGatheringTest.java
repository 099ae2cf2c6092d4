package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A share is to join its colocation, and some of its moves are called off. */
class CalledOffGatheringTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final Operator operator = new Operator(story);
    private final Set<Integer> calledOff = new HashSet<>();

    @Test
    void theClusterSettlesSoonAfterOne() {
        colocateAndCallOff(1);
        long startMicros = story.cluster.timeline().nowMicros();

        operator.awaitStatus(ClusterStatus::settled);

        assertThat(calledOff).hasSize(1);
        assertThat(story.cluster.timeline().nowMicros() - startMicros).isLessThan(Micros.ofSeconds(10));
    }

    @Test
    void aMoveThatKeepsFailingIsTriedEverMoreRarely() {
        colocateAndCallOff(Integer.MAX_VALUE);
        story.passMillis(130_000);
        int early = calledOff.size();

        story.passMillis(120_000);

        assertThat(calledOff.size() - early).isBetween(1, 2);
    }

    private void colocateAndCallOff(int moves) {
        story.cluster.meshes().tap((from, to, parcel) -> {
            for (Object message : Wiretap.unpack(to, parcel)) {
                if (message instanceof ToGroup.AskPiece ask
                        && (calledOff.size() < moves || calledOff.contains(ask.move()))) {
                    calledOff.add(ask.move());
                    var instead = new ByteWriter().writeLong(0);
                    new ToGroup.CallOff(ask.share(), ask.move()).write(instead);
                    story.cluster.meshes().deliverLate(from, to, instead.toArray());
                    return false;
                }
            }
            return true;
        });
        story.await(operator.client()
                .hawser()
                .adminAsync("colocate", Json.write(new Colocation("all", List.of("share*"), 1))));
    }
}
