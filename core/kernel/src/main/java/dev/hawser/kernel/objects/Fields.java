package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of an object, and of a patch to one: pairs of name and value, each with its length before it, in rising
 * order of name. Values are opaque, except that a guard knows a null. In a patch, an empty value removes the field; an object has no empty values.
 */
public final class Fields {
    /** The largest object that a transaction may write. */
    public static final int MAX_OBJECT_BYTES = 1 << 20;

    public static final byte[] NONE = new byte[0];

    private static final byte[] NULL = {0};

    private Fields() {}

    public static byte[] of(String name, byte[] value) {
        return new ByteWriter().writeString(name).writeBytes(value).toArray();
    }

    /** Returns the value of a field, or null if the object has none. */
    public static @Nullable Slice find(byte[] object, String name) {
        return find(object, 0, object.length, name.getBytes(StandardCharsets.UTF_8));
    }

    /** Does the same for a part of an array. In a patch, an empty value removes the field. */
    public static @Nullable Slice find(byte[] object, int from, int to, byte[] wanted) {
        for (var field = new FieldWalk().startOn(object, from, to); field.present; field.advance()) {
            if (field.compareName(wanted, 0, wanted.length) == 0) {
                return new Slice(object, field.valueStart, field.end - field.valueStart);
            }
        }
        return null;
    }

    /** Returns the value of the object's first field if that has the name, or else null. It costs the same for any object. */
    static @Nullable Slice findFirst(byte[] object, String name) {
        byte[] wanted = name.getBytes(StandardCharsets.UTF_8);
        var field = FieldWalk.over(object);
        return field.present && field.compareName(wanted, 0, wanted.length) == 0
                ? new Slice(object, field.valueStart, field.end - field.valueStart)
                : null;
    }

    /** Returns the object with the patch's fields set or removed. */
    public static byte[] merge(byte[] object, byte[] patch) {
        var old = FieldWalk.over(object);
        var fresh = FieldWalk.over(patch);
        // Every replica and gateway makes this object, so it is measured first and then never copied.
        var merged = new ByteWriter(object.length + growth(old, fresh));
        merge(old.startOn(object, 0, object.length), object.length, fresh.startOn(patch, 0, patch.length), merged);
        return merged.toArray();
    }

    private static int growth(FieldWalk old, FieldWalk fresh) {
        int bytes = 0;
        for (; fresh.present; fresh.advance()) {
            if (old.skipTo(fresh)) {
                bytes -= old.end - old.start;
                old.advance();
            }
            bytes += fresh.hasValue() ? fresh.end - fresh.start : 0;
        }
        return bytes;
    }

    /** Returns the patch that has the effect of one patch and then another. Unlike {@link #merge}, it keeps the removals. */
    public static byte[] combine(byte[] first, byte[] second) {
        var both = new ByteWriter(first.length + second.length);
        var old = FieldWalk.over(first);
        for (var fresh = FieldWalk.over(second); fresh.present; fresh.advance()) {
            int keptFrom = old.start;
            boolean replaces = old.skipTo(fresh);
            both.writeRaw(first, keptFrom, old.start - keptFrom);
            if (replaces) {
                old.advance();
            }
            both.writeRaw(second, fresh.start, fresh.end - fresh.start);
        }
        return both.writeRaw(first, old.start, first.length - old.start).toArray();
    }

    static void merge(FieldWalk old, int oldEnd, FieldWalk fresh, ByteWriter merged) {
        for (; fresh.present; fresh.advance()) {
            int keptFrom = old.start;
            boolean replaces = old.skipTo(fresh);
            merged.writeRaw(old.array, keptFrom, old.start - keptFrom);
            if (replaces) {
                old.advance();
            }
            if (fresh.hasValue()) {
                merged.writeBytes(fresh.array, fresh.nameStart, fresh.nameEnd);
                merged.writeBytes(fresh.array, fresh.valueStart, fresh.end);
            }
        }
        merged.writeRaw(old.array, old.start, oldEnd - old.start);
    }

    /** Tells whether the object has each of the expected values, an empty one standing for a field that is missing or null. */
    public static boolean matches(byte[] object, byte[] expected) {
        return matches(object, expected, true);
    }

    static boolean matches(byte[] object, byte[] expected, boolean nullIsMissing) {
        var actual = FieldWalk.over(object);
        for (var field = FieldWalk.over(expected); field.present; field.advance()) {
            boolean same = actual.skipTo(field)
                    ? Arrays.equals(object, actual.valueStart, actual.end, expected, field.valueStart, field.end)
                            || (nullIsMissing
                                    && !field.hasValue()
                                    && Arrays.equals(object, actual.valueStart, actual.end, NULL, 0, 1))
                    : !field.hasValue();
            if (!same) {
                return false;
            }
        }
        return true;
    }

    /** Tells whether the patch sets or removes every field of the object. */
    static boolean namesAll(byte[] patch, byte[] object) {
        return namesAll(FieldWalk.over(patch), FieldWalk.over(object));
    }

    static boolean namesAll(FieldWalk named, FieldWalk field) {
        for (; field.present; field.advance()) {
            if (!named.skipTo(field)) {
                return false;
            }
        }
        return true;
    }

    /** Rejects anything but a well-formed object or, if empty values are allowed, patch. */
    public static void check(byte[] fields, boolean emptyValuesAllowed) {
        check(fields, 0, fields.length, emptyValuesAllowed);
    }

    /** Does the same for a part of an array. */
    public static void check(byte[] fields, int from, int to, boolean emptyValuesAllowed) {
        ByteReader.require(to - from <= MAX_OBJECT_BYTES, "an object is too large");
        int previousStart = 0;
        int previousEnd = 0;
        for (var field = new FieldWalk().startOn(fields, from, to); field.present; field.advance()) {
            ByteReader.require(
                    field.start == from || field.compareName(fields, previousStart, previousEnd) > 0,
                    "fields are out of order");
            ByteReader.require(emptyValuesAllowed || field.hasValue(), "a field has no value");
            previousStart = field.nameStart;
            previousEnd = field.nameEnd;
        }
    }
}
