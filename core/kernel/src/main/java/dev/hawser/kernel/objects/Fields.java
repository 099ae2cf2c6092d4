package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Bytes;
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
        return merge(object, 0, object.length, patch, 0, patch.length);
    }

    /** Does the same for parts of arrays. */
    public static byte[] merge(byte[] object, int from, int to, byte[] patch, int patchFrom, int patchTo) {
        // Every replica and gateway makes this object, so it is measured first and then never copied.
        int bytes = to - from;
        for (int next = patchFrom, kept = from; next < patchTo; ) {
            long name = Bytes.extentAt(patch, next, patchTo);
            long value = Bytes.extentAt(patch, Bytes.endOf(name), patchTo);
            long replaced = placeOf(object, kept, to, patch, name);
            kept = Bytes.endOf(replaced);
            bytes += (Bytes.endOf(value) > Bytes.startOf(value) ? Bytes.endOf(value) - next : 0)
                    - (kept - Bytes.startOf(replaced));
            next = Bytes.endOf(value);
        }
        var merged = new ByteWriter(bytes);
        merge(object, from, to, patch, patchFrom, patchTo, merged);
        return merged.toArray();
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

    /** Writes the merged object. Every copy of a share runs this for most changes, so its walks are spelt out, to stay in registers. */
    public static void merge(
            byte[] object, int from, int to, byte[] patch, int patchFrom, int patchTo, ByteWriter merged) {
        int kept = from;
        for (int next = patchFrom; next < patchTo; ) {
            long name = Bytes.extentAt(patch, next, patchTo);
            long value = Bytes.extentAt(patch, Bytes.endOf(name), patchTo);
            long replaced = placeOf(object, kept, to, patch, name);
            merged.writeRaw(object, kept, Bytes.startOf(replaced) - kept);
            kept = Bytes.endOf(replaced);
            int end = Bytes.endOf(value);
            if (end > Bytes.startOf(value)) {
                if (Bytes.startOf(name) == next + 1 && Bytes.startOf(value) == Bytes.endOf(name) + 1) {
                    merged.writeRaw(patch, next, end - next);
                } else {
                    // A sender may have padded the lengths.
                    merged.writeBytes(patch, Bytes.startOf(name), Bytes.endOf(name));
                    merged.writeBytes(patch, Bytes.startOf(value), end);
                }
            }
            next = end;
        }
        merged.writeRaw(object, kept, to - kept);
    }

    /** Returns the extent of the whole field whose name has an extent in another array, or an empty one where that would stand. */
    private static long placeOf(byte[] fields, int from, int to, byte[] other, long wanted) {
        int start = from;
        while (start < to) {
            long name = Bytes.extentAt(fields, start, to);
            int order = Bytes.compare(
                    fields, Bytes.startOf(name), Bytes.endOf(name), other, Bytes.startOf(wanted), Bytes.endOf(wanted));
            if (order > 0) {
                break;
            }
            int end = Bytes.endOf(Bytes.extentAt(fields, Bytes.endOf(name), to));
            if (order == 0) {
                return Bytes.extent(start, end - start);
            }
            start = end;
        }
        return Bytes.extent(start, 0);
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
        return namesAll(patch, 0, patch.length, object, 0, object.length);
    }

    static boolean namesAll(byte[] patch, int patchFrom, int patchTo, byte[] object, int from, int to) {
        for (int next = from, passed = patchFrom; next < to; ) {
            long name = Bytes.extentAt(object, next, to);
            long named = placeOf(patch, passed, patchTo, object, name);
            passed = Bytes.endOf(named);
            if (passed == Bytes.startOf(named)) {
                return false;
            }
            next = Bytes.endOf(Bytes.extentAt(object, Bytes.endOf(name), to));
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
