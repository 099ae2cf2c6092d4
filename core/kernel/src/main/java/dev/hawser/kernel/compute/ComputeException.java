package dev.hawser.kernel.compute;

/** A {@link Program} has no result on an object. A false guard is an everyday event, so there is no stack trace. */
public final class ComputeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Why there is no result. */
    public enum Kind {
        /** A comparison is false, or there is no record. */
        FALSE_GUARD,
        OVERFLOW,
        /** The operands do not go together, one is null, or a field is stored in a form that only its program can read. */
        WRONG_TYPE
    }

    private final Kind kind;

    ComputeException(Kind kind, String message) {
        super(message, null, false, false);
        this.kind = kind;
    }

    static ComputeException wrongType(String message) {
        return new ComputeException(Kind.WRONG_TYPE, message);
    }

    static ComputeException overflow(String message) {
        return new ComputeException(Kind.OVERFLOW, message);
    }

    public Kind kind() {
        return kind;
    }
}
