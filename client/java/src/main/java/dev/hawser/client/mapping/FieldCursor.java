package dev.hawser.client.mapping;

import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import org.jspecify.annotations.Nullable;

/** Finds fields in an object in one pass, when asked for them in stored order. */
final class FieldCursor {
    private final ByteReader fields;
    private @Nullable Slice nextName;

    FieldCursor(ByteReader fields) {
        this.fields = fields;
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
        }
        return null;
    }

    private @Nullable Slice readName() {
        return fields.hasMore() ? fields.readSlice() : null;
    }
}
