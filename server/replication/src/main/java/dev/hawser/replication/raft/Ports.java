package dev.hawser.replication.raft;

import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Operation;
import dev.hawser.replication.wal.GroupLog;
import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What the library asks its caller for: an executor, a clock, a transport, a store and a state machine. The library
 * swallows whatever these throw, so they only take notes, and the real work is done after it has returned.
 *
 * <p>The library expects the store to block until a write is durable, and a loop must not block. So the store returns at
 * once, and whatever would vouch for the write waits instead: the messages in the outbox, and the submitted tasks, by
 * which a leader counts its own copy.
 */
final class Ports implements RaftNodeExecutor, InstantSource, Transport, StateMachine, RaftStore {
    /** How long the library waits before it repeats a request to a follower, in steps of this length. */
    private static final long RETRY_STEP_MILLIS = 250;

    private final HeapLog heap;
    private final GroupLog disk;
    private final Supplier<Operation> opening;
    private final List<Sent> outbox = new ArrayList<>();
    private final ArrayDeque<Runnable> submitted = new ArrayDeque<>();
    private final List<Timer> timers = new ArrayList<>();
    private final ArrayDeque<Runnable> retries = new ArrayDeque<>();
    private long timerMillis;
    private long clockMillis;
    private long commitIndex;

    record Sent(int to, RaftMessage message) {}

    private record Timer(long dueMillis, Runnable task) {}

    Ports(HeapLog heap, GroupLog disk, long clockMillis, Supplier<Operation> opening) {
        this.opening = opening;
        this.heap = heap;
        this.disk = disk;
        this.clockMillis = clockMillis;
    }

    List<Sent> outbox() {
        return outbox;
    }

    /** Returns the last command or no-op that the library has committed. */
    long commitIndex() {
        return commitIndex;
    }

    void advance(long timersByMillis, long clockByMillis) {
        timerMillis += timersByMillis;
        clockMillis += clockByMillis;
    }

    /** Runs the oldest timer that is due, and tells whether there was one. */
    boolean runDueTimer() {
        for (int i = 0; i < timers.size(); i++) {
            if (timers.get(i).dueMillis() <= timerMillis) {
                timers.remove(i).task().run();
                return true;
            }
        }
        return false;
    }

    /** Lets one step of the library's wait for its followers' answers pass. */
    void runRetryStep() {
        runAll(retries);
    }

    void runSubmitted() {
        runAll(submitted);
    }

    private static void runAll(ArrayDeque<Runnable> tasks) {
        for (int left = tasks.size(); left > 0; left--) {
            tasks.remove().run();
        }
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public void submit(Runnable task) {
        submitted.add(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (unit.toMillis(delay) == RETRY_STEP_MILLIS) {
            retries.add(task);
        } else {
            timers.add(new Timer(timerMillis + unit.toMillis(delay), task));
        }
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(clockMillis);
    }

    @Override
    public long millis() {
        return clockMillis;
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
        commitIndex = index;
        return operation;
    }

    @Override
    public Object getNewTermOperation() {
        return Model.pack(opening.get());
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        // The library's snapshots are empty, and only trim its log. Checkpoints are written and sent without it.
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        // The state was restored before the node was made.
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        disk.setVote(state.getTerm(), Model.server(state.getVotedFor()));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry stored : entries) {
            Entry entry = Model.unpack(stored);
            heap.append(entry);
            disk.append(entry);
        }
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        heap.truncateFrom(index);
        disk.truncateFrom(index);
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        // Entries are dropped only once a checkpoint is durable.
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
