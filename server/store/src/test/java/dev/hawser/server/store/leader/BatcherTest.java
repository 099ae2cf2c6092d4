package dev.hawser.server.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.safety.Applier;
import dev.hawser.server.store.safety.Decider;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.ScriptedGroup;
import dev.hawser.server.store.safety.Stamps;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BatcherTest {
    private static final int BACKLOG = 1_000;

    private final ManualLoop loop = new ManualLoop();
    private final GroupState state = new ScriptedGroup().state();
    private final NotingReplica replica = new NotingReplica();
    private final GroupContext context = new LoneServer().withSoleGroup().contextOn(loop);
    private final Margins margins = new Margins(
            context::nowMicros,
            context.clock(),
            context.settings().maxLagMicros(),
            context.settings().headroomFactor());
    private final Decider decider = new Decider(state, 1);
    private final Batcher batcher = new Batcher(
            context, replica, new Stamps(state), decider, new Bundles(context, decider, new Crowding(1)), margins);
    private final List<Haste> applied = new ArrayList<>();

    BatcherTest() {
        loop.passMillis(100);
    }

    @ParameterizedTest
    @EnumSource(names = {"OVERTAKE", "PASS"})
    void anUrgentCommandPassesABacklogThoughNoBatchIsInFlight(Haste urgent) {
        log(BACKLOG, Haste.PACED);
        log(1, urgent);
        loop.settle();

        applyAll();

        assertThat(applied).hasSize(BACKLOG + 1);
        assertThat(applied.indexOf(urgent)).isBetween(0, 2 * context.settings().pipelinedCommands());
    }

    @Test
    void aHotCommandPassesABacklogThoughTheBatchInFlightEndsFirst() {
        log(1, Haste.NEXT);
        loop.settle();
        log(BACKLOG, Haste.PACED);
        log(1, Haste.OVERTAKE);

        applyAll();

        assertThat(applied).hasSize(BACKLOG + 2);
        assertThat(applied.indexOf(Haste.OVERTAKE))
                .isBetween(0, 2 * context.settings().pipelinedCommands());
    }

    @Test
    void aHotCommandLeavesAloneAndAtOnceThoughOthersWaitForTheirBatch() {
        log(50, Haste.LINGER);
        log(1, Haste.OVERTAKE);

        batcher.proposeOvertaking();
        assertThat(replica.proposed).hasSize(1);
        applyAll();

        assertThat(applied).containsExactly(Haste.OVERTAKE);
    }

    private void log(int count, Haste haste) {
        for (int i = 0; i < count; i++) {
            batcher.log(null, haste, unused -> applied.add(haste));
        }
    }

    private void applyAll() {
        while (!replica.proposed.isEmpty()) {
            batcher.onApplied(Applier.apply(state, state.index() + 1, replica.proposed.remove()), () -> {});
            loop.settle();
        }
    }
}
