package dev.hawser.client.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.hawser.Ref;
import dev.hawser.client.collections.StoredMap;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Holds this client to the published examples, which were not made by it. */
class VectorsTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final Ref<Place> SLOT =
            new StoredMap<>(new ShareIdentity("yard/A", 0), "slots", String.class, Place.class).ref("A-12-3");

    enum Status {
        LOADED
    }

    record Place(int row, String block) {}

    record Nothing(@Nullable String absent) {}

    record Container(
            String number,
            Ref<Place> slot,
            int weightKg,
            List<String> tags,
            @Nullable String note) {}

    /** Gives the generic types a declaration to be built from. */
    record Generics(
            List<String> list, Set<Long> set, Map<String, Integer> map, Ref<Place> ref, Optional<Long> optional) {}

    record Example(Codec codec, Object value) {}

    @Test
    void valuesHaveThePublishedBytes() throws IOException {
        Map<String, Example> examples = examples();
        for (JsonNode vector : vectors("values")) {
            String name = vector.get("name").asText();
            Example example = Objects.requireNonNull(examples.remove(name), name);
            byte[] bytes = HEX.parseHex(vector.get("hex").asText());

            assertThat(example.codec().encodeNullable(example.value())).as(name).isEqualTo(bytes);
            assertThat(example.codec().decodeNullable(Slice.of(bytes))).as(name).isEqualTo(example.value());
            assertThat(Json.ofObject(Fields.of("", bytes)))
                    .isEqualTo(vector.get("json").asText());
        }
        assertThat(examples).isEmpty();
    }

    @Test
    void objectsHaveThePublishedBytes() throws IOException {
        JsonNode vectors = vectors("objects");
        assertThat(vectors).hasSize(3);
        assertObject(vectors.get(0), String.class, "hello");
        assertObject(vectors.get(1), Nothing.class, new Nothing(null));
        assertObject(vectors.get(2), Container.class, new Container("MSKU1", SLOT, 21_000, List.of(), null));
    }

    @Test
    void keysHaveThePublishedBytesAndKeepTheirOrder() throws IOException {
        Map<String, Key> lastByCollection = new HashMap<>();
        for (JsonNode vector : vectors("keys")) {
            String kindName = vector.get("kind").asText().replaceAll("[A-Z]", "_$0");
            CollectionKind kind = CollectionKind.valueOf(kindName.toUpperCase(Locale.ROOT));
            CollectionKey collection = CollectionKey.of(vector.get("collection").asText(), kind);
            Object key = vector.get("key").isArray()
                    ? tupleOf(vector.get("key"))
                    : kind.keyType().parse(vector.get("key").asText());
            Key stored = collection.keyOf(key);

            assertThat(HEX.formatHex(stored.bytes()))
                    .isEqualTo(vector.get("hex").asText());
            assertThat(collection.entryOf(stored)).isEqualTo(key);
            assertThat(stored).isGreaterThan(lastByCollection.getOrDefault(collection.name(), Key.EMPTY));
            lastByCollection.put(collection.name(), stored);
        }
        assertThat(lastByCollection).hasSize(CollectionKind.values().length);
    }

    private static List<Object> tupleOf(JsonNode parts) {
        List<Object> tuple = new ArrayList<>();
        for (JsonNode part : parts) {
            if (part.isObject()) {
                tuple.add(UUID.fromString(part.get("uuid").asText()));
            } else {
                tuple.add(part.isNumber() ? part.asLong() : part.asText());
            }
        }
        return tuple;
    }

    private static <T> void assertObject(JsonNode vector, Class<T> type, T value) {
        byte[] bytes = HEX.parseHex(vector.get("hex").asText());
        assertThat(ObjectMapper.of(type).encode(value)).isEqualTo(bytes);
        assertThat(ObjectMapper.of(type).decode(bytes)).isEqualTo(value);
        assertThat(Json.ofObject(bytes)).isEqualTo(vector.get("json").asText());
    }

    private static JsonNode vectors(String section) throws IOException {
        return new JsonMapper()
                .readTree(Path.of("../../docs/object-vectors.json").toFile())
                .get(section);
    }

    private static Map<String, Example> examples() {
        return new HashMap<>(Map.ofEntries(
                generic("null", "optional", Optional.empty()),
                plain("false", false),
                plain("true", true),
                plain("zero", (byte) 0),
                plain("minus one", (short) -1),
                plain("300", 300),
                plain("largest integer", Long.MAX_VALUE),
                plain("smallest integer", Long.MIN_VALUE),
                plain("fraction", 1.5f),
                plain("whole float", 3.0),
                plain("negative zero", -0.0),
                plain("largest safe float", 0x1p53 - 1),
                plain("first unsafe float", 0x1p53),
                plain("not a number", Double.NaN),
                plain("infinity", Double.POSITIVE_INFINITY),
                plain("empty string", ""),
                plain("unicode", "Å\"⚓🚢"),
                plain("enum", Status.LOADED),
                plain("date", LocalDate.of(2027, 1, 4)),
                plain("bytes", new byte[] {0, -1, 16}),
                generic("empty list", "list", List.of()),
                generic("list", "list", Arrays.asList("b", null, "a")),
                generic("set", "set", Set.of(1L, -1L, 64L, 0L)),
                generic("map", "map", Map.of("b", 2, "aa", 1)),
                plain("record", new Place(12, "A")),
                plain("uuid", UUID.fromString("123e4567-e89b-12d3-a456-426614174000")),
                plain("instant", Instant.parse("2027-01-15T08:00:00.005Z")),
                plain("instant before 1970", Instant.ofEpochMilli(-500)),
                plain("duration", Duration.ofSeconds(90)),
                plain("decimal", new BigDecimal("-12.50")),
                generic("reference", "ref", SLOT),
                generic(
                        "reference into a later generation",
                        "ref",
                        new StoredMap<>(new ShareIdentity("yard/A", 300), "slots", String.class, Place.class)
                                .ref("A-12-3"))));
    }

    private static Map.Entry<String, Example> plain(String name, Object value) {
        return Map.entry(name, new Example(Codecs.of(value.getClass()), value));
    }

    private static Map.Entry<String, Example> generic(String name, String component, Object value) {
        Codec codec = ((RecordCodec) Codecs.of(Generics.class))
                .components().stream()
                        .filter(candidate -> candidate.name().equals(component))
                        .findAny()
                        .orElseThrow()
                        .codec();
        return Map.entry(name, new Example(codec, value));
    }
}
