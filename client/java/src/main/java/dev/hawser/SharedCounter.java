package dev.hawser;

/** A number that starts at zero, and that any number of transactions can add to without conflict. */
public interface SharedCounter extends SharedCollection {
    /** Returns the value. In a transaction, this conflicts with every other add. */
    long get(ReadContext context);

    /**
     * Adds to the value, blindly. If that would take it out of this handle's bounds, or of the range of a long, when the leader orders the commit, the
     * transaction is aborted as {@link AbortReason#OUT_OF_BOUNDS}.
     */
    void add(Transaction tx, long amount);

    /** Sets the value, blindly. */
    void set(Transaction tx, long value);

    /** Returns a handle on the same counter whose writes keep it from {@code min} to {@code max}, inclusive. */
    SharedCounter bounded(long min, long max);
}
