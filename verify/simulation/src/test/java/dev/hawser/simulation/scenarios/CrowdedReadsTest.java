package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Direction;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Sixty callers at once want a large object from a store whose link carries five of those in a second. It may work only at that pace. */
class CrowdedReadsTest {
    private static final int OBJECT_BYTES = 400_000;
    private static final int CALLERS = 60;

    private final Scenario story = new Scenario(1, 1, 1);
    private final SimulatedServer store = story.cluster.stores().get(0);
    private final SimulatedClient reader = story.connect("other");
    private final AtomicInteger answered = new AtomicInteger();

    CrowdedReadsTest() {
        SimulatedClient writer = story.connect();
        story.await(writer.hawser()
                .runAsync(tx ->
                        writer.share("share0").map("plans", String.class).put(tx, "it", "x".repeat(OBJECT_BYTES))));
        story.passMillis(1_000);
        story.cluster.meshes().narrow(store.id(), Direction.OUTWARDS, 5 * OBJECT_BYTES);
    }

    @Test
    void answersToFetchesDoNotPileUp() {
        var plans = story.await(reader.hawser().remoteAsync("share0")).map("plans", String.class);
        var sentBytes = new AtomicLong();
        story.cluster.meshes().tap((from, to, parcel) -> sentBytes.addAndGet(parcel.length) > 0);

        askAtOnce(() -> reader.hawser().fetchAsync(now -> plans.get(now, "it")));

        assertThat(sentBytes).hasValueLessThan(25L * OBJECT_BYTES);
    }

    @Test
    void noPageOfTheHistoryIsReadBeforeItCanBeSent() {
        long bytesBefore = store.disk().readBytes();

        askAtOnce(() -> reader.hawser().feeds().page("share0", HistoryPosition.START));

        assertThat(store.disk().readBytes() - bytesBefore).isLessThan(25L * OBJECT_BYTES);
    }

    private void askAtOnce(Supplier<CompletableFuture<?>> call) {
        for (int i = 0; i < CALLERS; i++) {
            var unused = call.get().thenRun(answered::incrementAndGet);
        }
        story.passMillis(2_000);
        assertThat(answered).hasValueGreaterThan(3);
    }
}
