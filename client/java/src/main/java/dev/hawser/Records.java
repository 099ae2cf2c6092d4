package dev.hawser;

import dev.hawser.client.mapping.ObjectMapper;
import org.jspecify.annotations.Nullable;

/** Says where a record comes from, so that it can be written although another version has stored fields that this one lacks. */
public final class Records {
    private Records() {}

    /**
     * Returns a copy of a record with one field changed. The copy of a record that was read carries its unknown fields and constants.
     *
     * @throws MappingException if the record has no such field, or the value is of the wrong type
     */
    public static <T> T with(T record, String field, @Nullable Object value) {
        return ObjectMapper.forRecord(record).with(record, field, value);
    }

    /**
     * Declares that a record which the application has built is a copy of no stored one, and returns it. It can then be stored
     * although the process has met unknown fields of its type. This does not cover the records inside it.
     */
    public static <T> T asNew(T record) {
        return ObjectMapper.forRecord(record).asNew(record);
    }
}
