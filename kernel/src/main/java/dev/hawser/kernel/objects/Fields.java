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
        Slice wanted = Slice.of(name.getBytes(StandardCharsets.UTF_8));
        for (var field = new Walk(object); field.present; field.advance()) {
            if (compare(field.name, wanted) == 0) {
                return field.value;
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
            old.skipTo(fresh.name);
            merged.writeRaw(object, keptFrom, old.start - keptFrom);
            if (old.isAt(fresh.name)) {
                old.advance();
            }
            if (fresh.value.length() > 0) {
                merged.writeSlice(fresh.name).writeSlice(fresh.value);
            }
        }
        return merged.writeRaw(object, old.start, object.length - old.start).toArray();
    }

    /** Tells whether the object has each of the expected values, an empty one standing for a missing field. */
    public static boolean matches(byte[] object, byte[] expected) {
        var actual = new Walk(object);
        for (var field = new Walk(expected); field.present; field.advance()) {
            actual.skipTo(field.name);
            boolean same =
                    actual.isAt(field.name) ? compare(actual.value, field.value) == 0 : field.value.length() == 0;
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
            ByteReader.require(previous == null || compare(previous, field.name) < 0, "fields are out of order");
            ByteReader.require(emptyValuesAllowed || field.value.length() > 0, "a field has no value");
            previous = field.name;
        }
    }

    private static int compare(Slice a, Slice b) {
        return Arrays.compareUnsigned(
                a.array(), a.offset(), a.offset() + a.length(), b.array(), b.offset(), b.offset() + b.length());
    }

    /** Stands on one field after another. */
    private static final class Walk {
        private static final Slice NOTHING = Slice.of(NONE);

        private final ByteReader in;
        boolean present;
        int start;
        Slice name = NOTHING;
        Slice value = NOTHING;

        Walk(byte[] fields) {
            in = new ByteReader(fields);
            advance();
        }

        void advance() {
            start = in.position();
            present = in.hasMore();
            if (present) {
                name = in.readSlice();
                value = in.readSlice();
            }
        }

        void skipTo(Slice wanted) {
            while (present && compare(name, wanted) < 0) {
                advance();
            }
        }

        boolean isAt(Slice wanted) {
            return present && compare(name, wanted) == 0;
        }
    }
}
