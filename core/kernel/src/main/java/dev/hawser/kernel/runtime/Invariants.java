package dev.hawser.kernel.runtime;

/** Checks that stay on in production. A failed one is a bug of ours, never bad input, and stops the process. */
public final class Invariants {
    private Invariants() {}

    public static void invariant(boolean holds, String claim) {
        if (!holds) {
            throw new AssertionError(claim);
        }
    }

    public static void invariant(boolean holds, String claim, long first, long second) {
        if (!holds) {
            throw new AssertionError(claim.formatted(first, second));
        }
    }

    public static void invariant(boolean holds, String claim, Object value) {
        if (!holds) {
            throw new AssertionError(claim.formatted(value));
        }
    }
}
