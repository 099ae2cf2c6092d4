package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import org.jspecify.annotations.Nullable;

/** An object that holds one number, in eight bytes, in its first field, which is named {@code #}. Anything else counts as zero. */
public final class Counter {
    public static final String FIELD = "#";

    private Counter() {}

    public static long valueOf(byte @Nullable [] object) {
        Slice value = object == null ? null : Fields.findFirst(object, FIELD);
        return value != null && value.length() == Long.BYTES ? value.reader().readLong() : 0;
    }

    public static byte[] holding(long value) {
        return Fields.of(FIELD, new ByteWriter(Long.BYTES).writeLong(value).toArray());
    }
}
