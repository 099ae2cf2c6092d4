package dev.hawser.client.mapping;

import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The mapping of a type whose values are stored as fields: a record, or a sealed interface with a choice of records. */
interface FieldsCodec extends Codec {
    /** Returns the mapping of the value's own class. */
    RecordCodec recordFor(Object value);

    /** Returns the mapping that reads these fields, or null if this version has none. */
    @Nullable
    RecordCodec recordIn(Slice fields);

    /** Builds a value from pairs of name and value. */
    Object decodeFields(Slice fields);

    @Override
    default byte[] encode(Object value) {
        RecordCodec record = recordFor(value);
        return record.encodeFields(
                value, null, Tag.RECORD.start(16 * record.components().size()));
    }

    @Override
    default Object decode(Slice value) {
        return decodeFields(Tag.RECORD.payload(value));
    }

    @Override
    default boolean hides(Slice stored) {
        if (!Tag.RECORD.marks(stored)) {
            return false;
        }
        Slice fields = Tag.RECORD.payload(stored);
        RecordCodec record = recordIn(fields);
        return record != null && record.hidesIn(fields);
    }

    @Override
    default void forEachShown(Slice stored, BiConsumer<Codec, Slice> visitor) {
        RecordCodec record = Tag.RECORD.marks(stored) ? recordIn(Tag.RECORD.payload(stored)) : null;
        if (record != null) {
            record.forEachShownIn(Tag.RECORD.payload(stored), visitor);
        }
    }

    @Override
    default boolean mayKeep(@Nullable Object value) {
        return value != null && !ReadRecords.wasRead(value);
    }

    @Override
    default boolean mayBeRebuiltFrom(@Nullable Object value, Slice stored) {
        return value != null && mayKeep(value) && recordFor(value).equals(recordIn(Tag.RECORD.payload(stored)));
    }

    @Override
    default byte[] encodeKeeping(@Nullable Object value, Slice stored) {
        if (value == null) {
            return Values.NULL;
        }
        Slice fields = Tag.RECORD.payload(stored);
        RecordCodec record = recordFor(value);
        return record.encodeFields(
                value, record.equals(recordIn(fields)) ? fields : null, Tag.RECORD.start(stored.length()));
    }
}
