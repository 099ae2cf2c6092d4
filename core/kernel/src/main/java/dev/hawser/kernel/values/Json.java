package dev.hawser.kernel.values;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Fields;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/** Shows encoded values as JSON, for people. Kinds that JSON lacks become strings. */
public final class Json {
    /** Stored data comes from other processes, and must not be able to overflow the stack of a tool. */
    private static final int MAX_DEPTH = 200;

    private final StringBuilder out = new StringBuilder();

    private Json() {}

    /** Shows an object. One that holds a plain value is shown as that value. */
    public static String ofObject(byte[] object) {
        Slice plain = Fields.find(object, "");
        Json json = new Json();
        json.append(plain != null ? plain : Slice.of(Tag.RECORD.with(object)), 0);
        return json.out.toString();
    }

    public static String quote(String text) {
        StringBuilder quoted = new StringBuilder("\"");
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            if (next == '"' || next == '\\') {
                quoted.append('\\').append(next);
            } else if (Character.isISOControl(next) || next == '\u2028' || next == '\u2029') {
                quoted.append("\\u").append(HexFormat.of().toHexDigits(next));
            } else {
                quoted.append(next);
            }
        }
        return quoted.append('"').toString();
    }

    private void append(Slice value, int depth) {
        int start = out.length();
        try {
            ByteReader.require(depth < MAX_DEPTH, "a value is nested too deeply");
            Tag tag = Tag.of(value);
            switch (tag) {
                case LIST, SET -> appendElements(Values.toParts(tag, value), depth + 1);
                case MAP, RECORD -> appendPairs(tag, Values.toParts(tag, value), depth + 1);
                default -> out.append(scalar(tag, value));
            }
        } catch (MalformedException unreadable) {
            out.setLength(start);
            out.append(quote("0x" + HexFormat.of().formatHex(Values.copy(value))));
        }
    }

    private void appendElements(List<Slice> elements, int depth) {
        out.append('[');
        for (int i = 0; i < elements.size(); i++) {
            out.append(i == 0 ? "" : ",");
            append(elements.get(i), depth);
        }
        out.append(']');
    }

    private void appendPairs(Tag tag, List<Slice> parts, int depth) {
        out.append('{');
        for (int i = 0; i < parts.size(); i += 2) {
            out.append(i == 0 ? "" : ",");
            out.append(tag == Tag.RECORD ? quote(Values.text(parts.get(i))) : mapKey(parts.get(i), depth));
            out.append(':');
            append(parts.get(i + 1), depth);
        }
        out.append('}');
    }

    /** Quoting doubles the escapes of a key within a key, so little nesting is allowed there. */
    private static String mapKey(Slice key, int depth) {
        Json json = new Json();
        json.append(key, Math.max(depth, MAX_DEPTH - 4));
        return json.out.charAt(0) == '"' ? json.out.toString() : quote(json.out.toString());
    }

    private static String scalar(Tag tag, Slice value) {
        return switch (tag) {
            case FALSE, TRUE -> String.valueOf(Values.toBoolean(value));
            case INTEGER -> String.valueOf(Values.toLong(value));
            case FLOAT -> number(Values.toDouble(value));
            case DECIMAL -> Values.toDecimal(value).toString();
            case STRING -> quote(Values.toString(value));
            case BYTES -> quote(Base64.getEncoder().encodeToString(Values.toBytes(value)));
            case UUID -> quote(Values.toUuid(value).toString());
            case INSTANT -> quote(Values.toInstant(value).toString());
            case DURATION -> quote(Values.toDuration(value).toString());
            case REF -> {
                ByteReader in = tag.payload(value).reader();
                yield quote(in.readString() + ":" + CollectionKey.describe(Key.read(in)));
            }
            default -> "null";
        };
    }

    private static String number(double value) {
        return Double.isFinite(value) ? String.valueOf(value) : quote(String.valueOf(value));
    }
}
