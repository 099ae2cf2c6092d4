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
import java.util.function.BiConsumer;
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

    /**
     * Returns whether decoding the stored value hides a part of it from the application, at any depth. Those parts are
     * the fields and enum constants that only another version of the type has, and the exact form of its numbers and nulls.
     */
    default boolean hides(Slice stored) {
        return false;
    }

    /** Returns false if it {@link #hides} nothing of any value, so that a collection need not be searched. */
    default boolean canHide() {
        return true;
    }

    /**
     * Tells the visitor of the fields of each record in the stored value, of each enum constant, and of each null in the place of one.
     * It goes to any depth, but leaves out the elements and entries that are hidden.
     */
    default void forEachShown(Slice stored, BiConsumer<Codec, Slice> visitor) {}

    /** Returns false for an enum constant that this version lacks. */
    default boolean knows(Slice value) {
        return true;
    }

    /**
     * Returns whether the value, as an edit, would keep a part of some stored value. What is written then depends on what is stored,
     * also if the snapshot shows nothing to keep.
     */
    default boolean mayKeep(@Nullable Object value) {
        return false;
    }

    /** Returns whether the value may be a changed copy of the stored one, without its hidden parts. */
    default boolean mayBeRebuiltFrom(@Nullable Object value, Slice stored) {
        return mayKeep(value);
    }

    /** Encodes a value together with the hidden parts of a stored one, which {@link #hides} some. */
    default byte[] encodeKeeping(@Nullable Object value, Slice stored) {
        return encodeNullable(value);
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

    /** Encodes a value as an edit of the stored one, if there is one. */
    default byte[] encodeOver(@Nullable Object value, @Nullable Slice stored) {
        try {
            return stored != null && hides(stored) ? encodeKeeping(value, stored) : encodeNullable(value);
        } catch (MalformedException | MappingException failure) {
            if (stored == null || canRead(stored)) {
                throw failure;
            }
            // Writing over a value that cannot be read is the only way to repair it.
            return encodeNullable(value);
        }
    }

    /** Returns whether the value is just what the stored one is read as. Its {@code equals} may say so of a changed record too. */
    @SuppressWarnings("ReferenceEquality") // A plain Kotlin object cannot always be encoded.
    default boolean isReadFrom(@Nullable Object value, Slice stored) {
        Object read = decodeNullable(stored);
        return value == read || Arrays.equals(encodeOver(value, stored), encodeOver(read, stored));
    }

    private boolean canRead(Slice stored) {
        try {
            decodeNullable(stored);
            return true;
        } catch (MalformedException | MappingException unreadable) {
            return false;
        }
    }
}
