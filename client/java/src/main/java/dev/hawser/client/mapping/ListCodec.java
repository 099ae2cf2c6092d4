package dev.hawser.client.mapping;

import dev.hawser.client.values.ReadOnly;
import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores a list's elements in order. */
record ListCodec(Codec element) implements ContainerCodec {
    @Override
    public byte[] encode(Object value) {
        return Values.ofParts(Tag.LIST, element.encodeEach((List<?>) value));
    }

    @Override
    public Object decode(Slice value) {
        List<@Nullable Object> items = new ArrayList<>();
        for (Slice part : Values.toParts(Tag.LIST, value)) {
            items.add(element.decodeNullable(part));
        }
        return ReadOnly.list(items);
    }

    @Override
    public Object whenMissing() {
        return ReadOnly.list(List.of());
    }

    @Override
    public boolean hides(Slice stored) {
        return !(element instanceof ScalarCodec)
                && Tag.LIST.marks(stored)
                && Values.toParts(Tag.LIST, stored).stream().anyMatch(element::hides);
    }

    @Override
    public boolean mayKeep(@Nullable Object value) {
        return value != null
                && (element instanceof EnumCodec || ((List<?>) value).stream().anyMatch(element::mayKeep));
    }

    /**
     * An element that equals a stored one is taken for it, wherever it has moved. An edited one cannot be told from a new
     * one, and matching by position would hand one element's fields to another. So such an edit is refused.
     */
    @Override
    public byte[] encodeKeeping(@Nullable Object value, Slice stored) {
        if (value == null) {
            return Values.NULL;
        }
        Map<@Nullable Object, Deque<Slice>> storedByValue = new HashMap<>();
        for (Slice part : Values.toParts(Tag.LIST, stored)) {
            storedByValue
                    .computeIfAbsent(element.decodeNullable(part), any -> new ArrayDeque<>())
                    .add(part);
        }
        List<byte[]> parts = new ArrayList<>();
        List<@Nullable Object> added = new ArrayList<>();
        for (Object item : (List<?>) value) {
            Deque<Slice> equal = storedByValue.get(item);
            Slice match = equal == null ? null : equal.poll();
            if (match == null) {
                added.add(item);
            }
            parts.add(element.encodeOver(item, match));
        }
        ContainerCodec.requireNoneRebuilt(element, Values.toParts(Tag.LIST, stored), parts, added);
        return Values.ofParts(Tag.LIST, parts);
    }
}
