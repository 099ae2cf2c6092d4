package dev.hawser;

/**
 * An open share was read while it was out of the view, because its group has no majority or cannot be reached. It comes back by
 * itself. Meanwhile {@link Hawser#lastWholeSnapshot} has its last contents.
 */
public final class ShareUnavailableException extends HawserException {
    private static final long serialVersionUID = 1;

    private final String share;

    public ShareUnavailableException(String share) {
        super("Share '" + share + "' is unavailable: its group has no majority, or is cut off from this gateway. "
                + "It comes back by itself, and lastWholeSnapshot() has its last contents.");
        this.share = share;
    }

    /** Returns the name of the share. */
    public String share() {
        return share;
    }
}
