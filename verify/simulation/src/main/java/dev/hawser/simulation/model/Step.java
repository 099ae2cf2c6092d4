package dev.hawser.simulation.model;

import dev.hawser.Share;
import dev.hawser.Transaction;

/** An operation as one attempt ran it, with the result that the real collection gave. */
public record Step<S>(Operation<S> operation, String result) {
    public static <S> Step<S> take(Operation<S> operation, Transaction tx, Share share) {
        return new Step<>(operation, String.valueOf(operation.real().apply(tx, share)));
    }

    /** Does it to the plain state, and returns the result. */
    String replay(S state) {
        return String.valueOf(operation.plain().apply(state));
    }

    @Override
    public String toString() {
        return operation + " -> " + result;
    }
}
