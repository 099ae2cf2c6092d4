package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Denial.Reason;
import dev.hawser.server.peers.Vote;
import org.jspecify.annotations.Nullable;

/** Works out the verdict on an attempt from the votes of its groups. */
final class Tally {
    private int missing;
    private long time;
    private boolean committed;
    private @Nullable Denial denial;

    Tally(int groups) {
        missing = groups;
    }

    /** Counts the first vote of a group. */
    void count(Vote vote) {
        missing--;
        if (vote instanceof Vote.Yes yes) {
            time = Math.max(time, yes.proposal());
        } else if (vote instanceof Vote.Committed decided) {
            time = decided.time();
            committed = true;
        } else if (vote instanceof Vote.No no && (denial == null || weight(no.denial()) > weight(denial))) {
            denial = no.denial();
        }
    }

    boolean isCommitted() {
        return committed || (missing == 0 && denial == null);
    }

    long time() {
        return time;
    }

    /** Returns the most telling no so far. Any no is final; only the reason given may still change. */
    @Nullable
    Denial denial() {
        return denial;
    }

    /** Tells whether there is a no, and no other group could give a better reason for it. */
    boolean isDenied() {
        return denial != null && (missing == 0 || weight(denial) == weight(Denial.of(Reason.CONFLICT)));
    }

    /**
     * A guard may have failed only because the body went by a stale read in another group, and then it should run
     * again. And a group that gave up says nothing of what the trouble was.
     */
    private static int weight(Denial denial) {
        return switch (denial.reason()) {
            case ABANDONED -> 0;
            case GUARD_FAILED, OBJECT_TOO_LARGE, TOO_MUCH_WORK -> 1;
            default -> 2;
        };
    }
}
