package dev.hawser;

/** The base of the library's unchecked exceptions. None of them leaves a transaction's outcome open. */
public class HawserException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public HawserException(String message) {
        super(message);
    }

    public HawserException(String message, Throwable cause) {
        super(message, cause);
    }
}
