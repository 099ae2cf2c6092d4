package dev.hawser.client.mapping;

import dev.hawser.client.values.ReadOnly;
import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiConsumer;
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
        return ReadOnly.map(entries);
    }

    @Override
    public Object whenMissing() {
        return ReadOnly.map(Map.of());
    }

    @Override
    public boolean hides(Slice stored) {
        if (!Tag.MAP.marks(stored) || !(keys.canHide() || values.canHide())) {
            return false;
        }
        List<Slice> parts = Values.toParts(Tag.MAP, stored);
        for (int i = 0; i < parts.size(); i += 2) {
            if (keys.hides(parts.get(i)) || values.hides(parts.get(i + 1))) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void forEachShown(Slice stored, BiConsumer<Codec, Slice> visitor) {
        if (Tag.MAP.marks(stored)) {
            Values.toPairs(Tag.MAP, stored).forEach((key, value) -> {
                if (keys.knows(Slice.of(key))) {
                    keys.forEachShown(Slice.of(key), visitor);
                    values.forEachShown(Slice.of(value), visitor);
                }
            });
        }
    }

    @Override
    public boolean mayKeep(@Nullable Object value) {
        return value != null
                && (!(keys instanceof ScalarCodec)
                        || ((Map<?, ?>) value).values().stream().anyMatch(values::mayKeep));
    }

    /** A value is an edit of the stored one under the same key. */
    @Override
    public byte[] encodeKeeping(@Nullable Object value, Slice stored) {
        if (value == null) {
            return Values.NULL;
        }
        Map<@Nullable Object, @Nullable Object> wanted = new HashMap<>((Map<?, ?>) value);
        Map<@Nullable Object, @Nullable Object> added = new HashMap<>(wanted);
        NavigableMap<byte[], byte[]> pairs = Values.newPairs();
        Values.toPairs(Tag.MAP, stored).forEach((storedKey, storedValue) -> {
            if (!keys.knows(Slice.of(storedKey))) {
                pairs.put(storedKey, storedValue);
                return;
            }
            Object key = keys.decodeNullable(Slice.of(storedKey));
            if (wanted.containsKey(key)) {
                pairs.put(storedKey, values.encodeOver(wanted.get(key), Slice.of(storedValue)));
                added.remove(key);
            }
        });
        added.forEach((key, item) -> pairs.put(keys.encodeNullable(key), values.encodeNullable(item)));
        return Values.ofPairs(Tag.MAP, pairs);
    }
}
