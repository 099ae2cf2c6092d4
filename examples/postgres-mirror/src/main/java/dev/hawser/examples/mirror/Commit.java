package dev.hawser.examples.mirror;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.MappingException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the mirror needs of a commit, which comes from the feed or from a line of {@code hawser changes}. */
record Commit(
        String position,
        String id,
        long time,
        Instant timeOfDay,
        String identity,
        String label,
        List<Change> changes,
        List<String> deletedYards) {
    private static final String SLOTS = "slots";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Has the containers' numbers. A value without a number must not stop the mirror, and goes by its JSON. */
    record Change(
            String yard,
            String key,
            @Nullable String before,
            @Nullable String after) {}

    static Commit of(FeedCommit commit) {
        return new Commit(
                commit.position(),
                commit.id().toString(),
                commit.time(),
                commit.timeOfDay(),
                commit.identity(),
                commit.label(),
                commit.changes().stream()
                        .filter(change -> change.kind() == FeedChange.Kind.MAP
                                && change.collection().equals(SLOTS))
                        .map(change -> new Change(
                                change.share(),
                                change.key(),
                                numberIn(change.beforeJson(), () -> change.before(Mirror.Container.class)),
                                numberIn(change.afterJson(), () -> change.after(Mirror.Container.class))))
                        .toList(),
                commit.deletedShares());
    }

    private static @Nullable String numberIn(@Nullable String json, Supplier<Mirror.@Nullable Container> value) {
        if (json == null) {
            return null;
        }
        try {
            return Objects.requireNonNullElse(
                    Objects.requireNonNull(value.get()).number(), json);
        } catch (MappingException noContainer) {
            return json;
        }
    }

    static Commit parse(String line) throws JsonProcessingException {
        JsonNode commit = JSON.readTree(line);
        return new Commit(
                commit.required("position").asText(),
                commit.required("id").asText(),
                commit.required("time").asLong(),
                Instant.parse(commit.required("timeOfDay").asText()),
                commit.required("identity").asText(),
                commit.required("label").asText(),
                commit.required("changes")
                        .valueStream()
                        .filter(change -> change.path("kind").asText().equals("map")
                                && change.path("collection").asText().equals(SLOTS))
                        .map(change -> new Change(
                                change.required("share").asText(),
                                change.required("key").asText(),
                                numberIn(change.required("before")),
                                numberIn(change.required("after"))))
                        .toList(),
                commit.required("deletedShares")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList());
    }

    private static @Nullable String numberIn(JsonNode value) {
        return value.isNull()
                ? null
                : Objects.requireNonNullElse(value.path("number").textValue(), value.toString());
    }
}
