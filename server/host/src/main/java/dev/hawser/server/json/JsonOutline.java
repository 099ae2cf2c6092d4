package dev.hawser.server.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Set;

/**
 * Reads JSON into a tree in which each part with a user's data stays text, if it is composite or a fraction. A whole tree can take thirty
 * times the room of its text, and would round numbers.
 */
public final class JsonOutline {
    /** The largest commit has 10,000 writes of seven nodes each, and as many conditions of six. */
    private static final int MAX_NODES = 140_000;

    /** The members of a request that hold data. Inside them, these names mean nothing. */
    private static final Set<String> DATA =
            Set.of("key", "value", "knows", "set", "add", "max", "min", "onlyIf", "atLeast", "atMost");

    private static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build());

    private final JsonParser in;
    private int nodes;

    private JsonOutline(JsonParser in) {
        this.in = in;
    }

    /** Reads a whole text, or throws an {@link IllegalArgumentException} that is worded for the user. */
    public static JsonNode parse(byte[] json) {
        return parse(json, false);
    }

    /** Does the same for a text that is itself a key or a value. */
    public static JsonNode parseValue(byte[] json) {
        return parse(json, true);
    }

    /** Reads a short text as a whole tree. */
    public static JsonNode parseTree(String json) {
        try {
            return JSON.readTree(json);
        } catch (IOException unreadable) {
            throw notJson(unreadable);
        }
    }

    private static JsonNode parse(byte[] json, boolean isValue) {
        // A factory that checks UTF-8 also keeps thousands of the names that it has read, so none is used twice.
        JsonFactory factory = JsonFactory.builder()
                .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                .build();
        try (JsonParser in = factory.createParser(json)) {
            JsonNode outline = in.nextToken() == null ? JSON.missingNode() : new JsonOutline(in).node(isValue);
            if (in.nextToken() != null) {
                throw new JsonParseException(in, "Trailing token found after the value");
            }
            return outline;
        } catch (IOException unreadable) {
            throw notJson(unreadable);
        }
    }

    static IllegalArgumentException notJson(IOException unreadable) {
        String flaw = unreadable instanceof JsonProcessingException known
                ? known.getOriginalMessage()
                : unreadable.getMessage();
        return new IllegalArgumentException("this is not JSON: " + flaw, unreadable);
    }

    static JsonParseException duplicate(JsonParser in, String name) {
        return new JsonParseException(in, "Duplicate field '%.200s'".formatted(name));
    }

    /** Reads the value that begins at the current token. */
    static JsonNode read(JsonParser in) throws IOException {
        return new JsonOutline(in).node(false);
    }

    /** Returns a node that stands for the JSON, and is written as that. */
    static JsonNode ofText(String json) {
        return new POJONode(new RawValue(json));
    }

    /** Takes a key or a value, as a whole tree or as text. */
    static JsonParser tokensOf(JsonNode json) throws IOException {
        return json instanceof POJONode kept && kept.getPojo() instanceof RawValue text
                ? Fractions.checkedIn(JSON.createParser((String) text.rawValue()))
                : json.traverse();
    }

    private JsonNode node(boolean isValue) throws IOException {
        TypedJson.require(++nodes <= MAX_NODES, "this has too many parts. A commit may have 10000 writes at most");
        if (isValue && in.currentToken().isStructStart()) {
            return ofText(text());
        } else if (isValue && in.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
            return ofText(in.getText());
        } else if (in.hasToken(JsonToken.START_ARRAY)) {
            ArrayNode array = JSON.createArrayNode();
            while (in.nextToken() != JsonToken.END_ARRAY) {
                array.add(node(false));
            }
            return array;
        } else if (in.hasToken(JsonToken.START_OBJECT)) {
            ObjectNode object = JSON.createObjectNode();
            while (in.nextToken() == JsonToken.FIELD_NAME) {
                String name = in.currentName();
                in.nextToken();
                if (object.replace(name, node(DATA.contains(name))) != null) {
                    throw duplicate(in, name);
                }
            }
            return object;
        }
        return in.hasToken(JsonToken.VALUE_STRING) ? TextNode.valueOf(in.getText()) : JSON.readTree(in);
    }

    private String text() throws IOException {
        var text = new ByteArrayOutputStream();
        try (JsonGenerator out = JSON.createGenerator(text)) {
            out.copyCurrentEvent(in);
            while (!out.getOutputContext().inRoot()) {
                if (in.nextToken().isNumeric()) {
                    out.writeNumber(in.getText());
                } else {
                    out.copyCurrentEvent(in);
                }
            }
        }
        return text.toString(StandardCharsets.UTF_8);
    }
}
