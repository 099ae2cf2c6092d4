package dev.hawser.client.mapping;

import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One stored field of a record.
 *
 * @param storedName the name in UTF-8
 * @param position its place among the constructor's parameters, or -1 if it is none of them
 */
record Component(Shape.Property property, byte[] storedName, int position, Codec codec) {
    Component(Shape.Property property, int position, Codec codec) {
        this(property, property.name().getBytes(StandardCharsets.UTF_8), position, codec);
    }

    String name() {
        return property.name();
    }

    /** Returns whether the encoded value is stored by leaving the field out. If that would give a default, null is stored. */
    boolean omits(byte[] value) {
        return codec.omitsNull() && !property.hasDefault() && Tag.NULL.marks(Slice.of(value));
    }

    /** Returns the same for a value that edits a stored one. A stored null stays, as another version may have a default for the field. */
    boolean omits(byte[] value, @Nullable Slice edited) {
        return omits(value) && (edited == null || !Tag.NULL.marks(edited));
    }

    /** Returns whether the stored field has something that is lost unless it is kept on purpose. */
    boolean hides(Slice stored) {
        return codec.hides(stored) || (Tag.NULL.marks(stored) && omits(Values.NULL));
    }

    /** Returns whether every object that this version writes has the field. */
    boolean isAlwaysStored() {
        return !property.nullable()
                && (!omits(Values.NULL) || (property.type() instanceof Class<?> type && type.isPrimitive()));
    }

    /** Returns whether the value is no null that is left out, and may be what a missing field is read as. */
    boolean mayBeDefault(@Nullable Object value) {
        byte[] encoded = codec.encodeNullable(value);
        return !(Tag.NULL.marks(Slice.of(encoded)) && codec.omitsNull())
                && (property.hasDefault() || Arrays.equals(encoded, codec.encodeNullable(codec.whenMissing())));
    }

    /** Returns whether the value, as an edit of the stored field, is encoded otherwise than alone. */
    boolean keepsPartOf(@Nullable Slice stored, @Nullable Object value) {
        try {
            if (stored == null || !hides(stored)) {
                return false;
            }
        } catch (MalformedException damaged) {
            // Writing over a value that cannot be read is the only way to repair it.
            return false;
        }
        byte[] alone = codec.encodeNullable(value);
        return omits(alone) != omits(alone, stored) || !Arrays.equals(codec.encodeOver(value, stored), alone);
    }

    /** Returns the constructor's argument for an object that lacks the field. */
    @Nullable
    Object whenMissing() {
        return property.hasDefault() ? Shape.DEFAULT : codec.whenMissing();
    }
}
