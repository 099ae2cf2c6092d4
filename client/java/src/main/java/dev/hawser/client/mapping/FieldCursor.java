package dev.hawser.client.mapping;

import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds fields in an object in one pass, when asked for them in stored order. Every read and put makes several, so it copies nothing. */
final class FieldCursor {
    private static final int NO_NAME = -1;
    private static final int USUAL_PATCH_BYTES = 256;

    private final byte[] array;
    private final ByteReader fields;
    private final Set<String> dropped;

    /** Where the next field's name starts. It ends at the reader's position. */
    private int nameStart;

    private boolean passedAny;

    FieldCursor(Slice fields) {
        this(fields, Set.of());
    }

    /** Makes a cursor to which the fields with some names are invisible. */
    FieldCursor(Slice fields, Set<String> dropped) {
        this.dropped = dropped;
        this.array = fields.array();
        this.fields = fields.reader();
        readName();
    }

    /** Returns the value of the field, or null if there is none. Fields with lower names are passed over. */
    @Nullable
    Slice advanceTo(byte[] name) {
        if (!reaches(name, 0, name.length)) {
            return null;
        }
        Slice value = fields.readSlice();
        readName();
        return value;
    }

    /** Does the same, but only tells whether there is such a field. */
    boolean skip(byte[] name) {
        boolean isThere = reaches(name, 0, name.length);
        if (isThere) {
            skipValue();
        }
        return isThere;
    }

    /** Copies the fields that come before a name to the output, or all that are left if it is null. */
    void copyUntil(byte @Nullable [] name, ByteWriter out) {
        for (; nameStart != NO_NAME && (name == null || compareName(name, 0, name.length) < 0); readName()) {
            out.writeBytes(array, nameStart, fields.position()).writeSlice(fields.readSlice());
        }
    }

    /** Returns whether the object has fields besides those that were asked for so far. */
    boolean hasOthers() {
        return passedAny || nameStart != NO_NAME;
    }

    /** Returns the patch that makes one object of another. */
    static byte[] difference(byte[] before, byte[] after) {
        ByteWriter patch = new ByteWriter(Math.min(after.length, USUAL_PATCH_BYTES));
        FieldCursor old = new FieldCursor(Slice.of(before));
        for (ByteReader fresh = new ByteReader(after); fresh.hasMore(); ) {
            int start = fresh.position();
            int nameStart = fresh.skipBytes();
            int nameEnd = fresh.position();
            int valueStart = fresh.skipBytes();
            while (old.nameStart != NO_NAME && old.compareName(after, nameStart, nameEnd) < 0) {
                old.remove(patch);
            }
            if (!old.reaches(after, nameStart, nameEnd)
                    || !old.skipValueAndMatch(after, valueStart, fresh.position())) {
                patch.writeRaw(after, start, fresh.position() - start);
            }
        }
        while (old.nameStart != NO_NAME) {
            old.remove(patch);
        }
        return patch.toArray();
    }

    /** Passes over the fields with lower names than the one in a part of an array, and tells whether that one is next. */
    private boolean reaches(byte[] name, int from, int to) {
        while (nameStart != NO_NAME) {
            int order = compareName(name, from, to);
            if (order >= 0) {
                return order == 0;
            }
            skipValue();
            passedAny = true;
        }
        return false;
    }

    private int compareName(byte[] name, int from, int to) {
        return Arrays.compareUnsigned(array, nameStart, fields.position(), name, from, to);
    }

    private void remove(ByteWriter patch) {
        patch.writeBytes(array, nameStart, fields.position()).writeBytes(Fields.NONE);
        skipValue();
    }

    private boolean skipValueAndMatch(byte[] value, int from, int to) {
        int start = fields.skipBytes();
        boolean matches = Arrays.equals(array, start, fields.position(), value, from, to);
        readName();
        return matches;
    }

    private void skipValue() {
        fields.skipBytes();
        readName();
    }

    private void readName() {
        while (fields.hasMore()) {
            nameStart = fields.skipBytes();
            if (dropped.isEmpty() || !isDropped()) {
                return;
            }
            fields.skipBytes();
        }
        nameStart = NO_NAME;
    }

    private boolean isDropped() {
        return dropped.contains(Values.text(new Slice(array, nameStart, fields.position() - nameStart)));
    }
}
