package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/** Reads a map or a set as a sorted one. It is stored like any other, so a field's type may change between the two. */
record SortedCodec(ContainerCodec plain) implements ContainerCodec {
    @Override
    public List<Codec> parts() {
        return plain.parts();
    }

    @Override
    public byte[] encode(Object value, Encoding encoding) {
        Comparator<?> order =
                value instanceof SortedMap<?, ?> map ? map.comparator() : ((SortedSet<?>) value).comparator();
        if (order != null && !order.equals(Comparator.naturalOrder())) {
            throw new MappingException("A comparator cannot be stored. Sort by the natural order, or use a List.");
        }
        return plain.encode(value, encoding);
    }

    @Override
    public Object decode(Slice value) {
        Object decoded = plain.decode(value);
        Set<?> keys = decoded instanceof Map<?, ?> map ? map.keySet() : (Set<?>) decoded;
        ByteReader.require(!keys.contains(null), "a sorted map or set has null among its keys");
        var sorted = new TreeSet<Object>(keys);
        ByteReader.require(sorted.size() == keys.size(), "a sorted map or set has keys that compare as equal");
        return decoded instanceof Map<?, ?> map
                ? Collections.unmodifiableNavigableMap(new TreeMap<>(map))
                : Collections.unmodifiableNavigableSet(sorted);
    }

    @Override
    public Object whenMissing() {
        return plain instanceof MapCodec ? Collections.emptyNavigableMap() : Collections.emptyNavigableSet();
    }

    @Override
    public boolean canHide() {
        return plain.canHide();
    }

    @Override
    public boolean anyLeaf(Slice stored, BiPredicate<Codec, Slice> test) {
        return plain.anyLeaf(stored, test);
    }
}
