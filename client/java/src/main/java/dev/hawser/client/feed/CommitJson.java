package dev.hawser.client.feed;

import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.client.collections.RecordedChange;
import dev.hawser.kernel.values.Json;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
        return "{\"position\":\"" + commit.position() + "\",\"id\":\"" + commit.id() + "\",\"time\":" + commit.time()
                + ",\"timeOfDay\":\"" + commit.timeOfDay() + "\",\"identity\":" + Json.quote(commit.identity())
                + ",\"label\":" + Json.quote(commit.label())
                + ",\"changes\":" + toArray(commit.changes().stream().map(this::toJson))
                + ",\"deletedShares\":"
                + toArray(commit.deletedShares().stream().map(Json::quote)) + "}\n";
    }

    private String toJson(FeedChange change) {
        return "{\"share\":" + Json.quote(change.share()) + ",\"collection\":" + Json.quote(change.collection())
                + ",\"kind\":\"" + change.kind().name().toLowerCase(Locale.ROOT) + "\",\"key\":"
                + showKey.apply((RecordedChange) change)
                + ",\"before\":" + before(change) + ",\"after\":" + after(change) + "}";
    }

    private static String toArray(Stream<String> elements) {
        return elements.collect(Collectors.joining(",", "[", "]"));
    }
}
