package dev.hawser.replication.raft;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Operation;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.wal.GroupLog;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A MicroRaft node as a passive object: it has no timers, and each call runs to its end. The library decides terms,
 * votes, log matching, commits and members. The caller decides when things happen, and which votes and
 * acknowledgements the library gets to see.
 */
public final class Raft {
    /** What {@link #append} returns when the entries do not fit onto the log. */
    public static final long MISMATCH = -1;

    /** A match index that counts for nothing. At 0, the library would send probes instead of entries. */
    private static final long UNCOUNTED = -1;

    private final int group;
    private final Ports ports;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final HeapLog log;
    private @Nullable RaftGroupMembersState membersSource;
    private Members members;

    /** Takes what a leader wants to send. */
    public interface Sender {
        void sendEntries(int to, Message.Append append);

        void sendCheckpoint(int to, long sequence);
    }

    /**
     * Starts a follower.
     *
     * @param base what the entries follow: a checkpoint, or the founding of the group
     * @param onCommitted takes each committed entry once, within the library, so it must only take note of it
     */
    public Raft(
            int self,
            CheckpointHeader base,
            List<Entry> entries,
            GroupLog disk,
            ReplicationSettings settings,
            LongSupplier nowMicros,
            Consumer<Entry> onCommitted) {
        group = base.group();
        members = base.members();
        ports = new Ports(disk, base.last().index(), index -> onCommitted.accept(committed(index)));
        int capacity = 2 * settings.checkpointEntries() + entries.size();
        node = Nodes.build(
                self,
                base,
                disk.state(),
                entries,
                capacity,
                ports,
                nowMicros,
                settings.electionTimeoutMicros() * 2 / 3);
        state = node.state();
        log = new HeapLog(state.log(), ports);
        node.start().join();
        ports.outbox().clear();
    }

    public HeapLog log() {
        return log;
    }

    public int term() {
        return state.term();
    }

    /** Returns the leader of the current term, or 0. */
    public int leader() {
        return Model.server(state.leader());
    }

    public boolean isLeader() {
        return state.role() == RaftRole.LEADER;
    }

    public boolean isCandidate() {
        return state.role() == RaftRole.CANDIDATE;
    }

    public long commitIndex() {
        return state.commitIndex();
    }

    /** Returns the members by the newest entry, committed or not. */
    public Members members() {
        RaftGroupMembersState effective = state.effectiveGroupMembers();
        if (!effective.equals(membersSource)) {
            membersSource = effective;
            members = Model.members(effective.getMembers(), effective.getVotingMembers());
        }
        return members;
    }

    public boolean isChangingMembers() {
        return state.effectiveGroupMembers().getLogIndex()
                != state.committedGroupMembers().getLogIndex();
    }

    /** Becomes a follower without a leader, in this term or a later one. */
    public void follow(int term) {
        node.toFollower(term);
        ports.outbox().clear();
    }

    /** Takes a leader's entries, and returns the index up to which the logs now match, or {@link #MISMATCH}. */
    public long append(int leader, int term, Position previous, long commitIndex, List<Entry> entries) {
        RaftMessage answer = ask(Model.FACTORY
                .createAppendEntriesRequestBuilder()
                .setGroupId(group)
                .setSender(Model.endpoint(leader))
                .setTerm(term)
                .setPreviousLogTerm(previous.term())
                .setPreviousLogIndex(previous.index())
                .setCommitIndex(commitIndex)
                .setLogEntries(Model.logEntries(entries))
                .build());
        invariant(
                state.lastApplied() == commitIndex(),
                "the library stopped at %s of %s",
                state.lastApplied(),
                commitIndex());
        return answer instanceof AppendEntriesSuccessResponse success
                ? Math.min(success.getLastLogIndex(), previous.index() + entries.size())
                : MISMATCH;
    }

    /** Tells whether it would vote for the candidate in the term. */
    public boolean poll(int candidate, int term, Position last) {
        RaftMessage answer = ask(Model.FACTORY
                .createPreVoteRequestBuilder()
                .setGroupId(group)
                .setSender(Model.endpoint(candidate))
                .setTerm(term)
                .setLastLogTerm(last.term())
                .setLastLogIndex(last.index())
                .build());
        return ((PreVoteResponse) answer).isGranted();
    }

    /** Votes for the candidate, or refuses to. A loyal replica refuses while it hears from a leader. */
    public boolean vote(int candidate, int term, Position last, boolean loyal) {
        RaftMessage answer = ask(Model.FACTORY
                .createVoteRequestBuilder()
                .setGroupId(group)
                .setSender(Model.endpoint(candidate))
                .setTerm(term)
                .setLastLogTerm(last.term())
                .setLastLogIndex(last.index())
                .setSticky(loyal)
                .build());
        return ((VoteResponse) answer).isGranted();
    }

    /** Begins the next term, and votes for itself. */
    public void stand() {
        node.toCandidate(true);
        ports.outbox().clear();
    }

    /** Gives a candidate the votes of others, which with its own make it the leader. */
    public void win(Collection<Integer> voters) {
        if (state.candidateState().isMajorityGranted()) {
            node.toLeader();
        }
        for (int voter : voters) {
            if (isCandidate()) {
                node.handle(Model.FACTORY
                        .createVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(Model.endpoint(voter))
                        .setTerm(term())
                        .setGranted(true)
                        .build());
            }
        }
        invariant(isLeader() && log.last().term() == term(), "the votes of %s opened a term", voters);
    }

    /** Appends an entry to a leader's log, which must have room, and returns it. */
    public Entry replicate(Operation operation) {
        long index = state.log().lastLogOrSnapshotIndex() + 1;
        var outcome = node.replicate(Model.operation(operation));
        invariant(!outcome.isCompletedExceptionally(), "the library refused an entry: %s", outcome);
        return new Entry(term(), index, operation);
    }

    /** Commits what the library's quorum holds, going by the leader's own durable index and the followers' given. */
    public void commit(long ownIndex, IntToLongFunction indexOfFollower) {
        state.leaderState().getFollowerStates().forEach((follower, progress) -> {
            long index = indexOfFollower.applyAsLong(Model.server(follower));
            progress.matchIndex(index > 0 ? index : UNCOUNTED);
        });
        if (ownIndex > state.leaderState().flushedLogIndex()) {
            state.leaderState().flushedLogIndex(ownIndex);
        }
        node.tryAdvanceCommitIndex();
    }

    /** Ends the wait for a follower's answer, and sends it what follows the index, if anything does. */
    public void sendAfter(int follower, long index) {
        FollowerState progress = progress(follower);
        if (progress.matchIndex() == 0) {
            progress.matchIndex(UNCOUNTED);
        }
        resume(follower, progress, index);
    }

    /** Forgets what a follower was known to hold, and asks whether its log matches at the index. */
    public void probe(int follower, long index) {
        FollowerState progress = progress(follower);
        progress.matchIndex(0);
        resume(follower, progress, index);
    }

    /** Passes on what the leader wants to send, cutting each append short after about so many bytes. */
    public void drain(Sender sender, long maxAppendBytes) {
        for (Ports.Sent sent = ports.outbox().poll();
                sent != null;
                sent = ports.outbox().poll()) {
            // An append without a sequence is empty, and only repeats the commit index, which beats do more sparingly.
            if (sent.message() instanceof AppendEntriesRequest request && request.getFlowControlSequenceNumber() != 0) {
                sender.sendEntries(sent.to(), translate(request, maxAppendBytes));
            } else if (sent.message() instanceof InstallSnapshotRequest request) {
                sender.sendCheckpoint(sent.to(), request.getFlowControlSequenceNumber());
            }
        }
    }

    private Entry committed(long index) {
        Entry entry = log.entryAt(index);
        if (index % Nodes.SNAPSHOT_INTERVAL == 0) {
            log.forestallSnapshot(new CheckpointHeader(group, entry.position(), 0, members()));
        }
        return entry;
    }

    private static Message.Append translate(AppendEntriesRequest request, long maxBytes) {
        List<Entry> entries = new ArrayList<>();
        long bytes = 0;
        for (LogEntry logEntry : request.getLogEntries()) {
            if (bytes >= maxBytes) {
                break;
            }
            Entry entry = Model.entry(logEntry);
            entries.add(entry);
            bytes += entry.sizeBytes();
        }
        var previous = new Position(request.getPreviousLogTerm(), request.getPreviousLogIndex());
        return new Message.Append(request.getFlowControlSequenceNumber(), previous, request.getCommitIndex(), entries);
    }

    private FollowerState progress(int follower) {
        return state.leaderState().getFollowerState(Model.endpoint(follower));
    }

    private void resume(int follower, FollowerState progress, long index) {
        progress.nextIndex(index + 1);
        progress.resetRequestBackoff();
        node.sendAppendEntriesRequest(Model.endpoint(follower));
    }

    /** Returns the library's answer to a request. If there is none, it has swallowed an exception, and logged it. */
    private RaftMessage ask(RaftMessage request) {
        invariant(ports.outbox().isEmpty(), "nothing waits to be sent between steps");
        node.handle(request);
        invariant(!ports.outbox().isEmpty(), "the library failed on %s", request.getClass());
        return ports.outbox().remove().message();
    }
}
