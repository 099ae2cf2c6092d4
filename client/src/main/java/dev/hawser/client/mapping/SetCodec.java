package dev.hawser.client.mapping;

import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Stores a set's elements in the order of their bytes. An enum constant that this version lacks is hidden, and kept. */
record SetCodec(Codec element) implements Codec {
    @Override
    public byte[] encode(Object value) {
        Set<byte[]> parts = new TreeSet<>(Arrays::compareUnsigned);
        for (Object item : (Set<?>) value) {
            parts.add(element.encodeNullable(item));
        }
        return Values.ofParts(Tag.SET, parts);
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
    public boolean omitsNull() {
        return false;
    }

    @Override
    public boolean evolves() {
        return element.evolves();
    }

    @Override
    public byte[] restoreUnknown(byte[] stored, byte[] fresh) {
        Set<byte[]> wanted = new TreeSet<>(Arrays::compareUnsigned);
        Values.toParts(Tag.SET, Slice.of(fresh)).forEach(part -> wanted.add(Values.copy(part)));
        Set<byte[]> added = new TreeSet<>(Arrays::compareUnsigned);
        added.addAll(wanted);
        Set<byte[]> parts = new TreeSet<>(Arrays::compareUnsigned);
        for (Slice part : Values.toParts(Tag.SET, Slice.of(stored))) {
            byte[] item = Values.copy(part);
            if (!element.knows(part)) {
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
}
