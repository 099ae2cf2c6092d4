package dev.hawser;

/** A transaction was {@linkplain Outcome.Refused refused}. Nothing of it was applied. */
public final class RefusedException extends HawserException {
    private static final long serialVersionUID = 1;

    private final transient TransactionId id;
    private final RefusalReason reason;

    RefusedException(TransactionId id, RefusalReason reason, String message) {
        super("Transaction " + id + " was refused as " + reason + ": " + message);
        this.id = id;
        this.reason = reason;
    }

    public TransactionId id() {
        return id;
    }

    public RefusalReason reason() {
        return reason;
    }
}
