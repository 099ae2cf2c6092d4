package dev.hawser;

/** Why a transaction was aborted. */
public enum AbortReason {
    /** It lost to other transactions, or queued behind them, until its deadline. */
    CONFLICT,
    /** The guard of an {@link Update} was false, or the object to update was absent. The body is not run again. */
    GUARD_FAILED,
    /** A {@link SharedCounter} would have left its bounds. The body is not run again. */
    OUT_OF_BOUNDS,

    /**
     * Two objects would have had one value in a unique index. The conflict names the other object, if this identity may read it and the
     * first answer was not lost. The body is not run again.
     */
    DUPLICATE,
    /** It called {@link Transaction#awaitChange}, and nothing that it read changed by the deadline. */
    NOTHING_CHANGED,
    /** It needed an object whose latest commit stayed in doubt until the deadline. */
    IN_DOUBT,
    /** {@link Hawser#resolve} was called for it before it could commit, or, while the cluster's memory was overfull, for a younger id of its identity. */
    FENCED
}
