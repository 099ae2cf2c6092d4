package dev.hawser.client.watch;

import dev.hawser.Snapshot;
import dev.hawser.client.view.View;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a block again if something that it read has changed. {@link LiveQueries} shows it only the views in which that may be so. */
final class LiveQuery<T extends @Nullable Object> extends Notifier {
    private final LiveQueries all;
    private final Function<Snapshot, T> query;
    private final Consumer<? super @Nullable T> listener;

    /** It is guarded by this object's lock. */
    private @Nullable Step news;

    // Calls come one at a time, and each sees what the last one did to these.
    private @Nullable QueryReads reads;
    private long runs;
    private boolean listenerHasResult;

    /** The last view that it has looked at, until the last run's reads are in the index. Views that matter may be kept from it till then. */
    private @Nullable View unindexedAt;

    /** Two views to compare, and the run whose reads were in the index at the second. */
    private record Step(View before, View after, long indexedRun) {}

    LiveQuery(LiveQueries all, Executor executor, Function<Snapshot, T> query, Consumer<? super @Nullable T> listener) {
        super(executor, all::onClose);
        this.all = all;
        this.query = query;
        this.listener = listener;
    }

    void offer(View before, View after, long indexedRun) {
        synchronized (this) {
            news = new Step(news == null ? before : news.before, after, indexedRun);
        }
        wake();
    }

    @Override
    boolean hasNews() {
        return news != null;
    }

    @Override
    Runnable takeNews() {
        Step step = Objects.requireNonNull(news);
        news = null;
        // Shares may have been closed while the news waited.
        View view = step.after.withoutUnwantedShares();
        return () -> {
            if (all.haveEnded()) {
                return;
            }
            if (reads == null || reads.differ(Objects.requireNonNullElse(unindexedAt, step.before), view)) {
                run(view);
            } else {
                unindexedAt = step.indexedRun == runs ? null : view;
            }
        };
    }

    /** A run that throws withdraws the last result. That would be shown beside newer ones, and something that has moved could be in both. */
    private void run(View view) {
        T result;
        try {
            result = record(view);
        } catch (Throwable failure) {
            withdrawResult(failure);
            throw failure;
        }
        listenerHasResult = true;
        listener.accept(result);
    }

    /** The reads are kept even if the block throws, so that it runs again when the cause has changed, and not before. */
    private T record(View view) {
        var recording = new Recording(view);
        try {
            return query.apply(recording);
        } finally {
            reads = recording.stop();
            unindexedAt = view;
            all.index(this, ++runs, reads);
        }
    }

    /** A listener that takes no null must not hide why it was given one. */
    private void withdrawResult(Throwable cause) {
        if (listenerHasResult) {
            listenerHasResult = false;
            try {
                listener.accept(null);
            } catch (Exception refusal) {
                cause.addSuppressed(refusal);
            }
        }
    }
}
