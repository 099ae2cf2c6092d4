package dev.hawser.replication.raft;

import dev.hawser.replication.log.Operation;
import dev.hawser.replication.wal.GroupLog;
import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The world as the library sees it. The library swallows whatever its callbacks throw, so these only take notes, and
 * the real work is done after it has returned.
 */
final class Ports implements RaftNodeExecutor, Transport, StateMachine, InternalCommitAware, RaftStore {
    private final GroupLog log;
    private final LongConsumer onCommitted;
    private final ArrayDeque<Sent> outbox = new ArrayDeque<>();
    private long trimmedIndex;

    record Sent(int to, RaftMessage message) {}

    Ports(GroupLog log, long trimmedIndex, LongConsumer onCommitted) {
        this.log = log;
        this.trimmedIndex = trimmedIndex;
        this.onCommitted = onCommitted;
    }

    ArrayDeque<Sent> outbox() {
        return outbox;
    }

    /** Returns the last index that is no longer in the heap. */
    long trimmedIndex() {
        return trimmedIndex;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public void submit(Runnable task) {
        // Only the leader's flush comes this way, and it would count entries as durable before they are.
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        // The library's timers count whole seconds, and count a pause as the leader's silence. We keep our own.
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        outbox.add(new Sent(Model.server(target), message));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    @Override
    public Object runOperation(long index, Object operation) {
        onCommitted.accept(index);
        return operation;
    }

    @Override
    public void onInternalCommit(long index) {
        onCommitted.accept(index);
    }

    @Override
    public Object getNewTermOperation() {
        return new Operation.Noop();
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        // Never called; see Nodes.SNAPSHOT_INTERVAL.
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        // The state was restored before the node was made.
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        log.setVote(state.getTerm(), Model.server(state.getVotedFor()));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        entries.forEach(entry -> log.append(Model.entry(entry)));
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        log.truncateFrom(index);
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        trimmedIndex = index;
    }

    @Override
    public void flush() {
        // Whatever vouches for a write waits for it in GroupLog, so the loop need not.
    }

    // What the rest would store follows from the log and the checkpoint.

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}
}
