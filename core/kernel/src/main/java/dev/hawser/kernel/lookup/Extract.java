package dev.hawser.kernel.lookup;

import dev.hawser.codegen.Wire.Value;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;

/**
 * All the objects that a range of a share has at each time from {@code since} to {@code through}.
 *
 * @param objects an encoded put for each. If the selection names keys, it has only theirs, or those of their {@link dev.hawser.kernel.values.TimeSpellings}
 * @param sample if there are no objects, a key that shows which type of key the range's map or set has now, by preference another spelling of
 *     the range's start. Otherwise, or if there is no such key, it is empty
 */
@Value
public record Extract(long since, long through, KeyRange range, Slice objects, Key sample) {
    /** An extract ends with the object that takes it past this size, as its leader does nothing else while it cuts one. */
    public static final int FULL_BYTES = 128 << 10;

    public boolean holdsAt(long time) {
        return since <= time && time <= through;
    }

    public void write(ByteWriter out) {
        ExtractCodec.write(this, out);
    }

    public static Extract read(ByteReader in) {
        return ExtractCodec.read(in);
    }
}
