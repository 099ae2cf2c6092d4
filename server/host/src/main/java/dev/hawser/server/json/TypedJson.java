package dev.hawser.server.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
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
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Turns stored objects and keys into JSON and back. A kind of value that JSON lacks is an object with one member, such as {@code $instant}.
 * JSON that stands for no value is refused with an {@link IllegalArgumentException} that is worded for the user.
 */
public final class TypedJson {
    /** The generation of a reference that was read, and that means whichever share has its name. The caller must replace it. */
    public static final long CURRENT_GENERATION = Long.MAX_VALUE;

    /** No share has this generation, and all clients can read it. */
    public static final long DELETED_GENERATION = (1L << 53) - 1;

    /** So much longer can a generation make a reference, with the lengths of both. */
    static final int MOST_GENERATION_BYTES = 12;

    private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    /** A map takes three levels of JSON, and the library reads a thousand. */
    public static final int MAX_DEPTH = 200;

    /** A list that takes more is far too long for a key, and is refused before it is split. */
    private static final int MAX_TUPLE_BYTES = 16 * Key.MAX_BYTES;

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

    /**
     * Shows an object, as a node that can be written but not looked into. One that would not come back with the same bytes, as no client would
     * have written it, is shown as those.
     */
    public JsonNode ofObject(byte[] object) {
        try {
            List<Reference> references = new ArrayList<>(0);
            Slice plain = Fields.find(object, "");
            Slice value = plain != null ? plain : Slice.of(Tag.RECORD.with(object));
            JsonNode json = print(value, reference -> {
                references.add(reference);
                return placeOf(reference).put("generation", reference.generation());
            });
            if (!Tag.NULL.marks(value) && Arrays.equals(toObject(json), object)) {
                JsonNode shown = references.isEmpty() ? json : print(value, withGenerations(references));
                if (object.length + (long) MOST_GENERATION_BYTES * references.size() > Fields.MAX_OBJECT_BYTES) {
                    // The marks of dead references may make it too large.
                    var unused = toObject(shown);
                }
                return shown;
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
    private Function<Reference, ObjectNode> withGenerations(List<Reference> references) {
        Map<Reference, Long> marks = new HashMap<>();
        Map<Reference, Long> lastMarks = new HashMap<>();
        // In this order, references that have been imported get the marks that they have.
        references.sort(Comparator.comparingLong(reference -> -reference.generation()));
        for (Reference reference : references) {
            if (generations.applyAsLong(reference) == DELETED_GENERATION && !marks.containsKey(reference)) {
                var place = new Reference(reference.share(), 0, reference.key());
                marks.put(reference, lastMarks.merge(place, DELETED_GENERATION, (last, first) -> last - 1));
            }
        }
        return reference -> {
            ObjectNode json = placeOf(reference);
            Long mark = marks.get(reference);
            if (mark != null) {
                return (mark == DELETED_GENERATION ? json : json.put("generation", mark)).put("deleted", true);
            }
            return generations.applyAsLong(reference) == CURRENT_GENERATION
                    ? json
                    : json.put("generation", reference.generation());
        };
    }

    private static JsonNode print(Slice value, Function<Reference, ObjectNode> show) {
        return JsonOutline.ofText(ValuePrinter.textOf(value, leaf -> ofLeaf(leaf, show)));
    }

    private static JsonNode ofLeaf(Slice value, Function<Reference, ObjectNode> show) {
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
            case REF -> NODES.objectNode().set("$ref", show.apply(Reference.decode(value)));
            case LIST, SET, MAP, RECORD -> throw new IllegalStateException("a " + tag + " has parts");
        };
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

    private static ObjectNode placeOf(Reference reference) {
        CollectionKey map = CollectionKey.owning(reference.key());
        if (map == null) {
            throw new MalformedException("a reference names no map");
        }
        ObjectNode json = NODES.objectNode().put("share", reference.share()).put("collection", map.name());
        return json.set("key", ofKey(map.entryOf(reference.key())));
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

    /** The object may pass the limit until the caller has replaced each {@link #CURRENT_GENERATION}. */
    public static byte[] toObject(JsonNode json) {
        require(!json.isNull(), "a whole value cannot be null. Delete the entry, or leave it out");
        byte[] object = ValueEncoder.toObject(json);
        byte[] shortest = object.length <= Fields.MAX_OBJECT_BYTES
                ? object
                : Reference.replaceAll(
                        object,
                        reference -> reference.generation() == CURRENT_GENERATION
                                ? new Reference(reference.share(), 0, reference.key())
                                : reference);
        try {
            Fields.check(shortest, false);
        } catch (MalformedException breach) {
            throw new IllegalArgumentException(
                    shortest.length > Fields.MAX_OBJECT_BYTES ? ValueEncoder.TOO_LARGE : breach.getMessage(), breach);
        }
        return object;
    }

    public static byte[] toValue(JsonNode json) {
        return ValueEncoder.toValue(json);
    }

    /** Tells whether an object with only this member is no record. The field that names a sealed type's record may be its only one. */
    static boolean namesAType(String member) {
        return member.startsWith("$") && !member.equals("$type");
    }

    /** Encodes a value that has a type, and no parts. */
    static byte[] toTyped(String type, JsonNode json) {
        return switch (type) {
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
        Slice value = Slice.of(toValue(json));
        if (!Tag.LIST.marks(value)) {
            return toKeyPart(value);
        }
        require(value.length() <= MAX_TUPLE_BYTES, "a key may take " + Key.MAX_BYTES + " bytes at most");
        return Values.toParts(Tag.LIST, value).stream()
                .map(TypedJson::toKeyPart)
                .toList();
    }

    private static Object toKeyPart(Slice value) {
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

    public static long toLong(JsonNode json) {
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
