package dev.hawser;

/** A share was to be opened that nobody has created, or that has been deleted. */
public final class NoSuchShareException extends HawserException {
    private static final long serialVersionUID = 1;

    public NoSuchShareException(String share) {
        super("There is no share '" + share + "'. Check the name, or create it.");
    }
}
