package dev.hawser.client.mapping;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Bytes;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Values;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds fields in an object in one pass, when asked for them in stored order. Every read and put makes several, so it copies nothing. */
final class FieldCursor {
    private static final int NO_NAME = -1;

    private final byte[] array;
    private final int end;
    private final Set<String> dropped;

    private int position;

    /** Where the next field's name starts. It ends at the position. */
    private int nameStart;

    private boolean passedAny;

    FieldCursor(Slice fields) {
        this(fields, Set.of());
    }

    /** Makes a cursor to which the fields with some names are invisible. */
    FieldCursor(Slice fields, Set<String> dropped) {
        this.dropped = dropped;
        this.array = fields.array();
        position = fields.offset();
        end = position + fields.length();
        readName();
    }

    /** Returns the value of the field, or null if there is none. Fields with lower names are passed over. */
    @Nullable
    Slice advanceTo(byte[] name) {
        if (!reaches(name, 0, name.length)) {
            return null;
        }
        Slice value = readValue();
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
            out.writeBytes(array, nameStart, position).writeSlice(readValue());
        }
    }

    /** Returns whether the object has fields besides those that were asked for so far. */
    boolean hasOthers() {
        return passedAny || nameStart != NO_NAME;
    }

    /** Returns the patch that makes one object of another, or null as soon as that is seen to take at least so many bytes. */
    static byte @Nullable [] difference(byte[] before, byte[] after, int tooManyBytes) {
        if (tooManyBytes <= 0) {
            return null;
        }
        ByteWriter patch = ByteWriter.after(Fields.NONE);
        // Neighbouring fields that differ are copied together, and not at all if they are too many.
        int differsFrom = 0;
        FieldCursor old = new FieldCursor(Slice.of(before));
        for (ByteReader fresh = new ByteReader(after); fresh.hasMore(); ) {
            int start = fresh.position();
            int nameStart = fresh.skipBytes();
            int nameEnd = fresh.position();
            int valueStart = fresh.skipBytes();
            while (old.nameStart != NO_NAME && old.compareName(after, nameStart, nameEnd) < 0) {
                old.remove(patch.writeRaw(after, differsFrom, start - differsFrom));
                differsFrom = start;
            }
            if (old.reaches(after, nameStart, nameEnd) && old.skipValueAndMatch(after, valueStart, fresh.position())) {
                patch.writeRaw(after, differsFrom, start - differsFrom);
                differsFrom = fresh.position();
            } else if (patch.size() + fresh.position() - differsFrom >= tooManyBytes) {
                return null;
            }
        }
        patch.writeRaw(after, differsFrom, after.length - differsFrom);
        while (old.nameStart != NO_NAME) {
            old.remove(patch);
        }
        return patch.size() >= tooManyBytes ? null : patch.toArray();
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
        return Bytes.compare(array, nameStart, position, name, from, to);
    }

    private Slice readValue() {
        int start = skipBytes();
        return new Slice(array, start, position - start);
    }

    /** Passes over bytes that follow their length, and returns where they start. */
    private int skipBytes() {
        long extent = Bytes.extentAt(array, position, end);
        position = Bytes.endOf(extent);
        return Bytes.startOf(extent);
    }

    private void remove(ByteWriter patch) {
        patch.writeBytes(array, nameStart, position).writeBytes(Fields.NONE);
        skipValue();
    }

    private boolean skipValueAndMatch(byte[] value, int from, int to) {
        int start = skipBytes();
        boolean matches = Arrays.equals(array, start, position, value, from, to);
        readName();
        return matches;
    }

    private void skipValue() {
        skipBytes();
        readName();
    }

    private void readName() {
        while (position < end) {
            nameStart = skipBytes();
            if (dropped.isEmpty() || !isDropped()) {
                return;
            }
            skipBytes();
        }
        nameStart = NO_NAME;
    }

    private boolean isDropped() {
        return dropped.contains(Values.text(new Slice(array, nameStart, position - nameStart)));
    }
}
