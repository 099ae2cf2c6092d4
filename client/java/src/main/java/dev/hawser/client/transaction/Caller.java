package dev.hawser.client.transaction;

/** Whoever made a {@link Call}, as the loop sees it. */
interface Caller {
    /** Returns how many runs of the body have begun. */
    int runs();

    /** Returns how long the run that was last asked for has spent in the body. The waits for a thread and for the loop do not count. */
    long inBodyMicros(long nowMicros);

    /** Has the body run for an attempt with this number and rank. Among many calls, its thread need not be woken at once. */
    void runAgain(int attempt, long rank, boolean amongMany);

    /** Tells whether it still wants an attempt that writes to be sent. If so, it must stay for the verdict. */
    default boolean tryHold() {
        return true;
    }

    /** Returns what {@link #tryHold} works on, for prefetching. */
    default Object hold() {
        return this;
    }

    /** Tells it that the attempt was not applied, so that it may leave again. */
    default void release() {}

    void end(Ending ending);
}
