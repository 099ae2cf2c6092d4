package dev.hawser.client.mapping;

import dev.hawser.client.values.Tag;
import dev.hawser.kernel.bytes.Slice;
import java.lang.invoke.MethodHandle;

/**
 * One component of a record.
 *
 * @param storedName the name in UTF-8
 * @param position its place among the constructor's parameters
 * @param accessor a handle from object to object
 */
record Component(String name, byte[] storedName, int position, MethodHandle accessor, Codec codec) {
    /** Returns whether the encoded value is stored by leaving the field out. */
    boolean omits(byte[] value) {
        return codec.omitsNull() && Tag.NULL.marks(Slice.of(value));
    }
}
