package dev.hawser.client.mapping;

import dev.hawser.client.values.ReadOnly;
import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Stores a set's elements in the order of their bytes. An enum constant that this version lacks is hidden, and kept. */
record SetCodec(Codec element) implements ContainerCodec {
    @Override
    public byte[] encode(Object value) {
        return Values.ofParts(Tag.SET, sorted(element.encodeEach((Set<?>) value)));
    }

    @Override
    public Object decode(Slice value) {
        Set<@Nullable Object> items = new LinkedHashSet<>();
        for (Slice part : Values.toParts(Tag.SET, value)) {
            if (element.knows(part)) {
                items.add(element.decodeNullable(part));
            }
        }
        return ReadOnly.set(items);
    }

    @Override
    public Object whenMissing() {
        return ReadOnly.set(Set.of());
    }

    @Override
    public boolean hides(Slice stored) {
        return element.canHide()
                && Tag.SET.marks(stored)
                && Values.toParts(Tag.SET, stored).stream().anyMatch(element::hides);
    }

    @Override
    public void forEachShown(Slice stored, BiConsumer<Codec, Slice> visitor) {
        if (Tag.SET.marks(stored)) {
            Values.toParts(Tag.SET, stored).stream()
                    .filter(element::knows)
                    .forEach(part -> element.forEachShown(part, visitor));
        }
    }

    @Override
    public boolean mayKeep(@Nullable Object value) {
        return value != null && !(element instanceof ScalarCodec);
    }

    /**
     * An element that is still there keeps its stored form, and so does one that the application never saw. A record that was read
     * elsewhere brings its own hidden parts.
     */
    @Override
    public byte[] encodeKeeping(@Nullable Object value, Slice stored) {
        if (value == null) {
            return Values.NULL;
        }
        List<Slice> before = Values.toParts(Tag.SET, stored);
        Map<@Nullable Object, List<Slice>> byValue = ContainerCodec.byValue(element, before);
        List<byte[]> parts = new ArrayList<>();
        before.stream().filter(part -> !element.knows(part)).forEach(part -> parts.add(Values.copy(part)));
        List<@Nullable Object> added = new ArrayList<>();
        List<byte[]> matched = new ArrayList<>();
        for (Object item : (Set<?>) value) {
            List<Slice> equal = byValue.get(item);
            if (equal == null || ContainerCodec.wasReadElsewhere(element, item, equal)) {
                added.add(item);
            } else {
                parts.addAll(ContainerCodec.encodeOverEqual(element, item, equal));
                equal.forEach(part -> matched.add(Values.copy(part)));
            }
        }
        Set<byte[]> kept = sorted(parts);
        List<Slice> dropped = before.stream()
                .filter(part -> !kept.contains(Values.copy(part)))
                .toList();
        added.forEach(item -> parts.add(ContainerCodec.encodeAdded(element, item, dropped)));
        matched.addAll(parts);
        ContainerCodec.requireNoneRebuilt(element, before, matched, (Set<?>) value);
        return Values.ofParts(Tag.SET, sorted(parts));
    }

    private static Set<byte[]> sorted(Collection<byte[]> parts) {
        Set<byte[]> sorted = new TreeSet<>(Arrays::compareUnsigned);
        sorted.addAll(parts);
        return sorted;
    }
}
