package dev.hawser.simulation.model;

import dev.hawser.Share;
import dev.hawser.Transaction;
import dev.hawser.UpdateResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation as one attempt ran it, with the result that the real collection gave.
 *
 * @param pending the result of an update that returns a value, which is known only after the commit
 * @param heard each word on that value, from the verdict or from a resolution
 */
public record Step<S>(
        Operation<S> operation, String result, @Nullable UpdateResult pending, List<Long> heard) {
    static final String RETURNED_FIELD = "value";

    /** What the plain form of an update that returns a value gives. */
    record Returns(long value) {}

    public static <S> Step<S> take(Operation<S> operation, Transaction tx, Share share) {
        Object result = operation.real().apply(tx, share);
        return result instanceof UpdateResult pending
                ? new Step<>(operation, "pending", pending, new ArrayList<>())
                : new Step<>(operation, String.valueOf(result));
    }

    public Step(Operation<S> operation, String result) {
        this(operation, result, null, List.of());
    }

    public void hear(UpdateResult returned) {
        heard.add(returned.getLong(RETURNED_FIELD));
    }

    /** Does it to the plain state, and tells whether that gives the same. A returned value must fit only the state at the commit. */
    boolean replay(S state, boolean isAtCommit) {
        Object plain = operation.plain().apply(state);
        return plain instanceof Returns returns
                ? !isAtCommit || heard.stream().allMatch(value -> value == returns.value())
                : String.valueOf(plain).equals(result);
    }

    @Override
    public String toString() {
        return operation + " -> " + (heard.isEmpty() ? result : heard);
    }
}
