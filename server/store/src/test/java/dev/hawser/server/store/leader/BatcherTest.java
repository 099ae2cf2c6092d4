package dev.hawser.server.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.BundledAttempt;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.Applier;
import dev.hawser.server.store.safety.Decider;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.ScriptedGroup;
import dev.hawser.server.store.safety.Stamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
    private final Batcher batcher =
            new Batcher(context, replica, new Stamps(state), decider, new Bundles(context, new Crowding(1)), margins);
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

    @ParameterizedTest
    @EnumSource(names = {"OVERTAKE", "PASS"})
    void noUrgentCommandPassesTheBeginningOfTheEra(Haste urgent) {
        batcher.openWith(List.of(new Command.BeginEra(77)));
        log(BACKLOG, Haste.PACED);
        log(1, urgent);
        batcher.proposeOvertaking();
        long first = state.index() + 1;

        applyAll();

        assertThat(applied).hasSize(BACKLOG + 1).startsWith(urgent);
        assertThat(state.eras().at(first)).isEqualTo(77);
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

    @Test
    void aBacklogOfBundlesMakesBatchesLargeOnlyOnceHalfOfTheFlightsAreOut() {
        var attempts = new ByteWriter();
        var part = new Part(1, List.of(), List.of(), List.of(new Change.Delete(Key.of("k"))));
        for (int birth = 1; birth <= 20_000; birth++) {
            var attempt = new Attempt(new TxId(1, 1, birth), 1, 0, 1, 0, List.of(part));
            var encoded = new ByteWriter();
            new BundledAttempt(attempt, Author.UNKNOWN).write(encoded);
            attempts.writeBytes(encoded.array(), 0, encoded.size());
        }
        var host = new CountingHost();

        batcher.log(
                new Mailbox(1, Mailbox.Kind.LANE, 0),
                new ToGroup.Bundle(0, List.of(), 0, 0, 20_000, attempts.toSlice()),
                host);
        loop.settle();

        List<Integer> sizes = List.copyOf(host.countByBatch.values());
        assertThat(sizes.subList(0, 8)).containsOnly(256);
        assertThat(sizes.subList(8, 16)).allMatch(size -> size > 512);
    }

    @Test
    void everyAppointmentIsKeptThoughMoreAreDueThanABatchTakes() {
        long time = batcher.stamp() + 10_000;
        for (int i = 0; i < BACKLOG; i++) {
            batcher.appoint(time, unused -> applied.add(Haste.NEXT));
        }
        loop.passMillis(20);

        applyAll();

        assertThat(applied).hasSize(BACKLOG);
    }

    @Test
    void commandsThatAreDueAtAnAppointmentAllGoBeforeItThoughTheyFillSeveralBatches() {
        long time = batcher.stamp() + 10_000;
        var denial = new Denial(Denial.Reason.CONFLICT, 1, Key.of("k".repeat(1_000)), null);
        for (int birth = 1; birth <= 3 * BACKLOG; birth++) {
            var attempt = new Attempt(new TxId(1, 1, birth), 1, 0, 1, 0, List.of());
            batcher.logAt(time, new Command.Deny(AttemptId.of(attempt), denial), unused -> applied.add(Haste.PACED));
        }
        batcher.appoint(time, unused -> applied.add(Haste.NEXT));
        loop.passMillis(20);

        applyAll();

        assertThat(applied.indexOf(Haste.NEXT)).isEqualTo(3 * BACKLOG);
    }

    private final class CountingHost implements Bundles.Host {
        final Map<Integer, Integer> countByBatch = new TreeMap<>();

        @Override
        public boolean admits(ToGroup.Bundle bundle) {
            return false;
        }

        @Override
        public boolean admits(PlainAttempts attempts, int attempt) {
            return false;
        }

        @Override
        public void onUnbundled(Mailbox lane, ToGroup.Validate message) {
            countByBatch.merge(replica.proposed.size(), 1, Integer::sum);
        }

        @Override
        public void onLost(Mailbox lane, AttemptId attempt, Author author, Vote.No no) {}

        @Override
        public Runnable onForeseen(Mailbox lane, Slice commits) {
            return () -> {};
        }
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
