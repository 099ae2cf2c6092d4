package dev.hawser.client.mapping;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.ReadOnly;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Stores a set's elements in the order of their bytes. */
record SetCodec(Codec element) implements ContainerCodec {
    @Override
    public List<Codec> parts() {
        return List.of(element);
    }

    @Override
    public byte[] encode(Object value, Encoding encoding) {
        Set<byte[]> sorted = new TreeSet<>(Arrays::compareUnsigned);
        sorted.addAll(element.encodeEach((Set<?>) value, encoding));
        return Values.ofParts(Tag.SET, sorted);
    }

    @Override
    public Object decode(Slice value) {
        Set<@Nullable Object> items = new LinkedHashSet<>();
        List<Slice> parts = Values.toParts(Tag.SET, value);
        parts.forEach(part -> items.add(element.decodeNullable(part)));
        if (items.size() < parts.size()) {
            ContainerCodec.requireNoneHiddenBehindAnother(element, parts.stream());
        }
        return ReadOnly.set(
                items.size() > 1
                        ? new LinkedHashSet<>(ContainerCodec.inOrder(items).toList())
                        : items);
    }

    @Override
    public Object whenMissing() {
        return ReadOnly.set(Set.of());
    }

    @Override
    public boolean canHide() {
        return element.canHide();
    }

    @Override
    public boolean anyLeaf(Slice stored, BiPredicate<Codec, Slice> test) {
        return Tag.SET.marks(stored) && element.anyLeafIn(Values.toParts(Tag.SET, stored), test);
    }
}
