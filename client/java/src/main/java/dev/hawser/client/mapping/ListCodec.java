package dev.hawser.client.mapping;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.ReadOnly;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Stores a list's elements in order. */
record ListCodec(Codec element) implements ContainerCodec {
    @Override
    public List<Codec> parts() {
        return List.of(element);
    }

    @Override
    public byte[] encode(Object value, Encoding encoding) {
        return Values.ofParts(Tag.LIST, element.encodeEach((List<?>) value, encoding));
    }

    @Override
    public Object decode(Slice value) {
        List<@Nullable Object> items = new ArrayList<>();
        for (Slice part : Values.toParts(Tag.LIST, value)) {
            items.add(element.decodeNullable(part));
        }
        return ReadOnly.list(items);
    }

    @Override
    public Object whenMissing() {
        return ReadOnly.list(List.of());
    }

    @Override
    public boolean canHide() {
        return element.canHide();
    }

    @Override
    public boolean anyLeaf(Slice stored, BiPredicate<Codec, Slice> test) {
        return Tag.LIST.marks(stored) && element.anyLeafIn(Values.toParts(Tag.LIST, stored), test);
    }
}
