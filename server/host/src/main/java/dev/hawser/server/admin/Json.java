package dev.hawser.server.admin;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Refusal;

/** Turns records into JSON and back. Its first use loads many classes, so it is kept off loops that must stay quick. */
public final class Json {
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .addMixIn(Key.class, KeyAsBytes.class);

    private Json() {}

    /** Lends its annotations to {@link Key}. */
    abstract static class KeyAsBytes {
        @JsonCreator
        static Key wrap(byte[] bytes) {
            return Key.wrap(bytes);
        }

        @JsonValue
        abstract byte[] bytes();
    }

    public static String write(Object value) {
        try {
            return MAPPER.writeValueAsString(value);
        } catch (JsonProcessingException impossible) {
            throw new AssertionError(impossible);
        }
    }

    /** Reads a value, or throws a {@link Refusal}. */
    public static <T> T read(String json, Class<T> type) {
        try {
            T value = MAPPER.readValue(json, type);
            Refusal.unless(value != null, "expected a JSON object, not null");
            return value;
        } catch (JsonProcessingException malformed) {
            throw new Refusal(Problem.Code.INVALID, "cannot read the JSON: " + malformed.getOriginalMessage());
        }
    }
}
