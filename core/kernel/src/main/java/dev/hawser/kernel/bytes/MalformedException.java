package dev.hawser.kernel.bytes;

/** Bytes from outside do not follow the format. They cost the sender its connection, and harm nothing else. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message);
    }
}
