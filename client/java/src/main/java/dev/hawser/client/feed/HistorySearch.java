package dev.hawser.client.feed;

import dev.hawser.Feed;
import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.HistoryQuery;
import dev.hawser.client.collections.RecordedChange;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Goes through a span of the history as a consumer would, of which the cluster knows nothing. */
public final class HistorySearch {
    private HistorySearch() {}

    public static Stream<FeedCommit> run(Feeds feeds, HistoryQuery query) {
        Instant since = query.since();
        Instant until = query.until();
        Feeds.Waiter waiter = feeds.waiter();
        return run(
                feeds,
                query,
                since == null ? null : waiter.await(() -> feeds.timeAt(since)),
                until == null ? null : waiter.await(() -> feeds.timeAt(until)));
    }

    /** Goes by two cluster times, in place of the query's times of day. */
    public static Stream<FeedCommit> run(Feeds feeds, HistoryQuery query, @Nullable Long since, @Nullable Long until) {
        ToProcess.Present present = feeds.waiter().await(() -> feeds.present(query.pattern(), 0));
        long end = until == null ? present.latest() : Math.min(present.latest(), until);
        long start = since == null ? feeds.waiter().await(feeds::oldestTime) : since;
        if (start >= end) {
            return Stream.empty();
        }
        var consumer = new ConsumerEntry("history", 0, query.pattern(), 0, "", HistoryPosition.after(start));
        Feed feed = new FeedReader(
                feeds, new ToProcess.Consumers(0, present.history(), end, List.of(consumer), List.of(0L)));
        Set<String> sharesWithMatches = new HashSet<>(List.of(query.pattern()));
        return Stream.iterate(
                        Optional.of(feed.next()),
                        Optional::isPresent,
                        last -> last.filter(batch -> !batch.isCaughtUp()).map(batch -> feed.next()))
                .flatMap(batch -> batch.orElseThrow().commits().stream())
                .filter(commit -> commit.time() <= end)
                .<FeedCommit>map(commit -> ((RecordedCommit) commit).showingOnly(change -> matches(change, query)))
                .filter(commit -> {
                    List<FeedChange> changes = commit.changes();
                    changes.forEach(change -> sharesWithMatches.add(change.share()));
                    return !changes.isEmpty()
                            || commit.deletedShares().stream()
                                    .anyMatch(share -> query.key() == null || sharesWithMatches.contains(share));
                });
    }

    private static boolean matches(RecordedChange change, HistoryQuery query) {
        Object key = query.key();
        return (query.collection() == null || change.collection().equals(query.collection()))
                && (key == null || change.hasKey(key));
    }
}
