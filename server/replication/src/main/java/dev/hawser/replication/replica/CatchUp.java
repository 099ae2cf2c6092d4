package dev.hawser.replication.replica;

/**
 * A leader's view of one follower's attempts to catch up from a checkpoint. The leader's log is bounded, so a checkpoint
 * is of use only until the log after it has filled. A follower whose fetch takes longer would start again for ever. Its
 * second attempt is hurried. If that is overtaken too although it advanced, the leader slows its log by half, and then by a third
 * each time. A larger step could slow it far more than is needed, and the writers of a hot key would queue.
 */
final class CatchUp {
    private final Context context;
    private int attempts;
    private long offeredAtMicros;
    private boolean hasAdvanced;
    private long leastFillMicros;

    CatchUp(Context context) {
        this.context = context;
    }

    /** Notes that the follower is offered another checkpoint than before. */
    void onOffer() {
        long now = context.listenedMicros();
        boolean needsTime = ++attempts > 2 && hasAdvanced;
        long longestMicros = context.settings.heartbeatMicros() * context.settings.checkpointEntries();
        long tookMicros = Math.max(leastFillMicros, now - offeredAtMicros);
        long slowerMicros = leastFillMicros == 0 ? 2 * tookMicros : tookMicros * 3 / 2;
        leastFillMicros = needsTime ? Math.min(slowerMicros, longestMicros) : 0;
        offeredAtMicros = now;
        hasAdvanced = false;
    }

    /** A follower that gets no pieces asks only for its first window of them, and time would not help it. */
    void onFetch(long offset) {
        hasAdvanced |= offset >= (long) CheckpointReceiver.HURRIED_WINDOW_PIECES * context.settings.entryBytes();
    }

    void end() {
        attempts = 0;
        leastFillMicros = 0;
    }

    /** Returns the least time in which the leader should fill its log, or 0. */
    long leastFillMicros() {
        return leastFillMicros;
    }
}
