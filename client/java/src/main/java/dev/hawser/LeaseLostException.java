package dev.hawser;

/** A transaction has required a {@link Lease} that is not held. It has changed nothing. */
public final class LeaseLostException extends HawserException {
    private static final long serialVersionUID = 1;

    public LeaseLostException(String message) {
        super(message);
    }
}
