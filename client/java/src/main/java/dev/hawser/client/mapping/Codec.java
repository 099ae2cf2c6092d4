package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The mapping of one Java type. Immutable once built. */
interface Codec {
    /** Encodes a value that is not null. A value of the wrong type causes a {@link ClassCastException}. */
    byte[] encode(Object value, Encoding encoding);

    /** Decodes a value that is not the encoded null. */
    Object decode(Slice value);

    /** Returns the mappings of the values that it holds directly, or of its choices. */
    default List<Codec> parts() {
        return List.of();
    }

    /** Returns what a stored null is read as. */
    default @Nullable Object whenNull() {
        return null;
    }

    /** Returns what a field of this type is read as when the stored object lacks it. */
    default @Nullable Object whenMissing() {
        return whenNull();
    }

    /** Tells whether a stored value may be one of this type, and leaves no mark of having met it. */
    default boolean mayHold(Slice stored) {
        try {
            return decodeNullable(stored) != null;
        } catch (MalformedException | MappingException other) {
            return false;
        }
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

    /** Tests the scalars, constants and records in a stored value, each with its codec. It enters collections, but no records. */
    default boolean anyLeaf(Slice stored, BiPredicate<Codec, Slice> test) {
        return test.test(this, stored);
    }

    default boolean anyLeafIn(List<Slice> stored, BiPredicate<Codec, Slice> test) {
        return stored.stream().anyMatch(part -> anyLeaf(part, test));
    }

    /** Returns whether a leaf that has this kind of codec hides anything. */
    default boolean hidesIn(Class<? extends Codec> kind, Slice stored) {
        return anyLeaf(stored, (leaf, part) -> kind.isInstance(leaf) && leaf.hides(part));
    }

    default byte[] encodeNullable(@Nullable Object value, Encoding encoding) {
        return value == null ? Values.NULL : encode(value, encoding);
    }

    /** Encodes a value that will only be compared, and never stored. */
    default byte[] encodeNullable(@Nullable Object value) {
        return encodeNullable(value, Encoding.toCompare());
    }

    default List<byte[]> encodeEach(Collection<?> values, Encoding encoding) {
        List<byte[]> encoded = new ArrayList<>(values.size());
        for (Object value : values) {
            encoded.add(encodeNullable(value, encoding));
        }
        return encoded;
    }

    default @Nullable Object decodeNullable(Slice value) {
        return Tag.NULL.marks(value) ? whenNull() : decode(value);
    }
}
