package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One stored field of a record.
 *
 * @param field the name under which it is stored
 * @param storedName the same in UTF-8
 * @param position its place among the constructor's parameters, or -1 if it is none of them
 * @param leftOutAs the encoded value at which an added field is not stored, or null if it is not added
 */
record Component(
        Shape.Property property,
        String field,
        byte[] storedName,
        int position,
        Codec codec,
        byte @Nullable [] leftOutAs) {
    Component(Shape.Property property, int position, Codec codec) {
        this(
                property,
                property.storedAs(),
                property.storedAs().getBytes(StandardCharsets.UTF_8),
                position,
                codec,
                property.isAdded() ? codec.encodeNullable(codec.whenMissing()) : null);
    }

    String name() {
        return property.name();
    }

    /** Returns whether the encoded value is stored by leaving the field out. If that would give a default, null is stored. */
    boolean omits(byte[] value) {
        return Arrays.equals(value, leftOutAs)
                || (codec.omitsNull() && !property.hasDefault() && Tag.NULL.marks(Slice.of(value)));
    }

    /** Tells whether this version leaves out a value that is not null, so that a missing field is no sign of null or of an older version. */
    boolean leavesOutAValue() {
        return leftOutAs != null && !Tag.NULL.marks(Slice.of(leftOutAs));
    }

    /** Tells whether an added field is zero, false, empty or null in a record. */
    boolean holdsPlainValueIn(Object record) {
        return Arrays.equals(codec.encodeNullable(property.in(record)), leftOutAs);
    }

    /** Returns whether the stored field has something that is lost unless it is kept on purpose. */
    boolean hides(Slice stored) {
        return codec.hides(stored) || isNullThatIsOmitted(stored);
    }

    /** Returns whether the stored field has numbers or a null whose exact form a copy of what is read would lack. */
    boolean hidesForm(Slice stored) {
        try {
            return isNullThatIsOmitted(stored) || codec.hidesIn(ScalarCodec.class, stored);
        } catch (MalformedException beyondThisType) {
            return true;
        }
    }

    /** Another version may have a default for the field, and so tell a null from a missing one. */
    private boolean isNullThatIsOmitted(Slice stored) {
        return Tag.NULL.marks(stored) && omits(Values.NULL);
    }

    /** Returns the value as the field is stored, which is empty if it is left out. */
    byte[] encode(@Nullable Object value, Encoding encoding) {
        byte[] encoded = codec.encodeNullable(value, encoding);
        if (encoding.isStored() && encoded.length == 1 && Tag.NULL.marks(Slice.of(encoded))) {
            forbidIfRequired();
        }
        return omits(encoded) ? Fields.NONE : encoded;
    }

    /** Does the same for the successor of a stored field that {@link #hidesForm}, given what that is read as. */
    byte[] encodeOver(@Nullable Object value, Encoding encoding, Slice stored, @Nullable Object asRead) {
        byte[] encoded = encode(value, encoding);
        if (isSame(value, asRead)) {
            return Values.copy(stored);
        }
        boolean isCollection = Stream.of(Tag.LIST, Tag.SET, Tag.MAP).anyMatch(tag -> tag.marks(stored));
        if (isCollection && encoded.length > 1) {
            throw new MappingException(
                    "The stored " + name() + " has numbers that this version reads without their last digits or "
                            + "their scale, and a change would lose those. Declare them with the wider type, or use overwrite.");
        }
        return encoded;
    }

    boolean canRead(Slice stored) {
        try {
            codec.decodeNullable(stored);
            return true;
        } catch (MalformedException | MappingException unreadable) {
            return false;
        }
    }

    /** Compares by bytes, since a record's own {@code equals} may overlook a change. */
    boolean isSame(@Nullable Object one, @Nullable Object other) {
        return Arrays.equals(codec.encodeNullable(one), codec.encodeNullable(other));
    }

    /** Returns whether every object that this version writes has the field. */
    boolean isAlwaysStored() {
        return !property.nullable()
                && !property.isAdded()
                && (!omits(Values.NULL) || (property.type() instanceof Class<?> type && type.isPrimitive()));
    }

    /**
     * Tells whether this field, which is missing, may be one of the unknown ones under another name. Nothing in an object shows whether a
     * field was null or has been renamed, so only a declaration can excuse it.
     */
    boolean mayBeAnyOf(List<Slice> unknown) {
        return !property.nullable()
                && !property.isAdded()
                && !property.hasDefault()
                && unknown.stream().anyMatch(value -> isAlwaysStored() || codec.mayHold(value));
    }

    /** Throws if the field, which has no value, must have one. */
    void forbidIfRequired() {
        if (property.isRequired()) {
            throw new MappingException("The field " + field + " is required, and has no value.");
        }
    }

    /** Returns the constructor's argument for an object that lacks the field. */
    @Nullable
    Object whenMissing() {
        return property.hasDefault() ? Shape.DEFAULT : codec.whenMissing();
    }
}
