package dev.hawser.client.mapping;

import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds fields in an object in one pass, when asked for them in stored order. */
final class FieldCursor {
    private final ByteReader fields;
    private final Set<String> dropped;
    private @Nullable Slice nextName;
    private boolean passedAny;

    FieldCursor(Slice fields) {
        this(fields, Set.of());
    }

    /** Makes a cursor to which the fields with some names are invisible. */
    FieldCursor(Slice fields, Set<String> dropped) {
        this.dropped = dropped;
        this.fields = fields.reader();
        nextName = readName();
    }

    /** Returns the value of the field, or null if there is none. Fields with lower names are passed over. */
    @Nullable
    Slice advanceTo(byte[] name) {
        while (nextName != null) {
            int order = Values.compare(nextName, name);
            if (order > 0) {
                return null;
            }
            Slice value = fields.readSlice();
            nextName = readName();
            if (order == 0) {
                return value;
            }
            passedAny = true;
        }
        return null;
    }

    /** Copies the fields that come before a name to the output, or all that are left if it is null. */
    void copyUntil(byte @Nullable [] name, ByteWriter out) {
        for (; nextName != null && (name == null || Values.compare(nextName, name) < 0); nextName = readName()) {
            out.writeBytes(Values.copy(nextName)).writeBytes(fields.readBytes());
        }
    }

    /** Returns whether the object has fields besides those that were asked for so far. */
    boolean hasOthers() {
        return passedAny || nextName != null;
    }

    /** Returns the patch that makes one object of another. */
    static byte[] difference(byte[] before, byte[] after) {
        ByteWriter patch = new ByteWriter();
        FieldCursor old = new FieldCursor(Slice.of(before));
        for (ByteReader fresh = new ByteReader(after); fresh.hasMore(); ) {
            byte[] name = fresh.readBytes();
            Slice value = fresh.readSlice();
            old.removeUntil(name, patch);
            Slice oldValue = old.advanceTo(name);
            if (oldValue == null || !Values.same(oldValue, value)) {
                patch.writeBytes(name).writeBytes(Values.copy(value));
            }
        }
        old.removeUntil(null, patch);
        return patch.toArray();
    }

    private void removeUntil(byte @Nullable [] name, ByteWriter patch) {
        for (; nextName != null && (name == null || Values.compare(nextName, name) < 0); nextName = readName()) {
            patch.writeBytes(Values.copy(nextName)).writeBytes(Fields.NONE);
            fields.readSlice();
        }
    }

    private @Nullable Slice readName() {
        while (fields.hasMore()) {
            Slice name = fields.readSlice();
            if (dropped.isEmpty() || !dropped.contains(Values.text(name))) {
                return name;
            }
            fields.readSlice();
        }
        return null;
    }
}
