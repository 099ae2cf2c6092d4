package dev.hawser.replication.replica;

import dev.hawser.replication.checkpoint.CheckpointHeader;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.raft.Raft;
import java.util.function.Supplier;

/**
 * Keeps a replica of a group that has moved from yielding at once to a force that the directory has not accepted. Such a force may have
 * started the voters from before the move, while the present ones went on confirming. Its replicas stop when they read the directory.
 *
 * <p>The leader of a rightful force raises the directory's floor to an entry of its own, and a replica that lacks that entry defends
 * nothing. But that leader may need this very replica first, so each forced term is ignored only for a while. That while begins
 * when the directory has been read, as until then no forced leader can serve, nor learn that it must stop.
 */
final class Defence {
    private static final int PATIENCE_TIMEOUTS = 20;

    private final Context context;
    private final Raft raft;
    private final Supplier<CheckpointHeader> applied;
    private int ignoredTerm;
    private boolean awaitsDirectory;
    private long readAtMicros;

    Defence(Context context, Raft raft, Supplier<CheckpointHeader> applied) {
        this.context = context;
        this.raft = raft;
        this.applied = applied;
    }

    /** Tells whether a candidate whose log ends there must go unheard. */
    boolean ignoresCandidate(Position last) {
        return Force.liesBetween(raft.log().last(), last) && holdsFloor() && holdsOutAgainst(last.term());
    }

    /** Tells whether a leader of this term, whose log contradicts this one at the index or before it, must go unheard. */
    boolean ignoresLeader(int term, long index) {
        Position floor = context.defendedFloor();
        return holdsFloor()
                && (index <= floor.index() || Force.liesBetween(floor, new Position(term, index)))
                && holdsOutAgainst(term);
    }

    boolean awaitsDirectory() {
        return awaitsDirectory;
    }

    void noteDirectoryRead() {
        if (awaitsDirectory) {
            awaitsDirectory = false;
            readAtMicros = context.listenedMicros();
        }
    }

    private boolean holdsOutAgainst(int term) {
        if (term > ignoredTerm) {
            ignoredTerm = term;
            awaitsDirectory = true;
        }
        return awaitsDirectory
                || context.listenedMicros() - readAtMicros
                        < PATIENCE_TIMEOUTS * context.settings.electionTimeoutMicros();
    }

    private boolean holdsFloor() {
        Position floor = context.defendedFloor();
        if (floor.equals(Position.START)) {
            return false;
        }
        Position own = raft.log().positionAt(floor.index());
        return own == null
                ? floor.index() < raft.log().trimmedIndex()
                        && !applied.get().terms().excludes(floor)
                : own.equals(floor);
    }
}
