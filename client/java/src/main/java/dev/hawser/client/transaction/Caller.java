package dev.hawser.client.transaction;

/** Whoever made a {@link Call}, as the loop sees it. */
interface Caller {
    /** Returns how many runs of the body have begun. */
    int runs();

    /** Has the body run for an attempt with this number and rank. Among many calls, its thread need not be woken at once. */
    void runAgain(int attempt, long rank, boolean amongMany);

    void end(Ending ending);
}
