package dev.hawser.client.feed;

import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.client.collections.RecordedChange;
import dev.hawser.kernel.values.Json;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Shows the commits of a feed as JSON, given how to show an object and a key. */
public record CommitJson(Function<byte[], String> show, Function<RecordedChange, String> showKey) {
    public @Nullable String before(FeedChange change) {
        var recorded = (RecordedChange) change;
        return recorded.json(recorded.was(), show);
    }

    public @Nullable String after(FeedChange change) {
        var recorded = (RecordedChange) change;
        return recorded.json(recorded.is(), show);
    }

    /** Returns one line, with its line feed. */
    public String lineOf(FeedCommit commit) {
        return commit.changes().stream()
                .map(this::toJson)
                .collect(Collectors.joining(",", startOf(commit), endOf(commit.deletedShares())));
    }

    /** Returns what comes before the first change. */
    static String startOf(FeedCommit commit) {
        return "{\"position\":\"" + commit.position() + "\",\"id\":\"" + commit.id() + "\",\"time\":" + commit.time()
                + ",\"timeOfDay\":\"" + commit.timeOfDay() + "\",\"identity\":" + Json.quote(commit.identity())
                + ",\"label\":" + Json.quote(commit.label())
                + ",\"changes\":[";
    }

    static String endOf(List<String> deletedShares) {
        return deletedShares.stream()
                .map(Json::quote)
                .collect(Collectors.joining(",", "],\"deletedShares\":[", "]}\n"));
    }

    String toJson(FeedChange change) {
        return "{\"share\":" + Json.quote(change.share()) + ",\"collection\":" + Json.quote(change.collection())
                + ",\"kind\":\"" + change.kind().name().toLowerCase(Locale.ROOT) + "\",\"key\":"
                + showKey.apply((RecordedChange) change)
                + ",\"before\":" + before(change) + ",\"after\":" + after(change) + "}";
    }
}
