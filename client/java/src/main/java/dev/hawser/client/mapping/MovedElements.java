package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Notices an edit that drops a nested record with unknown fields, and adds a built one of its type in another place. If that is a changed
 * copy, the fields would be lost. Each list and set has a stricter check of its own.
 */
final class MovedElements {
    private record Element(FieldsCodec codec, Object value) {
        ByteBuffer encoded() {
            return ByteBuffer.wrap(codec.encode(value));
        }

        /** Returns whether it was read from fields that its own class lacks. */
        boolean hasUnknownFields() {
            byte[] stored = ReadRecords.hiddenFrom(value);
            return stored != null && codec.recordFor(value).lacksAnyOf(Slice.of(stored));
        }
    }

    private final List<Element> elements = new ArrayList<>();

    private MovedElements() {}

    /** Returns why an edit that sets these fields must be refused, or null if it need not be. */
    static @Nullable String riskOf(
            RecordCodec record, Map<String, @Nullable Object> values, byte[] before, byte[] after) {
        var given = new MovedElements();
        record.components().forEach(component -> given.note(component.codec(), values.get(component.name())));
        if (given.elements.stream().allMatch(element -> ReadRecords.wasRead(element.value))) {
            return null;
        }
        try {
            return given.judge(elementsIn(record, before), elementsIn(record, after));
        } catch (MalformedException | MappingException unreadable) {
            // Writing over a value that cannot be read is the only way to repair it.
            return null;
        }
    }

    /** Returns the same for a put of a built record. */
    static @Nullable String riskOfPut(RecordCodec record, Object value, byte[] before, byte[] after) {
        Map<String, @Nullable Object> values = new HashMap<>();
        record.components()
                .forEach(component ->
                        values.put(component.name(), component.property().in(value)));
        return riskOf(record, values, before, after);
    }

    private @Nullable String judge(List<Element> before, List<Element> after) {
        // Records that were read bring their own fields, so only those that built ones have kept make up for a loss.
        List<Element> read = elements.stream()
                .filter(element -> ReadRecords.wasRead(element.value))
                .toList();
        Map<Class<?>, Integer> lost = new HashMap<>();
        List<Element> gone = without(before, read);
        for (Element dropped : gone) {
            lost.merge(dropped.value.getClass(), dropped.hasUnknownFields() ? 1 : 0, Integer::sum);
        }
        List<Element> built = without(after, read);
        built.forEach(
                element -> lost.merge(element.value.getClass(), element.hasUnknownFields() ? -1 : 0, Integer::sum));
        return without(built, gone).stream()
                .filter(added -> !added.hasUnknownFields() && lost.getOrDefault(added.value.getClass(), 0) > 0)
                .findFirst()
                .map(added ->
                        "This edit drops a nested " + added.value.getClass().getSimpleName()
                                + " with fields that this version does not know, and adds one that was built in another place. "
                                + "If that is a changed copy, it would lose those fields: move the very record that was read. "
                                + "If it is another thing, remove and add in two puts.")
                .orElse(null);
    }

    /** Takes one out of the first for each of the second that is encoded alike. */
    private static List<Element> without(List<Element> all, List<Element> some) {
        Map<ByteBuffer, Integer> counts = new HashMap<>();
        some.forEach(element -> counts.merge(element.encoded(), 1, Integer::sum));
        return all.stream()
                .filter(element -> counts.merge(element.encoded(), -1, Integer::sum) < 0)
                .toList();
    }

    private static List<Element> elementsIn(RecordCodec record, byte[] fields) {
        var found = new MovedElements();
        found.noteFields(record, record.decodeFields(Slice.of(fields)));
        return found.elements;
    }

    private void note(Codec codec, @Nullable Object value) {
        if (codec instanceof OptionalCodec optional && value instanceof Optional<?> content) {
            note(optional.content(), content.orElse(null));
        } else if (codec instanceof ListCodec list && value instanceof Collection<?> items) {
            items.forEach(item -> note(list.element(), item));
        } else if (codec instanceof SetCodec set && value instanceof Collection<?> items) {
            items.forEach(item -> note(set.element(), item));
        } else if (codec instanceof MapCodec map && value instanceof Map<?, ?> entries) {
            entries.values().forEach(item -> note(map.values(), item));
        } else if (codec instanceof FieldsCodec fields && value != null) {
            if (!fields.recordFor(value).isSingleton()) {
                elements.add(new Element(fields, value));
            }
            noteFields(fields.recordFor(value), value);
        }
    }

    private void noteFields(RecordCodec record, Object value) {
        record.components()
                .forEach(component ->
                        note(component.codec(), component.property().in(value)));
    }
}
