package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.server.directory.Indexes;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.shares.ShareView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What attempts are validated against, and what commits change. It is either the {@link GroupState} that the log has made so far, or
 * a leader's {@link DecidedState}, which is ahead of that. The same code changes both, so they cannot disagree about what a commit does.
 */
public abstract sealed class GroupView permits GroupState, DecidedState {
    final Undecided undecided = new Undecided();
    ReadOnly readOnly = ReadOnly.NEVER;
    Indexes uniqueIndexes = Indexes.NONE;
    IdRanges deleted = IdRanges.NONE;
    long last;

    /** Returns a share's objects. A share that was never written is empty, and takes no room. */
    abstract ShareView share(int id);

    abstract ShareView shareToWrite(int id);

    /** Returns false only if no key with the hash has been written after the time. It spares a look into the share. */
    abstract boolean mayBeWrittenAfter(int share, int keyHash, long time);

    abstract boolean isWrittenAfter(int share, Key key, long time);

    /** See {@link ShareView#writtenAfter}. For a single key, a leader need not wait for its shares. */
    public final @Nullable Key writtenAfter(int share, Span span, long time) {
        if (span instanceof Key key) {
            return mayBeWrittenAfter(share, key.hashCode(), time) && isWrittenAfter(share, key, time) ? key : null;
        }
        return share(share).writtenAfter(span, time);
    }

    /** Tells whether a delete after the time has been forgotten. If not, none will be before the next batch. */
    abstract boolean hasForgottenDeleteAfter(int share, long time);

    /** Returns the part of it that the log has made. */
    abstract GroupState applied();

    abstract void recordCommit(AttemptId attempt, Acknowledgement acknowledgement, long time, List<Integer> groups);

    abstract void recordDenial(AttemptId attempt, Denial.Reason reason);
}
