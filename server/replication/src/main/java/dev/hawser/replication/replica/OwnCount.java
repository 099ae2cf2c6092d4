package dev.hawser.replication.replica;

import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.raft.Raft;

/**
 * Lets a follower count the majority itself, where that is two: its leader's disk and its own. So it knows of a commit one hop after the
 * proposal, and not three.
 *
 * <p>The leader's word ({@link Message.Synced}) says that it would commit on this run's acknowledgement. So nothing is committed here that
 * the leader might not have committed, had the acknowledgement reached it in no time. verify/model/counting.pml checks that.
 */
final class OwnCount {
    private final Context context;
    private final Raft raft;

    // Each has a leader's term, and an index of that leader's log. Both loops write one and then read the other, so one
    // of them sees both.
    private volatile Position onLeadersDisk = Position.START;
    private volatile Position onOwnDisk = Position.START;

    OwnCount(Context context, Raft raft) {
        this.context = context;
        this.raft = raft;
    }

    void onWord(Envelope envelope, Message.Synced word) {
        if (word.incarnation() == context.incarnation()) {
            onLeadersDisk = onLeadersDisk.max(new Position(envelope.term(), word.index()));
        }
    }

    /** Hears, on the log's loop, that an acknowledgement to the leader of the term has left. */
    void onAcknowledged(int term, long index) {
        Position before = onOwnDisk;
        onOwnDisk = before.max(new Position(term, index));
        if (before.isBefore(onLeadersDisk)) {
            context.loop.executeFirst(() -> context.step(() -> {}));
        }
    }

    /** Commits what both disks hold. A later leader may have replaced the entries that an earlier one spoke of. */
    void commit() {
        Position leaders = onLeadersDisk;
        Position own = onOwnDisk;
        long index = Math.min(leaders.index(), own.index());
        if (index > raft.commitIndex() && leaders.term() == raft.term() && own.term() == raft.term()) {
            raft.commitAsFollower(index);
        }
    }
}
