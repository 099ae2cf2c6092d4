package dev.hawser.simulation.model;

import dev.hawser.Share;
import dev.hawser.Transaction;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Something to do to a collection, and what that means. Both forms give results that print alike.
 *
 * @param plain throws {@link Rejected} where a guard or a bound must abort the transaction
 */
public record Operation<S>(
        Subject<S> subject,
        String text,
        BiFunction<Transaction, Share, @Nullable Object> real,
        Function<S, @Nullable Object> plain) {

    /** A guard or a bound does not hold. */
    static final class Rejected extends RuntimeException {
        private static final long serialVersionUID = 1;

        Rejected() {
            super(null, null, false, false);
        }
    }

    /** Makes an operation that has no result. */
    static <S> Operation<S> blind(
            Subject<S> subject, String text, BiConsumer<Transaction, Share> real, Consumer<S> plain) {
        return new Operation<>(
                subject,
                text,
                (tx, share) -> {
                    real.accept(tx, share);
                    return "done";
                },
                state -> {
                    plain.accept(state);
                    return "done";
                });
    }

    @Override
    public String toString() {
        return subject.share() + ": " + text;
    }
}
