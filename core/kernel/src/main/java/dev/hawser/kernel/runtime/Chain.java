package dev.hawser.kernel.runtime;

/**
 * Tells whether a process's commits form a <em>chain</em>: they go one at a time, and close on each other's heels. Its
 * speed is then mostly that of threads waking up, and the threads on the way can know that more is about to come.
 * Commits that are merely frequent overlap or leave gaps too often to pass for one. See {@code journal/lone-commit.md}.
 */
public final class Chain {
    /** How long a thread polls after a commit of a chain has come by. As a rule, that bridges the time to the next. */
    public static final long AWAKE_MICROS = 2_000;

    /** In commits that take longer than this, the waking of threads counts for little. */
    private static final long LONGEST_GAP_MICROS = 4_000;

    private static final double SMOOTHING = 1.0 / 32;
    private static final double MOSTLY = 0.7;

    private long linksUntilMicros = Long.MIN_VALUE;
    private double linkedPart;

    /**
     * Notes that a commit sets out, and tells whether it continues a chain.
     *
     * @param alone whether no other is under way
     */
    public boolean continues(long nowMicros, boolean alone) {
        boolean linked = alone && nowMicros < linksUntilMicros;
        linksUntilMicros = nowMicros + LONGEST_GAP_MICROS;
        linkedPart += SMOOTHING * ((linked ? 1 : 0) - linkedPart);
        return alone && linkedPart > MOSTLY;
    }
}
