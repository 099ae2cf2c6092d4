package dev.hawser;

/**
 * The base of the library's unchecked exceptions, but for {@link CommittedNotInViewException}.
 * A transaction that ends with one was not applied.
 */
public class HawserException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public HawserException(String message) {
        super(message);
    }

    public HawserException(String message, Throwable cause) {
        super(message, cause);
    }
}
