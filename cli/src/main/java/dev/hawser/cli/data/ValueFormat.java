package dev.hawser.cli.data;

import dev.hawser.Share;
import dev.hawser.ShareInspector;
import dev.hawser.client.collections.JsonInspector;
import dev.hawser.client.feed.CommitJson;
import dev.hawser.kernel.values.Json;
import dev.hawser.kernel.values.Reference;
import dev.hawser.server.json.TypedJson;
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

    CommitJson commits() {
        return new CommitJson(
                this::show,
                change -> isTyped ? TypedJson.ofKey(change.decodedKey()).toString() : Json.quote(change.key()));
    }
}
