package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.KnownFields;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores a sealed interface as the fields of one of its records, and one more that names the record. A name that this
 * version lacks is read as the record {@code Unknown}, if there is one without components. All fields are hidden from that
 * record, the name too, so it is written back as it came.
 */
final class SealedCodec implements FieldsCodec {
    private static final String TYPE_FIELD = KnownFields.TYPE_FIELD;
    private static final byte[] STORED_TYPE_FIELD = TYPE_FIELD.getBytes(StandardCharsets.UTF_8);
    static final String STAND_IN = "Unknown";

    private final Class<?> type;
    private final Map<Class<?>, RecordCodec> byClass = new HashMap<>();
    private final Map<String, RecordCodec> byName = new TreeMap<>();
    private @Nullable RecordCodec standIn;

    /** Makes a codec that {@link #permit} must complete. They are two steps because a record may hold the interface. */
    SealedCodec(Class<?> type) {
        this.type = type;
    }

    /** Adds one of the records, given a codec that is used nowhere else. */
    void permit(Class<?> record, RecordCodec codec) {
        String name = record.getSimpleName();
        byClass.put(record, codec);
        if (byName.put(name, codec) != null) {
            throw new MappingException("Cannot share " + type.getName() + ", because two of its records are called "
                    + name + ". Rename one.");
        }
        if (name.equals(STAND_IN) && codec.components().isEmpty()) {
            standIn = codec;
            codec.markAsStandIn();
            return;
        }
        MethodHandle accessor =
                MethodHandles.dropArguments(MethodHandles.constant(Object.class, name), 0, Object.class);
        Shape.Property property =
                new Shape.Property(TYPE_FIELD, String.class, accessor, false, false, List.of(), false);
        codec.add(new Component(property, -1, Objects.requireNonNull(ScalarCodec.of(String.class))));
    }

    @Override
    public List<Codec> parts() {
        return List.copyOf(byName.values());
    }

    @Override
    public RecordCodec recordFor(Object value) {
        return Objects.requireNonNull(byClass.get(type.cast(value).getClass()));
    }

    @Override
    public @Nullable RecordCodec recordIn(Slice fields) {
        String name = nameIn(fields);
        return name == null ? standIn : byName.getOrDefault(name, standIn);
    }

    @Override
    public Object decodeFields(Slice fields) {
        RecordCodec record = recordIn(fields);
        if (record != null) {
            return record.decodeFields(fields);
        }
        String name = nameIn(fields);
        throw new MappingException(
                name == null
                        ? "It was not stored as a sealed type, since it has no field " + TYPE_FIELD + "."
                        : "It holds a " + name + ", and this version of " + type.getSimpleName() + " has only "
                                + byName.keySet() + ". Give it a record " + STAND_IN + "() to stand for any other.");
    }

    @Override
    public boolean hidesInFields(Slice fields) {
        RecordCodec record = recordIn(fields);
        return record == null || record.hidesInFields(fields);
    }

    /** Returns an encoded record as a sealed type stores it. */
    static byte[] withName(Class<?> record, byte[] value) {
        var fields = Values.toPairs(Tag.RECORD, Slice.of(value));
        fields.putIfAbsent(STORED_TYPE_FIELD, Values.ofString(record.getSimpleName()));
        return Values.ofPairs(Tag.RECORD, fields);
    }

    static @Nullable String nameIn(Slice fields) {
        Slice name = new FieldCursor(fields).advanceTo(STORED_TYPE_FIELD);
        return name != null && Tag.STRING.marks(name) ? Values.toString(name) : null;
    }
}
