package dev.hawser.client.mapping;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.Tag;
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
    default byte[] encode(Object value, Encoding encoding) {
        RecordCodec record = recordFor(value);
        encoding.enter(value);
        try {
            return record.encodeFields(value, encoding, Tag.RECORD.with(Fields.NONE));
        } finally {
            encoding.leave();
        }
    }

    @Override
    default Object decode(Slice value) {
        return decodeFields(Tag.RECORD.payload(value));
    }

    @Override
    default boolean mayHold(Slice stored) {
        return Tag.RECORD.marks(stored);
    }

    @Override
    default boolean hides(Slice stored) {
        return Tag.RECORD.marks(stored) && hidesInFields(Tag.RECORD.payload(stored));
    }

    /** Does for pairs of name and value what {@link #hides} does for a value. */
    boolean hidesInFields(Slice fields);
}
