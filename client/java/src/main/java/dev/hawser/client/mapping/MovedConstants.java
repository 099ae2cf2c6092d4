package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Notices an edit that may move an enum constant which this version does not know. The application sees a <i>look-alike</i> in its
 * place: the enum's stand-in, or the default that a constructor gives for that. Only the look-alike would arrive. A plain Kotlin
 * object with unknown fields counts as such a constant, and is its own look-alike.
 *
 * <p>The constant may have been moved to any place that is given a look-alike, and does not hold that constant afterwards. That is
 * refused if the edit drops the constant, or if it changes nothing, as a swap would. A record that was read carries its own constants,
 * so its places do not count.
 */
final class MovedConstants {
    private record Constant(Class<?> type, ByteBuffer stored, boolean isUnknown) {
        static Constant of(EnumCodec codec, Slice value) {
            return new Constant(codec.type(), ByteBuffer.wrap(Values.copy(value)), !codec.knows(value));
        }

        static Constant lookAlikeOf(RecordCodec singleton) {
            return new Constant(singleton.type(), ByteBuffer.wrap(Fields.NONE), false);
        }
    }

    private final Tally dropped = new Tally();

    /** What the application has written, outside the records that it has read. */
    private final Tally given = new Tally();

    /** What is stored in those places. */
    private final Tally kept = new Tally();

    private final Set<Constant> lookAlikes = new HashSet<>();

    /** The enums whose unknown constants a constructor leaves out of a collection, so that the application never sees them. */
    private final Set<Class<?>> leftOut = new HashSet<>();

    private MovedConstants() {}

    /** Returns false if the fields have no two places for a constant. */
    static boolean canMoveAny(RecordCodec record, Set<String> fields) {
        List<Component> places = record.components().stream()
                .filter(component -> fields.contains(component.name()) && !(component.codec() instanceof ScalarCodec))
                .toList();
        return places.size() > 1 || !places.stream().allMatch(RecordCodec::isConstant);
    }

    /** Returns why a put of a built record must be refused, or null if it need not be. */
    static @Nullable String riskOfPut(RecordCodec record, Object value, byte[] before, byte[] after) {
        return riskOf(record, before, after, moved -> {
            moved.noteGivenRecord(record, value);
            record.forEachShownIn(Slice.of(after), moved.kept::add);
        });
    }

    /** Returns the same for an update of some fields. */
    static @Nullable String riskOfUpdate(
            RecordCodec record, Map<String, @Nullable Object> values, byte[] before, byte[] after) {
        return riskOf(record, before, after, moved -> {
            for (Component component : record.components()) {
                if (values.containsKey(component.name())) {
                    moved.noteGiven(component.codec(), values.get(component.name()));
                    Slice field = Fields.find(after, component.name());
                    component.codec().forEachShown(field == null ? Slice.of(Values.NULL) : field, moved.kept::add);
                }
            }
        });
    }

    private static @Nullable String riskOf(
            RecordCodec record, byte[] before, byte[] after, Consumer<MovedConstants> noteWritten) {
        var moved = new MovedConstants();
        try {
            record.forEachShownIn(Slice.of(before), moved.dropped::add);
            record.forEachShownIn(Slice.of(after), moved.dropped::remove);
            boolean changesNothing = Arrays.equals(before, after)
                    || (!moved.dropped.unknown().isEmpty() && isWrittenBackAs(record, before, after));
            if (moved.dropped.unknown().stream()
                    .noneMatch(constant -> changesNothing || moved.dropped.of(constant) > 0)) {
                return null;
            }
            record.forEachShownIn(Slice.of(before), moved::noteDefaults);
            noteWritten.accept(moved);
            return moved.judge(changesNothing);
        } catch (MalformedException damaged) {
            // Writing over a value that cannot be read is the only way to repair it.
            return null;
        }
    }

    /** A record that is written back unchanged gains those fields of this version that the stored one lacks. */
    private static boolean isWrittenBackAs(RecordCodec record, byte[] before, byte[] after) {
        try {
            return Arrays.equals(writtenBack(record, Slice.of(before)), writtenBack(record, Slice.of(after)));
        } catch (MappingException unreadable) {
            return false;
        }
    }

    private static byte[] writtenBack(RecordCodec record, Slice fields) {
        return record.encodeFields(record.decodeFields(fields), fields, new ByteWriter());
    }

    /** Finds out what a record's constructor makes of the unknown constants in its fields. */
    private void noteDefaults(Codec codec, Slice fields) {
        if (!(codec instanceof RecordCodec record)) {
            return;
        }
        FieldCursor cursor = new FieldCursor(fields);
        for (Component component : record.components()) {
            Slice stored = cursor.advanceTo(component.storedName());
            try {
                if (stored != null && component.codec().hides(stored)) {
                    noteDefaults(component.codec(), stored, component.property().in(record.decodeFields(fields)));
                }
            } catch (MappingException unreadable) {
                // The application has seen nothing of this record, and so moves nothing out of it.
                return;
            }
        }
    }

    private void noteDefaults(Codec codec, Slice stored, @Nullable Object shown) {
        if (Objects.equals(shown, codec.decodeNullable(stored))) {
            return;
        }
        Map<Class<?>, Integer> byType = new HashMap<>();
        noteReplacements(codec, stored, shown)
                .forEach((constant, gain) -> byType.merge(constant.type, gain, Integer::sum));
        byType.values().removeIf(gain -> gain >= 0);
        leftOut.addAll(byType.keySet());
    }

    /** A constant that was moved into a built record has passed that record's constructor too. */
    private void noteDefaults(RecordCodec record, Object built, Component component) {
        Object value = component.property().in(built);
        Object unknown = RecordCodec.withStandIns(component.codec(), value);
        Object rebuilt = Objects.equals(value, unknown) ? null : record.rebuiltWith(built, component, unknown);
        if (rebuilt != null && !Objects.equals(unknown, component.property().in(rebuilt))) {
            noteReplacements(
                    component.codec(),
                    Slice.of(component.codec().encodeNullable(unknown)),
                    component.property().in(rebuilt));
        }
    }

    /** Takes what a constructor has added to a value for look-alikes, and returns how many it has gained of each constant. */
    private Map<Constant, Integer> noteReplacements(Codec codec, Slice argument, @Nullable Object result) {
        var gains = new Tally();
        codec.forEachShown(Slice.of(codec.encodeNullable(result)), gains::add);
        codec.forEachShown(argument, gains::remove);
        gains.counts.forEach((constant, gain) -> {
            if (gain > 0 && !constant.isUnknown) {
                lookAlikes.add(constant);
            }
        });
        return gains.counts;
    }

    private void noteGiven(Codec codec, @Nullable Object value) {
        if (codec instanceof OptionalCodec optional) {
            noteGiven(optional.content(), value == null ? null : ((Optional<?>) value).orElse(null));
        } else if (codec instanceof EnumCodec constants) {
            noteGiven(Constant.of(constants, Slice.of(constants.encodeNullable(value))), constants.mayKeep(value));
        } else if (codec instanceof ListCodec list && value instanceof Collection<?> items) {
            items.forEach(item -> noteGiven(list.element(), item));
        } else if (codec instanceof SetCodec set && value instanceof Collection<?> items) {
            items.forEach(item -> noteGiven(set.element(), item));
        } else if (codec instanceof MapCodec map && value instanceof Map<?, ?> entries) {
            entries.keySet().forEach(key -> noteGiven(map.keys(), key));
            entries.values().forEach(item -> noteGiven(map.values(), item));
        } else if (codec instanceof FieldsCodec fields && value != null) {
            noteGivenRecord(fields.recordFor(value), value);
        }
    }

    private void noteGivenRecord(RecordCodec record, Object value) {
        byte[] carried = ReadRecords.hiddenFrom(value);
        if (carried != null) {
            record.forEachShownIn(Slice.of(carried), kept::remove);
        } else if (record.isSingleton()) {
            noteGiven(Constant.lookAlikeOf(record), true);
        } else if (!ReadRecords.wasRead(value)) {
            for (Component component : record.components()) {
                noteGiven(component.codec(), component.property().in(value));
                noteDefaults(record, value, component);
            }
        }
    }

    private void noteGiven(Constant constant, boolean isStandIn) {
        given.counts.merge(constant, 1, Integer::sum);
        if (isStandIn) {
            lookAlikes.add(constant);
        }
    }

    private @Nullable String judge(boolean changesNothing) {
        for (Constant constant : dropped.unknown()) {
            String type = constant.type.getSimpleName();
            boolean mayGoElsewhere = lookAlikesGiven(constant.type) > Math.max(0, kept.of(constant));
            if (dropped.of(constant) > 0 && leftOut.contains(constant.type)) {
                return "This edit drops a " + type
                        + " that this version does not know, and that a constructor has left "
                        + "out of a collection. Let the constructor keep it, or use overwrite.";
            } else if (dropped.of(constant) > 0 && mayGoElsewhere) {
                return "This edit drops a " + type
                        + " that this version does not know, and writes what that is read as "
                        + "in another place. If it moves the value, that would be lost. If not, drop it with an update "
                        + "of that field alone, or, if both places are in one field, with a newer version.";
            } else if (changesNothing && kept.of(constant) > 0 && mayGoElsewhere) {
                return "This edit changes nothing that this version can see, but it writes values of " + type
                        + " that only a newer version can tell apart. If it swaps or copies them, that would be lost. "
                        + "If not, leave the write out, or put the very record that was read.";
            }
        }
        return null;
    }

    private int lookAlikesGiven(Class<?> type) {
        return lookAlikes.stream()
                .filter(constant -> constant.type.equals(type))
                .mapToInt(given::of)
                .sum();
    }

    /** Counts the constants among what {@link Codec#forEachShown} visits. */
    private static final class Tally {
        final Map<Constant, Integer> counts = new LinkedHashMap<>();

        void add(Codec codec, Slice value) {
            count(codec, value, 1);
        }

        void remove(Codec codec, Slice value) {
            count(codec, value, -1);
        }

        int of(Constant constant) {
            return counts.getOrDefault(constant, 0);
        }

        List<Constant> unknown() {
            return counts.keySet().stream().filter(Constant::isUnknown).toList();
        }

        private void count(Codec codec, Slice value, int gain) {
            if (codec instanceof EnumCodec constants) {
                counts.merge(Constant.of(constants, value), gain, Integer::sum);
            } else if (codec instanceof RecordCodec record && record.isSingleton()) {
                var object = new Constant(record.type(), ByteBuffer.wrap(Values.copy(value)), record.hidesIn(value));
                counts.merge(object, gain, Integer::sum);
            }
        }
    }
}
