package dev.hawser;

/** A Java type cannot be shared, or a stored value does not fit the type that it is read as. */
public final class MappingException extends HawserException {
    private static final long serialVersionUID = 1;

    public MappingException(String message) {
        super(message);
    }

    public MappingException(String message, Throwable cause) {
        super(message, cause);
    }
}
