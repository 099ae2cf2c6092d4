package dev.hawser.server.store.leader;

import dev.hawser.kernel.objects.TxId;
import java.util.Arrays;

/**
 * Tells whether a group is <i>crowded</i>: so many processes commit at once that the leader's packets matter more than a few milliseconds.
 *
 * <p>It counts only the commits that share a batch with an earlier one, so a lone writer never crowds a group. And it counts them only while
 * most writers are occasional. A writer that starts a commit as soon as its last one has ended would lose its rate to any delay, and it
 * needs no pacing, since a busy leader slows it down.
 */
final class Crowding {
    /** A process with no more commits than this in a tick loses about a tenth of its rate at worst. */
    private static final int OCCASIONAL_COMMITS = 4;

    /** Several times as many as a port has writers in a tick. Writers that share a slot count as one. */
    private static final int WRITER_SLOTS = 8_192;

    private final int threshold;
    private final int[] attemptsByWriter = new int[WRITER_SLOTS];
    private int writers;
    private int frequentWriters;
    private long commits;
    private boolean isCrowded;

    Crowding(int threshold) {
        this.threshold = threshold;
    }

    void onAttempt(TxId id) {
        int earlier = attemptsByWriter[Long.hashCode(id.origin()) & (WRITER_SLOTS - 1)]++;
        writers += earlier == 0 ? 1 : 0;
        frequentWriters += earlier == OCCASIONAL_COMMITS ? 1 : 0;
    }

    void onBatch(int commitCount) {
        commits += Math.max(0, commitCount - 1);
    }

    /** It takes more to begin than to go on, or a load near the threshold would keep moving the hubs. */
    void tick() {
        boolean mostAreOccasional = (isCrowded ? 2 : 3) * frequentWriters <= writers;
        isCrowded = (isCrowded ? 2 : 1) * (mostAreOccasional ? commits : 0) >= threshold;
        if (writers > 0) {
            Arrays.fill(attemptsByWriter, 0);
        }
        writers = 0;
        frequentWriters = 0;
        commits = 0;
    }

    boolean isCrowded() {
        return isCrowded;
    }
}
