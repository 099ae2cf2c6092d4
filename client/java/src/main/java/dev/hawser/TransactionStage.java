package dev.hawser;

/** What a transaction can spend its time on. It is in exactly one of these stages from its start to its outcome. */
public enum TransactionStage {
    /** The first run of its body, with the wait for a thread. */
    RUNNING,
    /** Waiting in this process to be let in, as under an overload or without a connection. */
    QUEUED,
    /** Waiting for other transactions of this process that use the same objects. */
    IN_LINE,
    /** Waiting for its turn on a contended object, and for the view that comes with the turn. */
    AWAITING_TURN,
    /** A later run of its body, with the wait for a thread. */
    RERUNNING,
    /** Waiting for the answer to an attempt that was not reported as committed. */
    SENT_IN_VAIN,
    /** Waiting for the answer to the attempt that committed. */
    SENT,
    /** Committed, and waiting for this process's view to hold the commit. */
    AWAITING_VIEW,
    /** Waiting for a change that it asked for, for an object in doubt, for the sole use of its id, or for its token. */
    OTHER_WAIT
}
