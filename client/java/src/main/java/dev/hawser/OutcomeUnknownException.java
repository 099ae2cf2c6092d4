package dev.hawser;

import org.jspecify.annotations.Nullable;

/**
 * A transaction may or may not have committed. It is checked because both guesses are harmful: running the work again
 * may apply it twice, and carrying on may lose it. Pass {@link #id} to {@link Hawser#resolve}.
 */
public final class OutcomeUnknownException extends Exception {
    private static final long serialVersionUID = 1;

    private final String id;
    private final transient @Nullable Object value;

    OutcomeUnknownException(TransactionId id, @Nullable Object value) {
        super("Transaction " + id + " may or may not have committed. Resolve its id before trying the work again.");
        this.id = id.toString();
        this.value = value;
    }

    public TransactionId id() {
        return TransactionId.parse(id);
    }

    /** Returns what the last run of the body returned. It counts only if the id resolves as committed. */
    public @Nullable Object value() {
        return value;
    }
}
