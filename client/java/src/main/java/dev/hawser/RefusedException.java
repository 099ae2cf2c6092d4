package dev.hawser;

import java.time.Duration;

/** A transaction was {@linkplain Outcome.Refused refused}. Nothing of it was applied. */
public final class RefusedException extends HawserException {
    private static final long serialVersionUID = 1;

    private final transient TransactionId id;
    private final RefusalReason reason;
    private final Duration retryAfter;

    RefusedException(TransactionId id, RefusalReason reason, String message, Duration retryAfter) {
        super("Transaction " + id + " was refused as " + reason + ": " + message);
        this.id = id;
        this.reason = reason;
        this.retryAfter = retryAfter;
    }

    public TransactionId id() {
        return id;
    }

    public RefusalReason reason() {
        return reason;
    }

    /** Returns how long to wait before trying again, as {@link Outcome.Refused#retryAfter} does. */
    public Duration retryAfter() {
        return retryAfter;
    }
}
