package dev.hawser.client.mapping;

import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Stores a list's elements in order. */
record ListCodec(Codec element) implements Codec {
    @Override
    public byte[] encode(Object value) {
        List<byte[]> parts = new ArrayList<>();
        for (Object item : (List<?>) value) {
            parts.add(element.encodeNullable(item));
        }
        return Values.ofParts(Tag.LIST, parts);
    }

    @Override
    public Object decode(Slice value) {
        List<@Nullable Object> items = new ArrayList<>();
        for (Slice part : Values.toParts(Tag.LIST, value)) {
            items.add(element.decodeNullable(part));
        }
        return Collections.unmodifiableList(items);
    }

    @Override
    public Object whenMissing() {
        return List.of();
    }

    @Override
    public boolean omitsNull() {
        return false;
    }

    @Override
    public boolean evolves() {
        return element.evolves();
    }

    /**
     * An element that the application left as it was keeps its stored form, wherever it has moved. An edited one cannot be
     * told from a new one, and matching by position would hand one element's fields to another.
     */
    @Override
    public byte[] restoreUnknown(byte[] stored, byte[] fresh) {
        Map<byte[], Deque<byte[]>> storedByRewritten = new TreeMap<>(Arrays::compareUnsigned);
        for (Slice part : Values.toParts(Tag.LIST, Slice.of(stored))) {
            byte[] item = Values.copy(part);
            storedByRewritten
                    .computeIfAbsent(element.rewrite(item), rewritten -> new ArrayDeque<>())
                    .add(item);
        }
        List<byte[]> parts = new ArrayList<>();
        for (Slice part : Values.toParts(Tag.LIST, Slice.of(fresh))) {
            byte[] item = Values.copy(part);
            Deque<byte[]> originals = storedByRewritten.get(item);
            parts.add(originals == null || originals.isEmpty() ? item : originals.remove());
        }
        return Values.ofParts(Tag.LIST, parts);
    }
}
