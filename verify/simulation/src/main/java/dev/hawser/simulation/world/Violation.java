package dev.hawser.simulation.world;

import java.util.function.Supplier;

/** A broken promise, or a failure of the system's own code, which ends a run. */
public final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Violation(String explanation) {
        super(explanation);
    }

    public Violation(String explanation, Throwable cause) {
        super(explanation, cause);
    }

    public static void require(boolean holds, Supplier<String> explanation) {
        if (!holds) {
            throw new Violation(explanation.get());
        }
    }
}
