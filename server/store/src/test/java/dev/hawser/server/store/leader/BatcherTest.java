package dev.hawser.server.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.state.Command;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** When a group counts as mostly serving turns, and so has its replicas spend cores on polling. */
class BatcherTest {
    private static final Command ANY = new Command.Fence(new TxId(0, 1, 1));

    private final ManualLoop loop = new ManualLoop();
    private final GroupContext context = new LoneServer().contextOn(loop);
    private final NotingReplica replica = new NotingReplica();
    private final Batcher batcher = new Batcher(context, replica, new Stamps(loop::nowMicros, context.clock()));

    @Test
    void aFewHandoffsAreNotUrgentButALongRunOfThemIs() {
        repeat(10, this::handOff);
        assertThat(batcher.mostlyServesTurns()).isFalse();
        assertThat(replica.urgentBatches).isZero();

        repeat(50, this::handOff);
        assertThat(batcher.mostlyServesTurns()).isTrue();
        assertThat(replica.urgentBatches).isPositive();
    }

    @Test
    void aGroupWithAsMuchOtherWorkAsHandoffsNeverPolls() {
        repeat(500, () -> {
            handOff();
            commit();
        });

        assertThat(replica.urgentBatches).isZero();
    }

    @Test
    void anOrdinaryCommitAmongHandoffsIsNotUrgentAndManyEndThePolling() {
        repeat(100, this::handOff);
        int urgentBefore = replica.urgentBatches;

        commit();
        assertThat(batcher.mostlyServesTurns()).isTrue();
        repeat(20, this::commit);
        handOff();

        assertThat(batcher.mostlyServesTurns()).isFalse();
        assertThat(replica.urgentBatches).isEqualTo(urgentBefore);
    }

    @Test
    void aCommitOfAChainIsUrgentOnlyIfItFindsTheGroupIdle() {
        batcher.urge();
        commit();
        commit();
        assertThat(replica.urgentBatches).isOne();

        batcher.log(ANY, vote -> {});
        loop.settle();
        batcher.urge();
        commit();
        replicate();
        assertThat(replica.urgentBatches).isOne();
    }

    private void handOff() {
        batcher.logAtOnce(ANY, vote -> {});
        replicate();
    }

    private void commit() {
        batcher.log(ANY, vote -> {});
        replicate();
    }

    private void replicate() {
        loop.settle();
        batcher.onApplied(Collections.singletonList(null), () -> {});
    }

    private static void repeat(int times, Runnable step) {
        for (int i = 0; i < times; i++) {
            step.run();
        }
    }
}
