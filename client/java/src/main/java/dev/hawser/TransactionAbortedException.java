package dev.hawser;

import org.jspecify.annotations.Nullable;

/** A transaction was {@linkplain Outcome.Aborted aborted}. Nothing of it was applied. */
public final class TransactionAbortedException extends HawserException {
    private static final long serialVersionUID = 1;

    private final transient TransactionId id;
    private final AbortReason reason;
    private final transient @Nullable Conflict conflict;

    TransactionAbortedException(TransactionId id, AbortReason reason, int attempts, @Nullable Conflict conflict) {
        super("Transaction " + id + " was aborted in attempt " + attempts + ": " + reason
                + (conflict == null ? "" : " " + conflict)
                + (conflict != null && reason == AbortReason.CONFLICT ? ". " + Conflict.ADVICE : ""));
        this.id = id;
        this.reason = reason;
        this.conflict = conflict;
    }

    public TransactionId id() {
        return id;
    }

    public AbortReason reason() {
        return reason;
    }

    /** Returns the object on which it last failed, if one is to blame. */
    public @Nullable Conflict conflict() {
        return conflict;
    }
}
