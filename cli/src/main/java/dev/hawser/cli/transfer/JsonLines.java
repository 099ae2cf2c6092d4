package dev.hawser.cli.transfer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Values;
import dev.hawser.server.json.Fractions;
import dev.hawser.server.json.JsonEntry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A file with one JSON object on each line, as an export has. */
record JsonLines(TextFile file, Dialect.@Nullable Escapes escapes) implements EntrySource {
    static final ObjectReader JSON = new JsonMapper(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNameLength(Fields.MAX_OBJECT_BYTES)
                            .build())
                    .build())
            .reader()
            .withFeatures(
                    DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                    DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY);

    JsonLines(TextFile file) {
        this(file, null);
    }

    /** Refuses lines whose backslashes PostgreSQL's COPY may have doubled, unless the escapes are named or the file is an archive. */
    static JsonLines checked(TextFile file, Dialect.@Nullable Escapes escapes) throws IOException {
        if (escapes == null && !Archive.isUnchanged(file.path())) {
            CopiedJson.requireOneReading(file);
        }
        return new JsonLines(file, escapes);
    }

    @Override
    public void addTo(Plan plan) {
        if (escapes != null) {
            plan.option("--escapes", escapes);
        }
    }

    @Override
    public void forEach(Consumer<EntrySource.Line> action) throws IOException {
        try (BufferedReader in =
                escapes == Dialect.Escapes.BACKSLASH ? new BufferedReader(new CopiedJson(file.open())) : file.open()) {
            long number = 1;
            for (String next = in.readLine(); next != null; next = in.readLine(), number++) {
                String text = next;
                file.requireText(number, text);
                if (!text.isBlank()) {
                    action.accept(new EntrySource.Line(number, text.length(), () -> parse(text)));
                }
            }
        }
    }

    static JsonEntry parse(String text) {
        try {
            JsonNode line = treeOf(text);
            if (line instanceof ObjectNode entry && entry.path("value").isNull()) {
                // An export of 0.4.0 shows a stored null like this.
                entry.putObject("value").put("$object", Base64.getEncoder().encodeToString(Fields.of("", Values.NULL)));
            }
            return JsonEntry.of(line);
        } catch (JsonProcessingException malformed) {
            throw new IllegalArgumentException(
                    "each line must be one whole JSON object. " + describe(malformed), malformed);
        } catch (IOException notOfAString) {
            throw new UncheckedIOException(notOfAString);
        }
    }

    /** Plain records may have any numbers, so they are told of their options first. */
    private static JsonNode treeOf(String text) throws IOException {
        JsonNode line;
        try (JsonParser in = Fractions.checkedIn(JSON.createParser(text))) {
            line = JSON.readTree(in);
        } catch (IllegalArgumentException noFloat) {
            requireShareIn(JSON.readTree(text));
            throw noFloat;
        }
        requireShareIn(line);
        return line;
    }

    private static void requireShareIn(JsonNode line) {
        if (line.isObject() && !line.has("share")) {
            throw new IllegalArgumentException(
                    "\"share\" is missing. For plain records, say where they go, as in --share yard/A --collection slots --key slot");
        }
    }

    static String describe(JsonProcessingException malformed) {
        // The rest of the library's message is about its own settings.
        String what = malformed.getOriginalMessage().split(": | \\(start marker| \\(bound as| for `", 2)[0];
        return malformed.getLocation() == null
                ? what
                : what + " at column " + malformed.getLocation().getColumnNr();
    }
}
