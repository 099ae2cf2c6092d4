package dev.hawser.server.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KeyType;
import dev.hawser.kernel.values.Reference;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns stored objects and keys into JSON and back. A kind of value that JSON lacks is an object with one member, such as {@code $instant}.
 * JSON that stands for no value is refused with an {@link IllegalArgumentException} that is worded for the user.
 */
public final class TypedJson {
    /** The generation of a reference that was read, and that means whichever share has its name. The caller must replace it. */
    public static final long CURRENT_GENERATION = Long.MAX_VALUE;

    /** No share has this generation, and all clients can read it. */
    public static final long DELETED_GENERATION = (1L << 53) - 1;

    private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    /** A map takes three levels of JSON, and the library reads a thousand. */
    public static final int MAX_DEPTH = 200;

    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final DateTimeFormatter WITH_OFFSET = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private final ToLongFunction<Reference> generations;

    /** The function says how to show a reference: as one of the two constants, or with its own generation. */
    public TypedJson(ToLongFunction<Reference> generations) {
        this.generations = generations;
    }

    /** Shows an object. One that would not come back with the same bytes, as no client would have written it, is shown as those. */
    public JsonNode ofObject(byte[] object) {
        try {
            List<ObjectNode> references = new ArrayList<>(0);
            Slice plain = Fields.find(object, "");
            JsonNode json = ofValue(plain != null ? plain : Slice.of(Tag.RECORD.with(object)), 0, references);
            if (Arrays.equals(toObject(json), object)) {
                replaceGenerations(references);
                return json;
            }
        } catch (MalformedException | IllegalArgumentException unreadable) {
            // It is shown as bytes.
        }
        return typed("$object", base64(object));
    }

    /** Tells whether this is {@link #DELETED_GENERATION} or one of those below it, which keep dead references apart. No share has any. */
    public static boolean marksDeleted(long generation) {
        return DELETED_GENERATION / 2 < generation && generation <= DELETED_GENERATION;
    }

    /** Dead references that differ only in their generations must still differ, as they may be keys of one map. */
    private void replaceGenerations(List<ObjectNode> references) {
        Map<Reference, Long> marks = new HashMap<>();
        Map<Reference, Long> lastMarks = new HashMap<>();
        // In this order, references that have been imported get the marks that they have.
        references.sort(
                Comparator.comparingLong(json -> -json.path("generation").asLong()));
        for (ObjectNode json : references) {
            Reference reference = toReference(json);
            long generation = generations.applyAsLong(reference);
            if (generation == DELETED_GENERATION) {
                generation = marks.computeIfAbsent(
                        reference,
                        dead -> lastMarks.merge(
                                new Reference(dead.share(), 0, dead.key()),
                                DELETED_GENERATION,
                                (last, first) -> last - 1));
                json.put("generation", generation).put("deleted", true);
            }
            if (generation == DELETED_GENERATION || generation == CURRENT_GENERATION) {
                json.remove("generation");
            }
        }
    }

    private static JsonNode ofValue(Slice value, int depth, List<ObjectNode> references) {
        ByteReader.require(depth < MAX_DEPTH, "a value is nested too deeply");
        Tag tag = Tag.of(value);
        return switch (tag) {
            case NULL -> NODES.nullNode();
            case FALSE, TRUE -> NODES.booleanNode(tag == Tag.TRUE);
            case INTEGER -> ofLong(Values.toLong(value));
            case FLOAT -> ofDouble(Values.toDouble(value));
            case STRING -> NODES.textNode(Values.toString(value));
            case BYTES -> typed("$bytes", base64(Values.toBytes(value)));
            case UUID -> typed("$uuid", Values.toUuid(value));
            case INSTANT -> typed("$instant", Values.toInstant(value));
            case DURATION -> typed("$duration", Values.toDuration(value));
            case DECIMAL -> typed("$decimal", Values.text(tag.payload(value)));
            case REF -> ofReference(Reference.decode(value), references);
            case LIST, SET, MAP, RECORD -> ofParts(tag, Values.toParts(tag, value), depth + 1, references);
        };
    }

    private static JsonNode ofParts(Tag tag, List<Slice> parts, int depth, List<ObjectNode> references) {
        if (tag == Tag.RECORD) {
            ObjectNode record = NODES.objectNode();
            for (int i = 0; i < parts.size(); i += 2) {
                record.set(Values.text(parts.get(i)), ofValue(parts.get(i + 1), depth, references));
            }
            return typeOf(record) == null ? record : NODES.objectNode().set("$record", record);
        }
        ArrayNode elements = NODES.arrayNode();
        ArrayNode target = elements;
        for (int i = 0; i < parts.size(); i++) {
            target = tag == Tag.MAP && i % 2 == 0 ? elements.addArray() : target;
            target.add(ofValue(parts.get(i), depth, references));
        }
        return tag == Tag.LIST ? elements : NODES.objectNode().set(tag == Tag.SET ? "$set" : "$map", elements);
    }

    /** Many readers of JSON would round a larger number. */
    static JsonNode ofLong(long number) {
        return -MAX_SAFE_INTEGER <= number && number <= MAX_SAFE_INTEGER
                ? NODES.numberNode(number)
                : typed("$integer", number);
    }

    private static JsonNode ofDouble(double number) {
        return Double.isFinite(number) && number != Math.rint(number)
                ? NODES.numberNode(number)
                : typed("$float", number);
    }

    private static JsonNode ofReference(Reference reference, List<ObjectNode> references) {
        CollectionKey map = CollectionKey.owning(reference.key());
        if (map == null) {
            throw new MalformedException("a reference names no map");
        }
        ObjectNode json = NODES.objectNode().put("share", reference.share()).put("collection", map.name());
        json.set("key", ofKey(map.entryOf(reference.key())));
        references.add(json.put("generation", reference.generation()));
        return NODES.objectNode().set("$ref", json);
    }

    /** Takes what {@link KeyType#decode} gives. */
    public static JsonNode ofKey(Object key) {
        if (key instanceof List<?> tuple) {
            return NODES.arrayNode().addAll(tuple.stream().map(TypedJson::ofKey).toList());
        }
        return key instanceof Long number
                ? ofLong(number)
                : key instanceof String text ? NODES.textNode(text) : typed("$uuid", key);
    }

    static JsonNode typed(String type, Object text) {
        return NODES.objectNode().put(type, text.toString());
    }

    static String base64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    public static byte[] toObject(JsonNode json) {
        require(!json.isNull(), "a whole value cannot be null. Delete the entry, or leave it out");
        byte[] object = "$object".equals(typeOf(json))
                ? Base64.getDecoder().decode(textIn(json, "$object"))
                : asObject(toValue(json));
        try {
            Fields.check(object, false);
        } catch (MalformedException breach) {
            throw new IllegalArgumentException(
                    object.length > Fields.MAX_OBJECT_BYTES ? "the value takes more than 1 MiB" : breach.getMessage(),
                    breach);
        }
        return object;
    }

    private static byte[] asObject(byte[] value) {
        byte[] fields = Arrays.copyOfRange(value, 1, value.length);
        return Tag.RECORD.marks(Slice.of(value)) && Fields.find(fields, "") == null ? fields : Fields.of("", value);
    }

    public static byte[] toValue(JsonNode json) {
        String type = typeOf(json);
        if (type != null) {
            return toTyped(type, json);
        } else if (json.isIntegralNumber()) {
            return json.canConvertToLong() ? Values.ofLong(json.longValue()) : Values.ofDecimal(json.decimalValue());
        }
        return switch (json.getNodeType()) {
            case STRING -> Values.ofString(json.textValue());
            case BOOLEAN -> Values.ofBoolean(json.booleanValue());
            case NUMBER -> {
                require(
                        Double.isFinite(json.doubleValue()),
                        "a number is too large for a float. Write it as {\"$decimal\": \"...\"}");
                yield Values.ofDouble(json.doubleValue());
            }
            case ARRAY -> toElements(Tag.LIST, json);
            case OBJECT -> toRecord(json);
            default -> Values.NULL;
        };
    }

    /** The field that names a sealed type's record may be that record's only one. */
    private static @Nullable String typeOf(JsonNode json) {
        String name = json.isObject() && json.size() == 1 ? json.fieldNames().next() : "";
        return name.startsWith("$") && !name.equals("$type") ? name : null;
    }

    private static byte[] toTyped(String type, JsonNode json) {
        return switch (type) {
            case "$set" -> toElements(Tag.SET, json.get(type));
            case "$map" -> toElements(Tag.MAP, json.get(type));
            case "$record" -> toRecord(json.get(type));
            case "$ref" -> toReference(json.get(type)).encode();
            case "$integer" -> parsed(json, type, "42", text -> Values.ofLong(Long.parseLong(text)));
            case "$float" -> parsed(json, type, "NaN", text -> Values.ofDouble(Double.parseDouble(text)));
            case "$decimal" -> parsed(json, type, "12.50", text -> Values.ofDecimal(new BigDecimal(text)));
            case "$bytes" ->
                parsed(
                        json,
                        type,
                        "AQID",
                        text -> Tag.BYTES.with(Base64.getDecoder().decode(text)));
            case "$uuid" ->
                parsed(json, type, "123e4567-e89b-12d3-a456-426614174000", text -> Values.ofUuid(toUuid(text)));
            case "$instant" -> parsed(json, type, "2027-01-08T13:05:00Z", text -> Values.ofInstant(toInstant(text)));
            case "$duration" -> parsed(json, type, "PT1H30M", text -> Values.ofDuration(Duration.parse(text)));
            default ->
                throw new IllegalArgumentException(
                        "%s is no type. For a record with that field, write {\"$record\": {...}}".formatted(type));
        };
    }

    /** Also takes what SQL and Python print, which has a space before the time, or an offset without a colon. */
    private static Instant toInstant(String text) {
        String iso = text.replace(' ', 'T');
        return iso.endsWith("Z") ? Instant.parse(iso) : WITH_OFFSET.parse(iso, Instant::from);
    }

    /** The JDK would take one that has been cut short. */
    private static UUID toUuid(String text) {
        UUID id = UUID.fromString(text);
        require(id.toString().equalsIgnoreCase(text), "it lacks digits");
        return id;
    }

    private static byte[] parsed(JsonNode json, String type, String example, Function<String, byte[]> parser) {
        String text = textIn(json, type);
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException | DateTimeException unreadable) {
            throw new IllegalArgumentException(
                    "'%.60s' is no %s, such as %s".formatted(text, type.substring(1), example), unreadable);
        }
    }

    private static byte[] toElements(Tag tag, JsonNode array) {
        require(array.isArray(), "$set and $map take an array");
        List<byte[]> parts = new ArrayList<>();
        Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        for (JsonNode element : array) {
            if (tag == Tag.MAP) {
                require(element.isArray() && element.size() == 2, "$map takes pairs, as in [[key, value]]");
                element.forEach(half -> parts.add(toValue(half)));
                require(keys.add(parts.get(parts.size() - 2)), "two pairs of a $map have the same key");
            } else {
                parts.add(toValue(element));
            }
        }
        return Values.ofUnsortedParts(tag, parts);
    }

    private static byte[] toRecord(JsonNode record) {
        require(record.isObject(), "$record takes an object");
        List<byte[]> parts = new ArrayList<>(2 * record.size());
        for (Map.Entry<String, JsonNode> field : record.properties()) {
            parts.add(Values.utf8(field.getKey()));
            parts.add(toValue(field.getValue()));
        }
        return Values.ofUnsortedParts(Tag.RECORD, parts);
    }

    private static Reference toReference(JsonNode json) {
        requireOnly(json, List.of("share", "collection", "key", "generation", "deleted"));
        long generation = json.has("generation") ? toLong(json.get("generation")) : CURRENT_GENERATION;
        require(generation >= 0, "a generation is not negative");
        Object key = toKey(json.path("key"));
        return new Reference(
                textIn(json, "share"),
                json.path("deleted").asBoolean() && !marksDeleted(generation) ? DELETED_GENERATION : generation,
                CollectionKey.of(textIn(json, "collection"), CollectionKind.mapOf(typeOfKey(key)))
                        .keyOf(key));
    }

    /** Returns what {@link KeyType#encode} takes. */
    public static Object toKey(JsonNode json) {
        return json.isArray() ? json.valueStream().map(TypedJson::toKeyPart).toList() : toKeyPart(json);
    }

    private static Object toKeyPart(JsonNode json) {
        Slice value = Slice.of(toValue(json));
        return switch (Tag.of(value)) {
            case STRING -> Values.toString(value);
            case INTEGER -> Values.toLong(value);
            case UUID -> Values.toUuid(value);
            default ->
                throw new IllegalArgumentException(
                        "\"key\" must be a string, an integer, a $uuid, or an array of those");
        };
    }

    public static KeyType typeOfKey(Object key) {
        return key instanceof String
                ? KeyType.STRING
                : key instanceof Long ? KeyType.INTEGER : key instanceof UUID ? KeyType.UUID : KeyType.TUPLE;
    }

    static long toLong(JsonNode json) {
        Slice value = Slice.of(toValue(json));
        require(Tag.INTEGER.marks(value), "a counter or a generation must be an integer");
        return Values.toLong(value);
    }

    public static String textIn(JsonNode json, String member) {
        if (!json.path(member).isTextual()) {
            throw new IllegalArgumentException(
                    '"' + member + (json.has(member) ? "\" must be a string" : "\" is missing"));
        }
        return json.get(member).textValue();
    }

    public static void requireOnly(JsonNode json, List<String> members) {
        json.fieldNames().forEachRemaining(name -> {
            if (!members.contains(name)) {
                throw new IllegalArgumentException(
                        "\"%s\" does not belong here, only %s".formatted(name, String.join(", ", members)));
            }
        });
    }

    public static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
