package dev.hawser.client.transaction;

import dev.hawser.Outcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How a call ends: with an outcome, or else with what its body threw. */
record Ending(@Nullable Outcome<?> outcome, @Nullable Throwable thrown) {
    static Ending of(Outcome<?> outcome) {
        return new Ending(outcome, null);
    }

    static Ending threw(Throwable thrown) {
        return new Ending(null, thrown);
    }

    /** The outcome was made from a value of the same call's body, so the type is the caller's. */
    @SuppressWarnings("unchecked")
    <T extends @Nullable Object> Outcome<T> outcomeOrThrow() {
        if (thrown != null) {
            throw Ending.<RuntimeException>unchanged(thrown);
        }
        return (Outcome<T>) Objects.requireNonNull(outcome);
    }

    /** Bodies in other JVM languages can throw checked exceptions, and their callers expect those back. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <E extends Throwable> E unchanged(Throwable thrown) throws E {
        throw (E) thrown;
    }
}
