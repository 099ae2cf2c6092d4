package dev.hawser;

/** A consumer was to be created whose name is taken. It has been left as it was. */
public final class ConsumerExistsException extends HawserException {
    private static final long serialVersionUID = 1;

    public ConsumerExistsException(String consumer) {
        super("The consumer '" + consumer + "' exists already. Open its feed, or remove it first.");
    }
}
