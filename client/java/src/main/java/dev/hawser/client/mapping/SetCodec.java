package dev.hawser.client.mapping;

import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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
        return Collections.unmodifiableSet(items);
    }

    @Override
    public Object whenMissing() {
        return Set.of();
    }

    @Override
    public boolean evolves() {
        return element.evolves();
    }

    /** An element that is still there keeps its stored form, and so does one that the application never saw. */
    @Override
    public byte[] restoreUnknown(byte[] stored, byte[] fresh) {
        Set<byte[]> wanted = sorted(Values.copyParts(Tag.SET, fresh));
        Set<byte[]> added = sorted(wanted);
        Set<byte[]> parts = sorted(List.of());
        for (byte[] item : Values.copyParts(Tag.SET, stored)) {
            if (!element.knows(Slice.of(item))) {
                parts.add(item);
                continue;
            }
            byte[] rewritten = element.rewrite(item);
            if (wanted.contains(rewritten)) {
                parts.add(item);
                added.remove(rewritten);
            }
        }
        parts.addAll(added);
        return Values.ofParts(Tag.SET, parts);
    }

    private static Set<byte[]> sorted(Collection<byte[]> parts) {
        Set<byte[]> sorted = new TreeSet<>(Arrays::compareUnsigned);
        sorted.addAll(parts);
        return sorted;
    }
}
