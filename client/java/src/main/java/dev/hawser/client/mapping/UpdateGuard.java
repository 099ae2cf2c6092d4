package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The condition of an update: the object is a record, and the program reads the guarded values in its fields.
 *
 * <p>A leader knows no types, and can only compare bytes. So it is given a stored form on which the condition has been found true here. If
 * it has another, its denial carries the object, and {@link #holdsFor} judges that.
 */
final class UpdateGuard {
    private final RecordCodec record;
    private final Function<byte[], Object> decoder;
    private final Map<String, List<@Nullable Object>> guarded;
    private final List<Component> components;

    /** The guarded fields as this program would store them, as a patch. */
    private final byte[] ownForm;

    UpdateGuard(
            RecordCodec record,
            Function<byte[], Object> decoder,
            Map<String, List<@Nullable Object>> guarded,
            byte[] ownForm) {
        this.record = record;
        this.decoder = decoder;
        this.guarded = guarded;
        this.ownForm = ownForm;
        components = record.components().stream()
                .filter(component -> guarded.containsKey(component.name()))
                .toList();
    }

    void addTo(ShareWriter share, Key key) {
        if (!share.leavesGuardToLeader(key)) {
            byte[] current = share.get(key);
            if (current == null || !holdsFor(current)) {
                share.failGuard(key);
            }
            return;
        }
        byte[] likely = share.likelyAtLeader(key);
        Guard guard = likely == null ? null : expecting(key, likely, true);
        if (guard == null) {
            // The copy may lag behind a write in this program's own form. A constructor could read even that as another
            // value.
            guard = expecting(key, Fields.merge(likely == null ? Fields.NONE : likely, ownForm), false);
        }
        if (guard != null) {
            share.guard(guard, this::holdsFor);
        } else {
            share.askAbout(key, this::holdsFor);
        }
    }

    private boolean holdsFor(byte[] object) {
        return holdsFor(object, readOrNull(object));
    }

    private boolean holdsFor(byte[] object, @Nullable Object read) {
        return !ObjectMapper.isPlain(object)
                && components.stream()
                        .allMatch(component -> expectedOf(component).stream()
                                .allMatch(expected -> holdsFor(component, expected, object, read)));
    }

    private List<@Nullable Object> expectedOf(Component component) {
        return guarded.getOrDefault(component.name(), List.of());
    }

    /** An update can repair a record that cannot be read as a whole. Its guarded fields are then decoded by themselves. */
    private boolean holdsFor(Component component, @Nullable Object expected, byte[] object, @Nullable Object read) {
        Slice field = Fields.find(object, component.field());
        if (expected == null && (field == null ? !component.leavesOutAValue() : Tag.NULL.marks(field))) {
            return true;
        }
        Codec codec = component.codec();
        try {
            Object value = read != null ? component.property().in(read) : decodeAlone(component, field);
            // Decoding gives the literal 1 the type of a field that is a long.
            return ReadValues.same(
                    value, expected == null ? null : codec.decodeNullable(Slice.of(codec.encodeNullable(expected))));
        } catch (MalformedException | MappingException unreadable) {
            return false;
        }
    }

    private static @Nullable Object decodeAlone(Component component, @Nullable Slice field) {
        return field == null ? component.whenMissing() : component.codec().decodeNullable(field);
    }

    /** Returns a guard for the stored form that the object has, or null unless the condition is true of that. */
    private @Nullable Guard expecting(Key key, byte[] object, boolean wasStored) {
        Object read = readOrNull(object);
        if ((read == null && !wasStored && !components.isEmpty()) || !holdsFor(object, read)) {
            return null;
        }
        // What a constructor makes of a field may rest on any other.
        boolean needsAll = components.stream()
                .anyMatch(component -> !UntouchedFields.has(record.type(), component.property())
                        || (read != null && isRemade(component, object, read)));
        // No plain value may take the record's place. Release 0.2.0 could leave one beside the fields, which is then
        // expected.
        ByteWriter fields = expectField(object, ObjectMapper.PLAIN_FIELD, new ByteWriter());
        boolean nullIsMissing = true;
        for (Component component : needsAll ? record.components() : components) {
            expectField(object, component.field(), fields);
            nullIsMissing &= Fields.find(object, component.field()) != null
                    || (guarded.containsKey(component.name())
                            && expectedOf(component).stream().allMatch(Objects::isNull));
        }
        return new Guard.Matches(key, fields.toArray(), nullIsMissing);
    }

    private static ByteWriter expectField(byte[] object, String name, ByteWriter fields) {
        Slice field = Fields.find(object, name);
        return fields.writeString(name).writeBytes(field == null ? Fields.NONE : Values.copy(field));
    }

    /** Tells whether the field shows another value than the stored one, as it does for a Kotlin default. */
    private static boolean isRemade(Component component, byte[] object, Object read) {
        return !ReadValues.same(
                decodeAlone(component, Fields.find(object, component.field())),
                component.property().in(read));
    }

    /** An update without guards needs no decoding. */
    private @Nullable Object readOrNull(byte[] object) {
        try {
            return components.isEmpty() ? null : decoder.apply(object);
        } catch (MappingException | AssertionError unreadable) {
            return null;
        }
    }
}
