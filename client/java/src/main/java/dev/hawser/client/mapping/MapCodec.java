package dev.hawser.client.mapping;

import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Stores a map's entries in the order of their keys' bytes. An entry under an unknown enum constant is hidden, and kept. */
record MapCodec(Codec keys, Codec values) implements ContainerCodec {
    @Override
    public byte[] encode(Object value) {
        NavigableMap<byte[], byte[]> pairs = Values.newPairs();
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
            pairs.put(keys.encodeNullable(entry.getKey()), values.encodeNullable(entry.getValue()));
        }
        return Values.ofPairs(Tag.MAP, pairs);
    }

    @Override
    public Object decode(Slice value) {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        List<Slice> parts = Values.toParts(Tag.MAP, value);
        for (int i = 0; i < parts.size(); i += 2) {
            if (keys.knows(parts.get(i))) {
                entries.put(keys.decodeNullable(parts.get(i)), values.decodeNullable(parts.get(i + 1)));
            }
        }
        return Collections.unmodifiableMap(entries);
    }

    @Override
    public Object whenMissing() {
        return Map.of();
    }

    @Override
    public boolean evolves() {
        return keys.evolves() || values.evolves();
    }

    @Override
    public byte[] restoreUnknown(byte[] stored, byte[] fresh) {
        NavigableMap<byte[], byte[]> wanted = Values.toPairs(Tag.MAP, Slice.of(fresh));
        NavigableMap<byte[], byte[]> added = new TreeMap<>(wanted);
        NavigableMap<byte[], byte[]> pairs = Values.newPairs();
        Values.toPairs(Tag.MAP, Slice.of(stored)).forEach((key, storedValue) -> {
            if (!keys.knows(Slice.of(key))) {
                pairs.put(key, storedValue);
                return;
            }
            byte[] rewrittenKey = keys.rewrite(key);
            byte[] freshValue = wanted.get(rewrittenKey);
            if (freshValue != null) {
                pairs.put(key, values.overwrite(storedValue, freshValue));
                added.remove(rewrittenKey);
            }
        });
        pairs.putAll(added);
        return Values.ofPairs(Tag.MAP, pairs);
    }
}
