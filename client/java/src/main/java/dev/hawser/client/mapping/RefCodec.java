package dev.hawser.client.mapping;

import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Stores a reference as its target's share and key. */
record RefCodec(Class<?> target) implements Codec {
    @Override
    public byte[] encode(Object value) {
        StoredRef<?> ref = (StoredRef<?>) value;
        return Values.ofParts(
                Tag.REF,
                List.of(
                        ref.share().getBytes(StandardCharsets.UTF_8),
                        ref.storedKey().bytes()));
    }

    @Override
    public Object decode(Slice value) {
        ByteReader in = Tag.REF.payload(value).reader();
        return new StoredRef<>(in.readString(), Key.read(in), target);
    }
}
