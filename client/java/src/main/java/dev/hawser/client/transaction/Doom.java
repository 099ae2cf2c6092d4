package dev.hawser.client.transaction;

import dev.hawser.client.view.View;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Spots the attempts that cannot win, because the view already shows a change to what they read.
 *
 * <p>Looking up every read again was the largest cost of a busy loop. The body's thread has just done so, and what most
 * often changes in the moment since is something that this process wrote. So a busy loop looks only if a table of its own
 * commits gives it cause. A miss costs a denial, never a wrong answer.
 */
final class Doom {
    private static final int BUSY_CALLS = 64;
    private static final int SLOTS = 1 << 16;

    /**
     * The low half of the time of the latest own commit to any key of each hash. It is made when the process is first
     * busy. A time that is over half an hour old may seem new, which costs one look.
     */
    private int @Nullable [] commitTimes;

    /** Notes a commit as it enters the view. Until then its lines keep others off. */
    void onInView(Call call) {
        int[] times = commitTimes;
        for (int i = 0; times != null && i < call.lines.size(); i++) {
            times[call.lines.get(i).hash & (SLOTS - 1)] = (int) call.commitTime;
        }
    }

    @Nullable
    Spot overwrittenRead(Call call, View latest, int callsInProgress) {
        Draft draft = Objects.requireNonNull(call.draft);
        boolean mayBeDoomed = callsInProgress < BUSY_CALLS
                || draft.isKnownOverwritten()
                || hasCause(call.submission(), draft.unchangedThrough(), latest);
        return mayBeDoomed ? draft.overwrittenIn(latest) : null;
    }

    private boolean hasCause(Submission run, long checkedTime, View latest) {
        if (commitTimes == null) {
            commitTimes = new int[SLOTS];
        }
        return latest.time() > checkedTime
                && (run.readsRanges
                        || anyAfter(commitTimes, run.readAndWritten, checkedTime)
                        || anyAfter(commitTimes, run.onlyRead, checkedTime));
    }

    private static boolean anyAfter(int[] times, List<Spot> read, long time) {
        for (Spot spot : read) {
            int noted = times[spot.hashCode() & (SLOTS - 1)];
            if (noted != 0 && noted - (int) time > 0) {
                return true;
            }
        }
        return false;
    }
}
