package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The mapping of one Java type. Immutable once built. */
interface Codec {
    /** Encodes a value that is not null. A value of the wrong type causes a {@link ClassCastException}. */
    byte[] encode(Object value);

    /** Decodes a value that is not the encoded null. */
    @Nullable
    Object decode(Slice value);

    /** Returns what a stored null is read as. */
    default @Nullable Object whenNull() {
        return null;
    }

    /** Returns what a field of this type is read as when the stored object lacks it. */
    default @Nullable Object whenMissing() {
        return whenNull();
    }

    /** Returns whether a field that is null can be left out. */
    default boolean omitsNull() {
        return true;
    }

    /** Returns whether a newer version of this type can store things that decoding drops: fields or enum constants. */
    default boolean evolves() {
        return false;
    }

    /** Returns false for an enum constant that this version lacks. */
    default boolean knows(Slice value) {
        return true;
    }

    /** Returns the fresh value, with whatever decoding dropped from the stored one put back. Neither is null. */
    default byte[] restoreUnknown(byte[] stored, byte[] fresh) {
        return fresh;
    }

    default byte[] encodeNullable(@Nullable Object value) {
        return value == null ? Values.NULL : encode(value);
    }

    default List<byte[]> encodeEach(Collection<?> values) {
        List<byte[]> encoded = new ArrayList<>(values.size());
        for (Object value : values) {
            encoded.add(encodeNullable(value));
        }
        return encoded;
    }

    default @Nullable Object decodeNullable(Slice value) {
        return Tag.NULL.marks(value) ? whenNull() : decode(value);
    }

    /** Returns what this version would write after reading the stored value. */
    default byte[] rewrite(byte[] stored) {
        return encodeNullable(decodeNullable(Slice.of(stored)));
    }

    /** Returns what to store when the application writes the fresh value over the stored one. Either may be null. */
    default byte[] overwrite(byte[] stored, byte[] fresh) {
        if (!evolves() || Arrays.equals(stored, fresh) || Tag.NULL.marks(Slice.of(stored))) {
            return fresh;
        }
        try {
            if (Tag.NULL.marks(Slice.of(fresh))) {
                return knows(Slice.of(stored)) || decode(Slice.of(stored)) != null ? fresh : stored;
            }
            return restoreUnknown(stored, fresh);
        } catch (MalformedException | MappingException ofAnotherType) {
            // Writing over a value that cannot be read is the only way to repair it.
            return fresh;
        }
    }
}
