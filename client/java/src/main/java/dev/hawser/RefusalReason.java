package dev.hawser;

/** Why a transaction was refused. */
public enum RefusalReason {
    /** No gateway, or no leader of one of its shares, could be reached. */
    UNAVAILABLE,
    /** The cluster, or this connection, has more work than it can hold. */
    OVERLOADED,
    /** Its deadline passed before it could be sent, though it did not have to queue. */
    TOO_LATE,
    /** The token does not grant what it needs. */
    DENIED,
    /** It, or one of its objects, is over the size limit. */
    TOO_LARGE,
    /** It breaks another rule, which the message names. */
    INVALID,
    /** The connection has been closed. */
    CLOSED
}
