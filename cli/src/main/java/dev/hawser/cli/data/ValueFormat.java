package dev.hawser.cli.data;

import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.Share;
import dev.hawser.ShareInspector;
import dev.hawser.client.collections.JsonInspector;
import dev.hawser.client.collections.RecordedChange;
import dev.hawser.kernel.values.Json;
import dev.hawser.kernel.values.Reference;
import dev.hawser.server.json.TypedJson;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How commands print values and commits. */
final class ValueFormat {
    @Option(names = "--typed", description = "Print values as 'hawser export' does, so that they lose no type.")
    private boolean isTyped;

    private String show(byte[] object) {
        return isTyped ? new TypedJson(Reference::generation).ofObject(object).toString() : Json.ofObject(object);
    }

    ShareInspector inspectorOf(Share share) {
        return ((JsonInspector) share.inspector()).showing(this::show);
    }

    @Nullable
    String before(FeedChange change) {
        var recorded = (RecordedChange) change;
        return recorded.json(recorded.was(), this::show);
    }

    @Nullable
    String after(FeedChange change) {
        var recorded = (RecordedChange) change;
        return recorded.json(recorded.is(), this::show);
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
