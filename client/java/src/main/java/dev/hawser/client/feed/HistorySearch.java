package dev.hawser.client.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hawser.Feed;
import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.HistoryQuery;
import dev.hawser.client.collections.RecordedChange;
import dev.hawser.client.raw.Notes;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Goes through a span of the history as a consumer would, of which the cluster knows nothing. */
public final class HistorySearch {
    private HistorySearch() {}

    public static Stream<FeedCommit> run(Feeds feeds, HistoryQuery query) {
        return run(feeds, query, null, null);
    }

    /** Takes two cluster times, each of which counts if the query has no such time of day. */
    public static Stream<FeedCommit> run(
            Feeds feeds, HistoryQuery query, @Nullable Long sinceTime, @Nullable Long untilTime) {
        return run(feeds, query, sinceTime, untilTime, false);
    }

    /** Also takes whether the span may end at a cluster time by which a recovery may have lost commits. */
    public static Stream<FeedCommit> run(
            Feeds feeds, HistoryQuery query, @Nullable Long sinceTime, @Nullable Long untilTime, boolean acceptsLoss) {
        Instant since = query.since();
        Instant until = query.until();
        Feeds.Waiter waiter = feeds.waiter();
        ToProcess.TimeFound from = since == null ? null : waiter.await(() -> feeds.find(since));
        long limit = until == null
                ? Objects.requireNonNullElse(untilTime, Long.MAX_VALUE)
                : waiter.await(() -> feeds.find(until)).time();
        ToProcess.Present present = waiter.await(() -> feeds.present(query.pattern(), ToGateway.AskPresent.TIMES_ONLY));
        long end = Math.min(present.latest(), limit);
        long start = from == null ? startOf(feeds, sinceTime, limit) : from.laterAfter();
        if (start >= end) {
            return Stream.empty();
        }
        long readThrough = until != null || untilTime == null || acceptsLoss
                ? end
                : Math.min(present.latest(), waiter.await(() -> feeds.findEnd(end)));
        var consumer = new ConsumerEntry("history", 0, query.pattern(), 0, "", HistoryPosition.after(start));
        Feed feed = new FeedReader(
                        feeds,
                        new ToProcess.Consumers(0, present.history(), readThrough, List.of(consumer), List.of(0L)))
                .searchingFor(
                        sendable(query.collection()),
                        sendable(query.key() == null ? null : RecordedChange.textHolding(query.key())));
        return Stream.iterate(
                        Optional.of(feed.next()),
                        Optional::isPresent,
                        last -> last.filter(batch -> !batch.isCaughtUp()).map(batch -> feed.next()))
                .flatMap(batch -> batch.orElseThrow().commits().stream())
                .filter(commit -> commit.time() <= end
                        && (until == null || !commit.timeOfDay().isAfter(until)))
                .filter(commit -> from == null
                        || commit.time() > from.time()
                        || commit.timeOfDay().isAfter(since))
                .filter(narrowingTo(query));
    }

    /** Returns a filter for the commits in their order, which also hides the changes that do not match. It ignores the query's span. */
    public static Predicate<FeedCommit> narrowingTo(HistoryQuery query) {
        Set<String> sharesWithMatches = new HashSet<>(List.of(query.pattern()));
        return commit -> {
            List<FeedChange> changes = ((RecordedCommit) commit)
                    .showingOnly(change -> matches(change, query))
                    .changes();
            changes.forEach(change -> sharesWithMatches.add(change.share()));
            return !changes.isEmpty()
                    || commit.deletedShares().stream()
                            .anyMatch(share -> query.key() == null || sharesWithMatches.contains(share));
        };
    }

    /** A text that no key could have is left to the comparison here. */
    private static String sendable(@Nullable String text) {
        return text == null
                        || text.length() > Key.MAX_BYTES
                        || !UTF_8.newEncoder().canEncode(text)
                ? ""
                : text;
    }

    /** Throws if the span begins or ends before the history starts. */
    private static long startOf(Feeds feeds, @Nullable Long since, long until) {
        long oldest = feeds.waiter().await(() -> feeds.startBy(since == null ? until : since));
        return since == null ? oldest : since;
    }

    private static boolean matches(RecordedChange change, HistoryQuery query) {
        Object key = query.key();
        return (query.collection() == null
                        ? !Notes.areIn(change.collection())
                        : change.collection().equals(query.collection()))
                && (key == null || change.hasKey(key));
    }
}
