package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.client.collections.ObjectVersions;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.server.json.TypedJson;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Requires that a queue begins with values of the given versions. A null stands for its end. */
record QueueCondition(String share, KeyRange keys, List<JsonNode> versions) {
    static QueueCondition of(Arguments condition) {
        JsonNode given = condition
                .only("share", "collection", "kind", "versions")
                .members()
                .path("versions");
        List<JsonNode> versions = given.valueStream().toList();
        TypedJson.require(
                given.isArray()
                        && !versions.isEmpty()
                        && versions.stream()
                                .limit(versions.size()
                                        - (versions.get(versions.size() - 1).isNull() ? 1 : 0))
                                .allMatch(JsonNode::isTextual),
                "\"versions\" must list those of the queue's first values, and then null if it must have no more");
        return new QueueCondition(
                condition.text("share"),
                CollectionKey.of(condition.text("collection"), CollectionKind.QUEUE)
                        .range(),
                versions);
    }

    /** Goes ahead of the run's writes, and dooms it unless the condition holds. It fetches a value at a time, as each may be large. */
    void check(CommitRun run) {
        ShareWriter writer = run.share(share);
        KeyRange rest = keys;
        for (JsonNode version : versions) {
            run.countQueueRead(writer);
            List<Map.Entry<Key, byte[]>> next = writer.select(new Selection(rest, 1, false));
            if (!Objects.equals(
                    version.textValue(),
                    next.isEmpty() ? null : ObjectVersions.of(next.get(0).getValue()))) {
                run.failAsStale(writer, keys.from());
                return;
            } else if (!next.isEmpty()) {
                rest = new KeyRange(next.get(0).getKey().successor(), keys.to());
            }
        }
    }
}
