package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import dev.hawser.server.peers.ToServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A full heap on one gateway stops the data from growing in the whole cluster, so copies that nobody uses must not fill it. */
class UnusedCopiesTest {
    private final Scene scene = new Scene();
    private final ScriptedProcess staying = scene.process(scene.yard);

    @Test
    void theCopyOfAClosedShareIsKeptOnlyWhileThereIsRoom() {
        scene.process(scene.berth).say(new ToGateway.Close(scene.berth.id()));

        runWithHeap(Heap.Level.ROOMY);
        assertThat(scene.report().sharesHeld()).isEqualTo(2);

        runWithHeap(Heap.Level.NEARLY_FULL);
        assertThat(scene.report().sharesHeld()).isEqualTo(1);
        assertThat(staying.isClosed()).isFalse();
    }

    private void runWithHeap(Heap.Level level) {
        scene.paths
                .liveness()
                .onHeartbeat(
                        scene.self(),
                        new ToServer.Alive(
                                ScriptedCatalog.CLUSTER,
                                1,
                                1,
                                false,
                                List.of(),
                                true,
                                0,
                                level,
                                List.of(),
                                0,
                                Room.BOUNDLESS,
                                0,
                                0));
        scene.runMillis(1_500);
    }
}
