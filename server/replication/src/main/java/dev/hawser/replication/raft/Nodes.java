package dev.hawser.replication.raft;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.wal.HardState;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.persistence.RestoredRaftState;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;

/** Sets up the library's nodes. */
final class Nodes {
    /** The library takes a snapshot of its own at every index that is a multiple of this. */
    static final int SNAPSHOT_INTERVAL = Integer.MAX_VALUE;

    private static final int MAX_ENTRIES_PER_APPEND = 1024;
    private static final int LOYALTY_SECONDS = 1;

    private Nodes() {}

    /** Returns a node that has not started. Its clock runs so that loyalty to a leader lasts one of its seconds. */
    static RaftNodeImpl build(
            int self,
            CheckpointHeader base,
            HardState state,
            List<Entry> entries,
            int capacity,
            Ports ports,
            LongSupplier nowMicros,
            long loyaltyMicros) {
        // A sole initial voter would elect itself and commit within start(), before anything is durable.
        var nobody = new Members(List.of(Model.NOBODY), List.of());
        var restored = new RestoredRaftState(
                Model.FACTORY
                        .createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(Model.endpoint(self))
                        .setVoting(true)
                        .build(),
                Model.view(0, nobody),
                Model.FACTORY
                        .createRaftTermPersistentStateBuilder()
                        .setTerm(state.term())
                        .setVotedFor(state.votedFor() == Model.NOBODY ? null : Model.endpoint(state.votedFor()))
                        .build(),
                Model.snapshot(base),
                Model.logEntries(entries));
        InstantSource time =
                () -> Instant.ofEpochSecond(LOYALTY_SECONDS).plusMillis(nowMicros.getAsLong() * 1_000 / loyaltyMicros);
        Clock clock = time.withZone(ZoneOffset.UTC);
        var node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(base.group())
                .setRestoredState(restored)
                .setConfig(config(capacity))
                .setExecutor(ports)
                .setTransport(ports)
                .setStateMachine(ports)
                .setStore(ports)
                .setModelFactory(Model.FACTORY)
                .setRandom(new Random(0))
                .setClock(clock)
                .build();
        node.state().installGroupMembers(Model.view(base.membersIndex(), base.members()));
        return node;
    }

    /**
     * The library trims its log at fixed intervals, whether or not a checkpoint is durable, and allocates a ring of
     * about the interval plus the limit on pending entries. We want the longest interval and a small ring, and get both
     * by choosing the limit so that the sum wraps around. {@link HeapLog#forestallSnapshot} does the rest.
     */
    private static RaftConfig config(int capacity) {

        int pendingLimit = capacity - RaftLog.getLogCapacity(SNAPSHOT_INTERVAL, 0);
        invariant(
                RaftLog.getLogCapacity(SNAPSHOT_INTERVAL, pendingLimit) == capacity, "the ring has the size asked for");
        return RaftConfig.newBuilder()
                .setCommitCountToTakeSnapshot(SNAPSHOT_INTERVAL)
                .setMaxPendingLogEntryCount(pendingLimit)
                .setAppendEntriesRequestBatchSize(MAX_ENTRIES_PER_APPEND)
                .setLeaderHeartbeatPeriodSecs(LOYALTY_SECONDS)
                .setLeaderHeartbeatTimeoutSecs(LOYALTY_SECONDS)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
    }
}
