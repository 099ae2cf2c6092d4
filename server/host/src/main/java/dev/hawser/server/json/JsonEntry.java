package dev.hawser.server.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KeyType;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One line of an export: an object with its share, collection and key, or else only a share.
 *
 * @param collection null if the key follows no collection's rules, or there is no key
 * @param key for an item of a queue only the queue's prefix, as its place among the lines says the rest
 */
@SuppressWarnings("ArrayRecordComponent")
public record JsonEntry(
        String share,
        @Nullable CollectionKey collection,
        @Nullable Key key,
        byte[] object) {
    private static final List<String> KEYED = List.of("share", "collection", "kind", "key", "value");
    private static final List<String> KEYLESS = List.of("share", "collection", "kind", "value");

    /** Returns the line for an object, which must not be a part of a list's order. */
    public static ObjectNode toJson(String share, Key key, byte[] object, TypedJson values) {
        ObjectNode line = JsonNodeFactory.instance.objectNode().put("share", share);
        CollectionKey collection = CollectionKey.owning(key);
        if (collection == null || !keepsTheRules(collection, key, object)) {
            line.put("kind", "raw").put("key", TypedJson.base64(key.bytes()));
            return line.set("value", values.ofObject(object));
        }
        CollectionKind kind = collection.kind();
        boolean isMap = kind == CollectionKind.mapOf(kind.keyType());
        line.put("collection", collection.name())
                .put("kind", isMap ? "map" : kind.isSet() ? "set" : kind.name().toLowerCase(Locale.ROOT));
        if (kind != CollectionKind.COUNTER && kind != CollectionKind.QUEUE) {
            line.set("key", TypedJson.ofKey(collection.entryOf(key)));
        }
        return kind.isSet()
                ? line
                : line.set(
                        "value",
                        kind == CollectionKind.COUNTER
                                ? TypedJson.ofLong(Counter.valueOf(object))
                                : values.ofObject(object));
    }

    private static boolean keepsTheRules(CollectionKey collection, Key key, byte[] object) {
        try {
            CollectionKey named = CollectionKey.of(collection.name(), collection.kind());
            return switch (collection.kind()) {
                case COUNTER ->
                    key.equals(named.prefix()) && Arrays.equals(object, Counter.holding(Counter.valueOf(object)));
                case QUEUE -> named.range().contains(key);
                default ->
                    named.keyOf(collection.entryOf(key)).equals(key)
                            && (object.length == 0 || !collection.kind().isSet());
            };
        } catch (MalformedException | IllegalArgumentException breach) {
            return false;
        }
    }

    /** Reads a line, or throws an {@link IllegalArgumentException} that is worded for the user. */
    public static JsonEntry of(JsonNode line) {
        TypedJson.require(line.isObject(), "each line must be one JSON object");
        String share = TypedJson.textIn(line, "share");
        if (line.size() == 1) {
            return new JsonEntry(share, null, null, Fields.NONE);
        }
        String kind = line.has("kind") ? TypedJson.textIn(line, "kind") : "map";
        TypedJson.requireOnly(line, kind.equals("counter") || kind.equals("queue") ? KEYLESS : KEYED);
        TypedJson.require(
                line.has("value") != kind.equals("set"),
                kind.equals("set") ? "a set's element has a \"key\", and no \"value\"" : "\"value\" is missing");
        JsonNode value = line.path("value");
        return switch (kind) {
            case "map" -> keyed(line, CollectionKind::mapOf, TypedJson.toObject(value));
            case "set" -> keyed(line, CollectionKind::setOf, Fields.NONE);
            case "list" -> keyed(line, type -> CollectionKind.LIST, TypedJson.toObject(value));
            case "queue" -> keyless(line, CollectionKind.QUEUE, TypedJson.toObject(value));
            case "counter" -> keyless(line, CollectionKind.COUNTER, Counter.holding(TypedJson.toLong(value)));
            case "raw" -> {
                Key key = Key.wrap(Base64.getDecoder().decode(TypedJson.textIn(line, "key")));
                TypedJson.require(key.length() <= Key.MAX_BYTES && !key.isReserved(), "no object can have this key");
                yield new JsonEntry(share, null, key, TypedJson.toObject(value));
            }
            default -> throw new IllegalArgumentException("\"kind\" must be map, set, counter, queue or list");
        };
    }

    /** Reads where an entry is: a line without its value. */
    public static JsonEntry ofPlace(JsonNode place) {
        String kind = place.has("kind") ? TypedJson.textIn(place, "kind") : "map";
        TypedJson.requireOnly(place, KEYED.subList(0, KEYED.indexOf(kind.equals("counter") ? "key" : "value")));
        return switch (kind) {
            case "map" -> keyed(place, CollectionKind::mapOf, Fields.NONE);
            case "set" -> keyed(place, CollectionKind::setOf, Fields.NONE);
            case "list" -> keyed(place, type -> CollectionKind.LIST, Fields.NONE);
            case "counter" -> keyless(place, CollectionKind.COUNTER, Fields.NONE);
            default -> throw new IllegalArgumentException("\"kind\" must be map, set, counter or list");
        };
    }

    private static JsonEntry keyed(JsonNode line, Function<KeyType, CollectionKind> kinds, byte[] object) {
        Object key = TypedJson.toKey(line.path("key"));
        KeyType type = TypedJson.typeOfKey(key);
        CollectionKey collection = CollectionKey.of(TypedJson.textIn(line, "collection"), kinds.apply(type));
        TypedJson.require(collection.kind().keyType() == type, "the key of a list's element must be a string");
        return new JsonEntry(TypedJson.textIn(line, "share"), collection, collection.keyOf(key), object);
    }

    private static JsonEntry keyless(JsonNode line, CollectionKind kind, byte[] object) {
        CollectionKey collection = CollectionKey.of(TypedJson.textIn(line, "collection"), kind);
        return new JsonEntry(TypedJson.textIn(line, "share"), collection, collection.prefix(), object);
    }
}
