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
    private static final int SLOTS = 1 << 14;

    /** The latest own commit to any key of each hash. It is made when the process is first busy. */
    private long @Nullable [] commitTimes;

    /** Notes a commit as it enters the view. Until then its lines keep others off. */
    void onInView(Call call) {
        long[] times = commitTimes;
        if (times != null) {
            note(times, call.submission().readAndWritten, call.commitTime);
            note(times, call.submission().onlyWritten, call.commitTime);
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
            commitTimes = new long[SLOTS];
        }

        return latest.time() > checkedTime
                && (run.readsRanges
                        || anyAfter(commitTimes, run.readAndWritten, checkedTime)
                        || anyAfter(commitTimes, run.onlyRead, checkedTime));
    }

    private static void note(long[] times, List<Spot> written, long time) {
        for (Spot spot : written) {
            times[slotOf(spot)] = Math.max(times[slotOf(spot)], time);
        }
    }

    private static boolean anyAfter(long[] times, List<Spot> read, long time) {
        for (Spot spot : read) {
            if (times[slotOf(spot)] > time) {
                return true;
            }
        }
        return false;
    }

    private static int slotOf(Spot spot) {
        return spot.hashCode() & (SLOTS - 1);
    }
}
