package dev.hawser.server.directory;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import java.util.function.Consumer;

/** Takes the result of a request to the cluster. Exactly one of the methods is called, once. */
public interface Answer<T> {
    void accept(T value);

    void fail(Problem problem);

    /** Returns an answer that passes a failure on to this one, and a value to the next step. */
    default <S> Answer<S> after(Consumer<S> nextStep) {
        return of(nextStep, this::fail);
    }

    /** Returns an answer that any thread may give, and that reaches this one on the loop. */
    default Answer<T> on(Loop loop) {
        return of(value -> loop.execute(() -> accept(value)), problem -> loop.execute(() -> fail(problem)));
    }

    static <T> Answer<T> of(Consumer<T> onValue, Consumer<Problem> onProblem) {
        return new Answer<>() {
            @Override
            public void accept(T value) {
                onValue.accept(value);
            }

            @Override
            public void fail(Problem problem) {
                onProblem.accept(problem);
            }
        };
    }
}
