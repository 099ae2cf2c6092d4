package dev.hawser;

/**
 * A transaction may or may not have committed. It is checked because both guesses are harmful: running the work again
 * may apply it twice, and carrying on may lose it. Pass {@link #id} to {@link Hawser#resolve}.
 */
public final class OutcomeUnknownException extends Exception {
    private static final long serialVersionUID = 1;

    private final String id;

    OutcomeUnknownException(TransactionId id) {
        super("Transaction " + id + " may or may not have committed. Resolve its id before trying the work again.");
        this.id = id.toString();
    }

    public TransactionId id() {
        return TransactionId.parse(id);
    }
}
