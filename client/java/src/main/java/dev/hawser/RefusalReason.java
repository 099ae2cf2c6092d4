package dev.hawser;

/** Why a transaction was refused. */
public enum RefusalReason {
    /** No gateway, or no leader of one of its shares, could be reached. */
    UNAVAILABLE,
    /** The cluster, or this connection, has more work than it can hold. */
    OVERLOADED,
    /** Its body took most of its deadline, or the deadline was too short for it to be sent at all. */
    TOO_LATE,
    /**
     * It needs a longer turn on a busy object than it may have: see {@link TransactionOptions#longRunning}. Or a call that its thread started
     * later has written the same entry first.
     */
    TOO_SLOW,
    /** This process's view stood still or lagged, so it had no snapshot that was recent enough. */
    STALE_VIEW,
    /** Round trips to the gateway take too long for its deadline. */
    SLOW_LINK,
    /** It would grow the data, and some server's memory is full. Reads, deletes and writes that need no more room go on. */
    CLUSTER_FULL,
    /** An operator has made the cluster read-only, as for a last backup, or is archiving the share. Reads and resolves go on. */
    READ_ONLY,
    /** The token does not grant what it needs. */
    DENIED,
    /** It, or one of its objects, is over the size limit. */
    TOO_LARGE,
    /** It breaks another rule, which the message names. */
    INVALID,
    /** The connection has been closed. */
    CLOSED,
    /** It would grow a share beyond the size that an operator has allowed. Writes that need no more room go on. */
    QUOTA
}
