package dev.hawser;

/** The cluster did not answer in time. The call is safe to repeat, but for {@link Hawser#delete(String)}. */
public final class UnavailableException extends HawserException {
    private static final long serialVersionUID = 1;

    public UnavailableException(String message) {
        super(message);
    }
}
