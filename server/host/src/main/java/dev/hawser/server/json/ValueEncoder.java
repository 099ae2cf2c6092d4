package dev.hawser.server.json;

import static dev.hawser.server.json.TypedJson.require;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Reference;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * Encodes JSON token by token, with no tree between. Each part is told how many bytes are left of the largest object, so that a value which
 * is too large is refused before it has taken more room than that.
 */
final class ValueEncoder {
    static final String TOO_LARGE = "the value takes more than 1 MiB";

    private static final String NO_PAIR = "$map takes pairs, as in [[key, value]]";

    /** Only an object with one member can name a type. A first pass finds those, and numbers all objects as they begin. */
    private final BitSet hasOneMember = new BitSet();

    private final JsonParser in;
    private int objectsSurveyed;
    private int objectsBegun;

    /** What the marks for generations that are still to be found take. A real one may take nothing. */
    private int markBytes;

    private interface Step {
        byte[] take(ValueEncoder encoder) throws IOException;
    }

    private ValueEncoder(JsonParser tokens) {
        in = new JsonParserDelegate(tokens) {
            @Override
            public JsonToken nextToken() throws IOException {
                JsonToken next = super.nextToken();
                objectsBegun += next == JsonToken.START_OBJECT ? 1 : 0;
                return next;
            }
        };
    }

    static byte[] toValue(JsonNode json) {
        return encode(json, encoder -> encoder.value(Fields.MAX_OBJECT_BYTES));
    }

    /** The caller must check the object's form. */
    static byte[] toObject(JsonNode json) {
        return encode(json, ValueEncoder::wholeObject);
    }

    private static byte[] encode(JsonNode json, Step step) {
        try (JsonParser ahead = JsonOutline.tokensOf(json);
                JsonParser in = JsonOutline.tokensOf(json)) {
            var encoder = new ValueEncoder(in);
            ahead.nextToken();
            encoder.survey(ahead);
            encoder.in.nextToken();
            return step.take(encoder);
        } catch (IOException unreadable) {
            throw JsonOutline.notJson(unreadable);
        }
    }

    private void survey(JsonParser ahead) throws IOException {
        if (ahead.hasToken(JsonToken.START_ARRAY)) {
            while (ahead.nextToken() != JsonToken.END_ARRAY) {
                survey(ahead);
            }
        } else if (ahead.hasToken(JsonToken.START_OBJECT)) {
            int number = objectsSurveyed++;
            int members = 0;
            for (; ahead.nextFieldName() != null; members++) {
                ahead.nextToken();
                survey(ahead);
            }
            hasOneMember.set(number, members == 1);
        }
    }

    private byte[] wholeObject() throws IOException {
        if (!in.hasToken(JsonToken.START_OBJECT)) {
            return Fields.of("", value(Fields.MAX_OBJECT_BYTES));
        }
        boolean isTyped = beginObject();
        if (isTyped && in.currentName().equals("$object")) {
            in.nextToken();
            return Base64.getDecoder().decode(TypedJson.textIn(member("$object"), "$object"));
        }
        byte[] value = isTyped ? typed(Fields.MAX_OBJECT_BYTES) : record(Fields.MAX_OBJECT_BYTES);
        byte[] fields = Arrays.copyOfRange(value, 1, value.length);
        return Tag.RECORD.marks(Slice.of(value)) && Fields.find(fields, "") == null ? fields : Fields.of("", value);
    }

    private byte[] value(int roomBytes) throws IOException {
        return switch (in.currentToken()) {
            case VALUE_STRING -> Values.ofString(in.getText());
            case VALUE_TRUE, VALUE_FALSE -> Values.ofBoolean(in.getBooleanValue());
            case VALUE_NUMBER_INT ->
                in.getBigIntegerValue().bitLength() < Long.SIZE
                        ? Values.ofLong(in.getLongValue())
                        : Values.ofDecimal(in.getDecimalValue());
            case VALUE_NUMBER_FLOAT -> Values.ofDouble(in.getDoubleValue());
            case START_ARRAY -> list(roomBytes);
            case START_OBJECT -> beginObject() ? typed(roomBytes) : record(roomBytes);
            case VALUE_NULL, NOT_AVAILABLE -> Values.NULL;
            default -> throw new IllegalArgumentException("a value has a part that does not belong there");
        };
    }

    /** Moves to the object's first name or its end, and tells whether it names a type. */
    private boolean beginObject() throws IOException {
        in.nextToken();
        return hasOneMember.get(objectsBegun - 1) && TypedJson.namesAType(in.currentName());
    }

    private byte[] typed(int roomBytes) throws IOException {
        String type = in.currentName();
        in.nextToken();
        byte[] value = switch (type) {
            case "$set", "$map" -> {
                require(in.hasToken(JsonToken.START_ARRAY), "$set and $map take an array");
                yield type.equals("$set") ? set(roomBytes) : map(roomBytes);
            }
            case "$record" -> {
                require(in.hasToken(JsonToken.START_OBJECT), "$record takes an object");
                beginObject();
                yield record(roomBytes);
            }
            default -> TypedJson.toTyped(type, member(type));
        };
        if (type.equals("$ref") && Reference.decode(Slice.of(value)).generation() == TypedJson.CURRENT_GENERATION) {
            markBytes += TypedJson.MOST_GENERATION_BYTES;
        }
        in.nextToken();
        return value;
    }

    /** Returns the current value as the only member of a tree. */
    private JsonNode member(String name) throws IOException {
        return JsonNodeFactory.instance.objectNode().set(name, JsonOutline.read(in));
    }

    private byte[] list(int roomBytes) throws IOException {
        ByteWriter out = Tag.LIST.start(0);
        while (in.nextToken() != JsonToken.END_ARRAY) {
            out.writeBytes(value(roomBytes - out.size()));
            require(out.size() <= roomBytes + markBytes, TOO_LARGE);
        }
        return out.toArray();
    }

    private byte[] set(int roomBytes) throws IOException {
        Set<byte[]> elements = new TreeSet<>(Arrays::compareUnsigned);
        for (int leftBytes = roomBytes; in.nextToken() != JsonToken.END_ARRAY; ) {
            byte[] element = value(leftBytes);
            leftBytes = elements.add(element) ? leftAfter(leftBytes, element) : leftBytes;
        }
        return Values.ofParts(Tag.SET, elements);
    }

    private byte[] map(int roomBytes) throws IOException {
        NavigableMap<byte[], byte[]> pairs = Values.newPairs();
        for (int leftBytes = roomBytes; in.nextToken() != JsonToken.END_ARRAY; ) {
            require(in.hasToken(JsonToken.START_ARRAY) && in.nextToken() != JsonToken.END_ARRAY, NO_PAIR);
            byte[] key = value(leftBytes);
            require(in.nextToken() != JsonToken.END_ARRAY, NO_PAIR);
            byte[] value = value(leftBytes);
            require(in.nextToken() == JsonToken.END_ARRAY, NO_PAIR);
            require(pairs.put(key, value) == null, "two pairs of a $map have the same key");
            leftBytes = leftAfter(leftAfter(leftBytes, key), value);
        }
        return Values.ofPairs(Tag.MAP, pairs);
    }

    private byte[] record(int roomBytes) throws IOException {
        NavigableMap<byte[], byte[]> fields = Values.newPairs();
        for (int leftBytes = roomBytes; in.hasToken(JsonToken.FIELD_NAME); in.nextToken()) {
            String text = in.currentName();
            byte[] name = Values.utf8(text);
            in.nextToken();
            byte[] value = value(leftBytes);
            if (fields.put(name, value) != null) {
                throw JsonOutline.duplicate(in, text);
            }
            leftBytes = leftAfter(leftAfter(leftBytes, name), value);
        }
        return Values.ofPairs(Tag.RECORD, fields);
    }

    private int leftAfter(int roomBytes, byte[] part) {
        int leftBytes = roomBytes - Values.bytesWithLength(part);
        require(leftBytes + markBytes >= 0, TOO_LARGE);
        return leftBytes;
    }
}
