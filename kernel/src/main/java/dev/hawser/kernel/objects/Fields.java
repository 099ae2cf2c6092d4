package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of an object, and of a patch to one: pairs of name and value, each with its length before it, in rising
 * order of name. Values are opaque. In a patch, an empty value removes the field; an object has no empty values.
 */
public final class Fields {
    /** The largest object that a transaction may write. */
    public static final int MAX_OBJECT_BYTES = 1 << 20;

    public static final byte[] NONE = new byte[0];

    private Fields() {}

    public static byte[] of(String name, byte[] value) {
        return new ByteWriter().writeString(name).writeBytes(value).toArray();
    }

    /** Returns the value of a field, or null if the object has none. */
    public static @Nullable Slice find(byte[] object, String name) {
        byte[] wanted = name.getBytes(StandardCharsets.UTF_8);
        for (var field = new Walk(object); field.present; field.advance()) {
            if (Arrays.equals(object, field.nameStart, field.nameEnd, wanted, 0, wanted.length)) {
                return field.value();
            }
        }
        return null;
    }

    /** Returns the object with the patch's fields set or removed. */
    public static byte[] merge(byte[] object, byte[] patch) {
        var merged = new ByteWriter(object.length);
        var old = new Walk(object);
        for (var fresh = new Walk(patch); fresh.present; fresh.advance()) {
            int keptFrom = old.start;
            boolean replaces = old.skipTo(fresh);
            merged.writeRaw(object, keptFrom, old.start - keptFrom);
            if (replaces) {
                old.advance();
            }
            if (fresh.hasValue()) {
                merged.writeSlice(fresh.name()).writeSlice(fresh.value());
            }
        }
        return merged.writeRaw(object, old.start, object.length - old.start).toArray();
    }

    /** Tells whether the object has each of the expected values, an empty one standing for a missing field. */
    public static boolean matches(byte[] object, byte[] expected) {
        var actual = new Walk(object);
        for (var field = new Walk(expected); field.present; field.advance()) {
            boolean same = actual.skipTo(field)
                    ? Arrays.equals(object, actual.valueStart, actual.end, expected, field.valueStart, field.end)
                    : !field.hasValue();
            if (!same) {
                return false;
            }
        }
        return true;
    }

    /** Rejects anything but a well-formed object or, if empty values are allowed, patch. */
    public static void check(byte[] fields, boolean emptyValuesAllowed) {
        ByteReader.require(fields.length <= MAX_OBJECT_BYTES, "an object is too large");
        Slice previous = null;
        for (var field = new Walk(fields); field.present; field.advance()) {
            ByteReader.require(previous == null || field.compareName(previous) > 0, "fields are out of order");
            ByteReader.require(emptyValuesAllowed || field.hasValue(), "a field has no value");
            previous = field.name();
        }
    }

    /** Stands on one field after another. Every copy of a share merges every patch, so a step allocates nothing. */
    private static final class Walk {
        private final byte[] fields;
        private final ByteReader in;
        boolean present;
        int start;
        int nameStart;
        int nameEnd;
        int valueStart;
        int end;

        Walk(byte[] fields) {
            this.fields = fields;
            in = new ByteReader(fields);
            advance();
        }

        void advance() {
            start = end;
            present = in.hasMore();
            if (present) {
                nameStart = in.skipBytes();
                nameEnd = in.position();
                valueStart = in.skipBytes();
                end = in.position();
            }
        }

        Slice name() {
            return new Slice(fields, nameStart, nameEnd - nameStart);
        }

        Slice value() {
            return new Slice(fields, valueStart, end - valueStart);
        }

        boolean hasValue() {
            return end > valueStart;
        }

        /** Passes the fields whose names are below that of the other walk, and tells whether it then stands on that. */
        boolean skipTo(Walk other) {
            for (; present; advance()) {
                int order = compareName(other.name());
                if (order >= 0) {
                    return order == 0;
                }
            }
            return false;
        }

        /** Names are short, and mostly differ at once, where a plain loop beats {@link Arrays#compareUnsigned}. */
        int compareName(Slice name) {
            int length = nameEnd - nameStart;
            for (int i = 0; i < Math.min(length, name.length()); i++) {
                int order = Byte.compareUnsigned(fields[nameStart + i], name.array()[name.offset() + i]);
                if (order != 0) {
                    return order;
                }
            }
            return length - name.length();
        }
    }
}
