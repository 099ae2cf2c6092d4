package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.Update;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes whole objects of one class. A record's components are the object's fields; any other value is the one
 * field with the empty name. Immutable.
 */
public final class ObjectMapper<T> {
    private static final String PLAIN_FIELD = "";
    private static final byte[] REMOVED = new byte[0];

    /** Sending this much more costs less than a merge. */
    private static final int FEW_BYTES = 32;

    private static final int USUAL_PATCH_BYTES = 256;

    private static final ClassValue<ObjectMapper<?>> BY_CLASS = new ClassValue<>() {
        @Override
        protected ObjectMapper<?> computeValue(Class<?> type) {
            return new ObjectMapper<>(type);
        }
    };

    private final Class<T> type;
    private final Codec codec;
    private final boolean hasEvolvingFields;

    private ObjectMapper(Class<T> type) {
        this.type = type;
        codec = Codecs.of(type);
        hasEvolvingFields = codec instanceof RecordCodec record
                && record.components().stream().anyMatch(field -> field.codec().evolves());
    }

    /**
     * Returns the mapper of a class.
     *
     * @throws MappingException if the class cannot be shared
     */
    @SuppressWarnings("unchecked")
    public static <T> ObjectMapper<T> of(Class<T> type) {
        return (ObjectMapper<T>) BY_CLASS.get(type);
    }

    public Class<T> type() {
        return type;
    }

    public byte[] encode(T value) {
        requireValue(value);
        return requireSize(
                codec instanceof RecordCodec record
                        ? record.encodeFields(value, new ByteWriter())
                        : Fields.of(PLAIN_FIELD, codec.encode(value)));
    }

    @SuppressWarnings("unchecked") // The class of a primitive cannot cast its own box.
    public T decode(byte[] object) {
        try {
            if (codec instanceof RecordCodec record) {
                return (T) record.decodeFields(new ByteReader(object));
            }
            Slice stored = Fields.find(object, PLAIN_FIELD);
            Object value = stored == null ? null : codec.decodeNullable(stored);
            if (value == null) {
                throw new MalformedException("it is a record, or a constant that this version lacks");
            }
            return (T) value;
        } catch (MalformedException e) {
            throw new MappingException("A stored object is no " + type.getName() + ": " + e.getMessage() + ".", e);
        }
    }

    public @Nullable T get(ShareReader share, Key key) {
        byte[] object = share.get(key);
        return object == null ? null : decode(object);
    }

    /** Writes the value so that whatever a newer version of its class has stored there survives. */
    public void put(ShareWriter share, Key key, T value) {
        requireValue(value);
        boolean read = share.hasRead(key);
        byte[] stored = read || hasEvolvingFields ? share.peek(key) : null;
        boolean knownAbsent = read && stored == null;
        if (codec instanceof RecordCodec record && !knownAbsent) {
            patch(share, key, record, value, stored == null ? Fields.NONE : stored, read);
            return;
        }
        byte[] object = encode(value);
        // A plain value that is written back as it was read may stand for an enum constant that this version lacks.
        if (stored == null || !Arrays.equals(rewrite(stored), object)) {
            share.write(new Change.Put(key, object));
        }
    }

    /** Writes an {@link Update}. */
    public void update(ShareWriter share, Key key, Update update) {
        byte[] expected = fieldsOf(update.guards());
        byte[] patch = requireSize(fieldsOf(update.values()));
        Guard guard = new Guard.Matches(key, expected);
        if (share.writesTo(key).isEmpty()) {
            share.guard(guard);
        } else if (!guard.holdsFor(share.get(key))) {
            // The leader would check the guard before this transaction's earlier writes, so it was checked here. The
            // verdict rests on a read that may be stale, so the abort is left to the leader, which checks reads first.
            share.guard(new Guard.Presence(key, true));
            share.guard(new Guard.Presence(key, false));
        }
        share.write(new Write.PatchIfPresent(key, patch));
    }

    /** Sends the fields that differ from the stored ones if those have been read, and otherwise all that the class has. */
    private void patch(ShareWriter share, Key key, RecordCodec record, T value, byte[] stored, boolean read) {
        ByteWriter patch = new ByteWriter(Math.min(stored.length + FEW_BYTES, USUAL_PATCH_BYTES));
        FieldCursor storedFields = new FieldCursor(new ByteReader(stored));
        for (Component component : record.components()) {
            Slice storedField = storedFields.advanceTo(component.storedName());
            byte[] fresh = record.encode(component, value);
            byte[] field = fresh;
            if (storedField != null && component.codec().evolves() && Values.compare(storedField, fresh) != 0) {
                field = component.codec().overwrite(Values.copy(storedField), fresh);
                if (!read && !Arrays.equals(field, fresh)) {
                    // Part of the stored value is written back, which is only right if it is still there at commit.
                    share.dependOn(key);
                }
            }
            boolean omitted = component.omits(field);
            boolean unchanged = storedField == null ? omitted : Values.compare(storedField, field) == 0;
            if (!(read && unchanged)) {
                patch.writeBytes(component.storedName()).writeBytes(omitted ? REMOVED : field);
            }
        }
        if (read && patch.size() == 0) {
            return;
        }
        byte[] fields = requireSize(patch.toArray());
        // What was read is still there at commit, so the result is known.
        // As a put it spares every replica and every copy the merge, and the look at the old object.
        boolean nearlyWhole = read && stored.length <= fields.length + FEW_BYTES;
        share.write(
                nearlyWhole
                        ? new Change.Put(key, requireSize(Fields.merge(stored, fields)))
                        : new Change.Patch(key, fields));
    }

    private byte[] rewrite(byte[] object) {
        try {
            return encode(decode(object));
        } catch (MappingException ofAnotherType) {
            return object;
        }
    }

    private byte[] fieldsOf(Map<String, @Nullable Object> values) {
        if (!(codec instanceof RecordCodec record)) {
            throw new MappingException("Only a record has fields to update. Put the whole " + type.getName() + ".");
        }
        Set<String> unmatched = new TreeSet<>(values.keySet());
        ByteWriter fields = new ByteWriter();
        for (Component component : record.components()) {
            if (unmatched.remove(component.name())) {
                byte[] value = encodeField(component, values.get(component.name()));
                fields.writeBytes(component.storedName()).writeBytes(component.omits(value) ? REMOVED : value);
            }
        }
        if (!unmatched.isEmpty()) {
            throw new MappingException(type.getSimpleName() + " has no field " + String.join(" or ", unmatched)
                    + ". Its fields are "
                    + record.components().stream().map(Component::name).toList() + ".");
        }
        return fields.toArray();
    }

    private byte[] encodeField(Component component, @Nullable Object value) {
        try {
            return component.codec().encodeNullable(value);
        } catch (ClassCastException e) {
            throw new MappingException(
                    "The value " + value + " does not fit " + type.getSimpleName() + "." + component.name() + ".", e);
        }
    }

    private byte[] requireSize(byte[] fields) {
        if (fields.length > Fields.MAX_OBJECT_BYTES) {
            throw new IllegalArgumentException("A " + type.getSimpleName() + " takes " + fields.length
                    + " bytes, and the limit for one object is " + Fields.MAX_OBJECT_BYTES
                    + ". Split it over several keys.");
        }
        return fields;
    }

    private static void requireValue(Object value) {
        Objects.requireNonNull(value, "A shared value cannot be null. Delete it instead.");
    }
}
