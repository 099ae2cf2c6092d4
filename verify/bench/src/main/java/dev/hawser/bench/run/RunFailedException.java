package dev.hawser.bench.run;

/** A run could not be carried out. The message says why, and what to do. */
public final class RunFailedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public RunFailedException(String message) {
        super(message);
    }
}
