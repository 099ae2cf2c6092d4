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
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Notices an edit that drops a record with unknown fields from one nested list or set, and adds a built one of its type to another. If that
 * is a changed copy, the fields would be lost. Each list and set checks the same within itself.
 */
final class MovedElements {
    private record Element(FieldsCodec codec, Object value) {
        byte[] encoded() {
            return codec.encode(value);
        }

        boolean hasUnknownParts() {
            Slice stored = Slice.of(encoded());
            return codec.hides(stored) && !ContainerCodec.hidesOnlyDigits(codec, stored);
        }
    }

    private final List<Element> elements = new ArrayList<>();

    private MovedElements() {}

    /** Returns why an edit that sets these fields must be refused, or null if it need not be. */
    static @Nullable String riskOf(
            RecordCodec record, Map<String, @Nullable Object> values, byte[] before, byte[] after) {
        var given = new MovedElements();
        record.components().forEach(component -> given.note(component.codec(), values.get(component.name())));
        given.elements.removeIf(element -> ReadRecords.wasRead(element.value));
        try {
            return given.elements.isEmpty() ? null : given.judge(elementsIn(record, before), elementsIn(record, after));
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
        Map<ByteBuffer, Integer> gain = new HashMap<>();
        before.forEach(element -> gain.merge(ByteBuffer.wrap(element.encoded()), -1, Integer::sum));
        after.forEach(element -> gain.merge(ByteBuffer.wrap(element.encoded()), 1, Integer::sum));
        Set<Class<?>> added = elements.stream()
                .filter(element -> gain.getOrDefault(ByteBuffer.wrap(element.encoded()), 0) > 0)
                .map(element -> element.value.getClass())
                .collect(Collectors.toSet());
        // One with an equals of its own may have been changed where it is, and has then kept its unknown parts.
        Set<Object> edited = after.stream()
                .filter(element ->
                        gain.getOrDefault(ByteBuffer.wrap(element.encoded()), 0) > 0 && element.hasUnknownParts())
                .map(Element::value)
                .collect(Collectors.toSet());
        for (Element old : before) {
            if (added.contains(old.value.getClass())
                    && gain.getOrDefault(ByteBuffer.wrap(old.encoded()), 0) < 0
                    && old.hasUnknownParts()
                    && !edited.contains(old.value)) {
                return "This edit drops a " + old.value.getClass().getSimpleName()
                        + " with fields that this version does not know from a nested list or set, and adds one that was "
                        + "built to another. If that is a changed copy, it would lose those fields: move the very record "
                        + "that was read. If it is another thing, remove and add in two puts.";
            }
        }
        return null;
    }

    private static List<Element> elementsIn(RecordCodec record, byte[] fields) {
        var found = new MovedElements();
        found.note(record, record.decodeFields(Slice.of(fields)));
        return found.elements;
    }

    private void note(Codec codec, @Nullable Object value) {
        if (codec instanceof OptionalCodec optional && value instanceof Optional<?> content) {
            note(optional.content(), content.orElse(null));
        } else if (codec instanceof ListCodec list && value instanceof Collection<?> items) {
            items.forEach(item -> noteElement(list.element(), item));
        } else if (codec instanceof SetCodec set && value instanceof Collection<?> items) {
            items.forEach(item -> noteElement(set.element(), item));
        } else if (codec instanceof MapCodec map && value instanceof Map<?, ?> entries) {
            entries.values().forEach(item -> note(map.values(), item));
        } else if (codec instanceof FieldsCodec fields && value != null) {
            for (Component component : fields.recordFor(value).components()) {
                note(component.codec(), component.property().in(value));
            }
        }
    }

    private void noteElement(Codec codec, @Nullable Object item) {
        if (codec instanceof FieldsCodec fields
                && item != null
                && !fields.recordFor(item).isSingleton()) {
            elements.add(new Element(fields, item));
        }
        note(codec, item);
    }
}
