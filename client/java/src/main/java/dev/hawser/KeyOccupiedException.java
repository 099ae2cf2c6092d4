package dev.hawser;

/** A move or an insertion would have destroyed the object that is under its key. It has changed nothing. */
public final class KeyOccupiedException extends HawserException {
    private static final long serialVersionUID = 1;

    public KeyOccupiedException(String message) {
        super(message);
    }
}
