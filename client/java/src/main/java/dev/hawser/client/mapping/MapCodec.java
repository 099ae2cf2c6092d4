package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.ReadOnly;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stores a map's entries in the order of their keys' bytes. Of those whose keys are unknown constants, it shows the first. */
record MapCodec(Codec keys, Codec values) implements ContainerCodec {
    @Override
    public List<Codec> parts() {
        return List.of(keys, values);
    }

    @Override
    public byte[] encode(Object value, Encoding encoding) {
        NavigableMap<byte[], byte[]> pairs = Values.newPairs();
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
            pairs.put(keys.encodeNullable(entry.getKey(), encoding), values.encodeNullable(entry.getValue(), encoding));
        }
        if (pairs.size() < ((Map<?, ?>) value).size()) {
            throw new MappingException("A nested map has two keys that would be stored as one.");
        }
        return Values.ofPairs(Tag.MAP, pairs);
    }

    @Override
    public Object decode(Slice value) {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        List<Slice> parts = Values.toParts(Tag.MAP, value);
        for (int i = 0; i < parts.size(); i += 2) {
            Object key = keys.decodeNullable(parts.get(i));
            if (!entries.containsKey(key)) {
                entries.put(key, values.decodeNullable(parts.get(i + 1)));
            }
        }
        if (2 * entries.size() < parts.size()) {
            ContainerCodec.requireNoneHiddenBehindAnother(
                    keys, IntStream.range(0, parts.size() / 2).mapToObj(entry -> parts.get(2 * entry)));
        }
        if (entries.size() > 1) {
            ContainerCodec.inOrder(entries.keySet()).toList().forEach(key -> entries.put(key, entries.remove(key)));
        }
        return ReadOnly.map(entries);
    }

    @Override
    public Object whenMissing() {
        return ReadOnly.map(Map.of());
    }

    @Override
    public boolean canHide() {
        return keys.canHide() || values.canHide();
    }

    @Override
    public boolean anyLeaf(Slice stored, BiPredicate<Codec, Slice> test) {
        List<Slice> parts = Tag.MAP.marks(stored) ? Values.toParts(Tag.MAP, stored) : List.of();
        for (int i = 0; i < parts.size(); i++) {
            if ((i % 2 == 0 ? keys : values).anyLeaf(parts.get(i), test)) {
                return true;
            }
        }
        return false;
    }
}
