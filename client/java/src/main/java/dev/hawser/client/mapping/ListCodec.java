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
        return Collections.unmodifiableList(items);
    }

    @Override
    public Object whenMissing() {
        return List.of();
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
        for (byte[] item : Values.copyParts(Tag.LIST, stored)) {
            storedByRewritten
                    .computeIfAbsent(element.rewrite(item), rewritten -> new ArrayDeque<>())
                    .add(item);
        }
        List<byte[]> parts = new ArrayList<>();
        for (byte[] item : Values.copyParts(Tag.LIST, fresh)) {
            Deque<byte[]> originals = storedByRewritten.get(item);
            parts.add(originals == null || originals.isEmpty() ? item : originals.remove());
        }
        return Values.ofParts(Tag.LIST, parts);
    }
}
