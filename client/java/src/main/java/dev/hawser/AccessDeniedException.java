package dev.hawser;

/** The token is missing, invalid or expired, or does not grant what the call needs. */
public final class AccessDeniedException extends HawserException {
    private static final long serialVersionUID = 1;

    public AccessDeniedException(String message) {
        super(message);
    }
}
