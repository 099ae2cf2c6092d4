package dev.hawser.client.raw;

/** Unwinds a body. It is an error so that ordinary handlers of exceptions let it pass. */
public final class RunStopped extends Error {
    private static final long serialVersionUID = 1;

    public RunStopped() {
        super("The library has ended this run of the transaction. A body must not catch this.", null, false, false);
    }
}
