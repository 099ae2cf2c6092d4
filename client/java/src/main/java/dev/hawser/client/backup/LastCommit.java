package dev.hawser.client.backup;

import dev.hawser.NotRetainedException;
import dev.hawser.client.feed.Feeds;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Finds the last commit up to a cluster time. It bisects, as that commit may follow gigabytes of others and precede days of none. */
final class LastCommit {
    private final Feeds feeds;
    private final String pattern;

    /** A later commit than those that it has seen can only lie after the first of these times, and up to the second. */
    private long after;

    private long through;
    private long stampMicros;

    private LastCommit(Feeds feeds, String pattern, long after, long through) {
        this.after = after;
        this.feeds = feeds;
        this.pattern = pattern;
        this.through = through;
    }

    /** Returns its time of day, or 0 if the history has no commit so early. */
    static CompletableFuture<Long> stampUpTo(long time, Feeds feeds, String pattern) {
        // A page that has expired is refused only on the word of every store, and one may be down.
        return feeds.startBy(Long.MAX_VALUE)
                .thenCompose(oldest -> new LastCommit(feeds, pattern, oldest, time).bisect());
    }

    private CompletableFuture<Long> bisect() {
        if (after >= through) {
            return CompletableFuture.completedFuture(stampMicros);
        }
        long middle = after + (through - after) / 2;
        return probe(middle, HistoryPosition.after(middle))
                .exceptionally(failure -> {
                    if (!(failure.getCause() instanceof NotRetainedException)) {
                        throw new CompletionException(failure.getCause());
                    }
                    after = middle + 1;
                    return null;
                })
                .thenCompose(narrowed -> bisect());
    }

    private CompletableFuture<Void> probe(long middle, HistoryPosition from) {
        return feeds.page(pattern, from).thenCompose(page -> {
            take(page);
            if (page.through().covers(through)) {
                through = Math.max(after, middle);
            } else if (after <= middle) {
                return probe(middle, page.through());
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    private void take(HistoryPage page) {
        for (HistoryRecord record : HistoryRecord.readAll(page.records())) {
            if (record.position().time() <= through) {
                after = record.position().time();
                stampMicros = Math.max(stampMicros, record.stamp().timeOfDayMicros());
            }
        }
    }
}
