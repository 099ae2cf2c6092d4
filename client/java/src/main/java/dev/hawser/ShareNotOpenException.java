package dev.hawser;

/** A share was used that is closed or deleted, was never opened, or was opened after the snapshot was taken. */
public sealed class ShareNotOpenException extends HawserException permits RangeNotOpenException, ShareDeletedException {
    private static final long serialVersionUID = 1;

    private final String share;

    public ShareNotOpenException(String share) {
        this(
                share,
                "Share '" + share
                        + "' is not open here. Open it first, and then take a snapshot or start a transaction.");
    }

    ShareNotOpenException(String share, String message) {
        super(message);
        this.share = share;
    }

    /** Returns the name of the share. */
    public String share() {
        return share;
    }
}
