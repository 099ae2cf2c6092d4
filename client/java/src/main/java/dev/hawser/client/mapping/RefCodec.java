package dev.hawser.client.mapping;

import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Stores a reference as its target's share and key, and the share's generation unless that is 0. */
record RefCodec(Class<?> target) implements Codec {
    @Override
    public byte[] encode(Object value, Encoding encoding) {
        StoredRef<?> ref = (StoredRef<?>) value;
        List<byte[]> parts = new ArrayList<>(List.of(
                ref.share().getBytes(StandardCharsets.UTF_8), ref.storedKey().bytes()));
        if (ref.target().generation() != 0) {
            parts.add(new ByteWriter().writeVarint(ref.target().generation()).toArray());
        }
        return Values.ofParts(Tag.REF, parts);
    }

    @Override
    public Object decode(Slice value) {
        ByteReader in = Tag.REF.payload(value).reader();
        String share = in.readString();
        Key key = Key.read(in);
        long generation = in.hasMore() ? in.readSlice().reader().readVarint() : 0;
        return new StoredRef<>(new ShareIdentity(share, generation), key, target);
    }
}
