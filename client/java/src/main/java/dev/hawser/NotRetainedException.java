package dev.hawser;

/** The commits after a {@link Feed}'s position are gone, so it cannot go on without a gap. It stays where it is. */
public final class NotRetainedException extends HawserException {
    private static final long serialVersionUID = 1;

    private final String oldestPosition;

    public NotRetainedException(String message, String oldestPosition) {
        super(message);
        this.oldestPosition = oldestPosition;
    }

    /** Returns the position from which the history is whole. To {@linkplain Feed#seek seek} there is to accept the gap. */
    public String oldestPosition() {
        return oldestPosition;
    }
}
