package dev.hawser.cli.transfer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.server.json.JsonEntry;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Makes an entry of a map from each plain JSON record. The records follow one another, as on lines, or are the elements of an array. */
final class JsonRecords implements EntrySource {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    /** It keeps the digits of numbers, for {@link #plain} to judge. */
    static final ObjectReader EXACT = JsonLines.JSON
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

    private static final ObjectReader JSON = EXACT.withoutFeatures(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private static final Set<String> OF_AN_EXPORT = Set.of("share", "collection", "kind", "key", "value");

    private final TextFile file;
    private final Dialect.@Nullable Escapes escapes;
    private final Destination destination;
    private final Map<String, CsvColumn> typed = new LinkedHashMap<>();

    JsonRecords(TextFile file, CsvOptions options) throws IOException {
        this.file = file;
        escapes = options.escapes;
        if (options.isAboutCells()) {
            throw new IllegalArgumentException(
                    file.name()
                            + " is JSON, so of the options for tables it takes only --share, --collection, --key, --type and --escapes.");
        }
        Set<String> names = new LinkedHashSet<>();
        read((line, record) -> record.fieldNames().forEachRemaining(names::add));
        if (escapes == null) {
            CopiedJson.requireOneReading(file);
        }
        if (names.isEmpty()) {
            throw new IllegalArgumentException(file.name() + " has nothing to import.");
        } else if (names.equals(OF_AN_EXPORT) && options.key().isEmpty()) {
            throw new IllegalArgumentException(
                    ("%s may be an export, whose lines say where they go. If so, import it without --share and --collection, and edit its lines"
                                    + " to send them elsewhere. If they are plain records, give --key.")
                            .formatted(file.name()));
        }
        UnaryOperator<String> require = name -> Destination.find(names, name)
                .orElseThrow(() -> new IllegalArgumentException(
                        "No record of %s has the field '%s'. Nothing was imported.".formatted(file.name(), name)));
        destination = new Destination(file, options, List.copyOf(names), require);
        if (options.key().isEmpty() && Destination.find(names, "key").isEmpty()) {
            // The order of a record's fields means nothing, so the first is no key.
            throw new IllegalArgumentException("Say which field of %s is the key, as in --key '%s'."
                    .formatted(file.name(), names.iterator().next()));
        }
        options.types()
                .forEach((name, type) -> typed.computeIfAbsent(require.apply(name), field -> new CsvColumn(field, 0))
                        .setType(type));
    }

    @Override
    public void forEach(Consumer<EntrySource.Line> action) throws IOException {
        // The length only sizes the chunks that are decoded together.
        read((line, record) ->
                action.accept(new EntrySource.Line(line, 32 * (1 + record.size()), () -> toEntry(record))));
    }

    private void read(BiConsumer<Long, JsonNode> visitor) throws IOException {
        try (JsonParser parser =
                JSON.createParser(escapes == Dialect.Escapes.BACKSLASH ? new CopiedJson(file.open()) : file.open())) {
            boolean isArray = parser.nextToken() == JsonToken.START_ARRAY;
            for (JsonToken next = isArray ? parser.nextToken() : parser.currentToken();
                    next != null;
                    next = parser.nextToken()) {
                long line = parser.currentTokenLocation().getLineNr();
                if (next == JsonToken.START_OBJECT) {
                    visitor.accept(line, JSON.readTree(parser));
                } else if (!isArray || next != JsonToken.END_ARRAY) {
                    throw file.badLine(line, "each record must be a JSON object");
                }
            }
        } catch (JsonProcessingException malformed) {
            long line = malformed.getLocation() == null
                    ? 1
                    : malformed.getLocation().getLineNr();
            if (malformed.getOriginalMessage().contains("code 0)")) {
                file.requireText(line, "\0");
            }
            throw file.badLine(line, "this is not JSON. " + JsonLines.describe(malformed));
        }
    }

    private JsonEntry toEntry(JsonNode record) {
        ObjectNode fields = NODES.objectNode();
        for (Map.Entry<String, JsonNode> field : record.properties()) {
            CsvColumn type = typed.get(field.getKey());
            JsonNode value = field.getValue();
            if (type != null && type.isNumeric() && value.asText().contains(",")) {
                throw new IllegalArgumentException(
                        "the comma in '%.60s' may be a decimal mark, or group digits. Write the number as JSON does, or give --type '%s=text'"
                                .formatted(value.asText(), type.name));
            }
            value = type != null && value.isValueNode() && !value.isNull()
                    ? type.valueOf(value.asText())
                    : plain(value);
            if (value != null && !value.isNull()) {
                fields.set(field.getKey(), value);
            }
        }
        return destination.toEntry(fields, name -> fields.path(name).asText());
    }

    /** Keeps the digits that a float would lose, and reads the forms of MongoDB's export. */
    static JsonNode plain(JsonNode value) {
        if (value.isBigDecimal()) {
            return CsvColumn.fitsAFloat(value.decimalValue())
                    ? NODES.numberNode(value.doubleValue())
                    : NODES.objectNode().put("$decimal", value.decimalValue().toString());
        } else if (value.isArray()) {
            ArrayNode elements = NODES.arrayNode();
            value.forEach(element -> elements.add(plain(element)));
            return elements;
        } else if (value.size() == 1 && value.path("$oid").isTextual()) {
            return value.path("$oid");
        } else if (value.size() == 1 && value.path("$date").isTextual()) {
            return NODES.objectNode().set("$instant", value.path("$date"));
        } else if (value.size() == 1 && value.path("$date").has("$numberLong")) {
            long millis = Long.parseLong(value.at("/$date/$numberLong").asText());
            return NODES.objectNode()
                    .put("$instant", Instant.ofEpochMilli(millis).toString());
        } else if (value.size() == 1 && value.has("$numberLong")) {
            return NODES.objectNode().set("$integer", value.path("$numberLong"));
        } else if (value.size() == 1 && value.has("$numberDecimal")) {
            return NODES.objectNode().set("$decimal", value.path("$numberDecimal"));
        } else if (value.isObject()) {
            ObjectNode fields = NODES.objectNode();
            value.properties().forEach(field -> fields.set(field.getKey(), plain(field.getValue())));
            return fields;
        }
        return value;
    }

    @Override
    public void addTo(Plan plan) {
        destination.addTo(plan);
        if (escapes != null) {
            plan.option("--escapes", escapes);
        }
        typed.values().forEach(column -> column.addTo(plan));
    }

    @Override
    public List<String> keyNames() {
        return destination.key();
    }
}
