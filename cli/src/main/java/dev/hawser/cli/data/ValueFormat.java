package dev.hawser.cli.data;

import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.kernel.values.Json;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How commands print values and commits. */
final class ValueFormat {
    @Nullable
    String before(FeedChange change) {
        return change.beforeJson();
    }

    @Nullable
    String after(FeedChange change) {
        return change.afterJson();
    }

    String lineOf(FeedCommit commit) {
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
                + Json.quote(change.key())
                + ",\"before\":" + before(change) + ",\"after\":" + after(change) + "}";
    }

    private static String toArray(Stream<String> elements) {
        return elements.collect(Collectors.joining(",", "[", "]"));
    }
}
