package dev.hawser.client.copy;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** The fold of a tail as far as it had got, on another thread, while the loop goes on appending. */
final class EarlyFold implements Runnable {
    private final Tail tail;
    private final int length;
    private volatile @Nullable Pages pages;

    private EarlyFold(Tail tail) {
        this.tail = tail;
        length = tail.length();
    }

    static EarlyFold start(Tail tail, Executor helper) {
        var fold = new EarlyFold(tail);
        try {
            helper.execute(fold);
        } catch (RejectedExecutionException fullOrShutDown) {
            // It never gets done, and the loop folds when the tail is full.
        }
        return fold;
    }

    @Override
    public void run() {
        pages = tail.fold(length);
    }

    /** Returns how much of the tail it covers. */
    int length() {
        return length;
    }

    /** Returns the result, or null until there is one. */
    @Nullable
    Pages pages() {
        return pages;
    }
}
