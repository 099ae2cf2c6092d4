package dev.hawser;

/**
 * A share was used that has been deleted. A transaction that throws this has written nothing. The share's handles, collections and
 * references never work again, even if another share takes its name.
 */
public final class ShareDeletedException extends ShareNotOpenException {
    private static final long serialVersionUID = 1;

    public ShareDeletedException(String share) {
        super(
                share,
                "Share '" + share
                        + "' has been deleted. If another has taken its name, open that, and take its collections and "
                        + "references from the new handle.");
    }
}
