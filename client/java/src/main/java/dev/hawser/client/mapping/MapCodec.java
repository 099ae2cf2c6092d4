package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.values.ReadOnly;
import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Stores a map's entries in the order of their keys' bytes. An entry under an unknown enum constant is hidden, and kept. So are all but the first of the entries whose keys are read as equal. */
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
                Object key = keys.decodeNullable(parts.get(i));
                if (!entries.containsKey(key)) {
                    entries.put(key, values.decodeNullable(parts.get(i + 1)));
                }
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
        NavigableMap<byte[], byte[]> before = Values.toPairs(Tag.MAP, stored);
        Map<@Nullable Object, List<Slice>> dropped = ContainerCodec.byValue(
                keys, before.keySet().stream().map(Slice::of).toList());
        NavigableMap<byte[], byte[]> pairs = new TreeMap<>(before);
        pairs.keySet().removeIf(key -> keys.knows(Slice.of(key)));
        ((Map<?, ?>) value).forEach((key, item) -> {
            List<Slice> equal = dropped.get(key);
            if (equal == null || ContainerCodec.wasReadElsewhere(keys, key, equal)) {
                pairs.put(keys.encodeNullable(key), values.encodeNullable(item));
                return;
            }
            dropped.remove(key);
            boolean namesAHiddenOne = ContainerCodec.wasReadElsewhere(keys, key, equal.subList(0, 1));
            List<byte[]> written = ContainerCodec.encodeOverEqual(keys, key, equal);
            for (int i = 0; i < equal.size(); i++) {
                byte[] old = Objects.requireNonNull(before.get(Values.copy(equal.get(i))));
                pairs.put(written.get(i), i == 0 ? values.encodeOver(item, Slice.of(old)) : old);
                if (i == 0 && equal.size() > 1 && (namesAHiddenOne || !isUnchanged(item, Slice.of(old)))) {
                    throw standsForSeveral("changes the value of", key);
                }
            }
        });
        dropped.forEach((key, equal) -> {
            if (equal.size() > 1) {
                throw standsForSeveral("removes", key);
            }
        });
        return Values.ofPairs(Tag.MAP, pairs);
    }

    private boolean isUnchanged(@Nullable Object item, Slice old) {
        return Arrays.equals(values.encodeOver(item, old), values.encodeOver(values.decodeNullable(old), old));
    }

    private static MappingException standsForSeveral(String change, @Nullable Object key) {
        return new MappingException("This edit of a nested map " + change + " the key " + key + ", which stands for "
                + "several keys that only a newer version can tell apart. A value could be lost unseen. Edit it with "
                + "that version, or use overwrite.");
    }
}
