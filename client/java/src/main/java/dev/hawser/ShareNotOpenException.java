package dev.hawser;

/** A share was used that is closed, was never opened, or was opened after the snapshot was taken. */
public final class ShareNotOpenException extends HawserException {
    private static final long serialVersionUID = 1;

    public ShareNotOpenException(String share) {
        super("Share '" + share
                + "' is not open here. Open it first, and then take a snapshot or start a transaction.");
    }
}
