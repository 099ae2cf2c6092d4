package dev.hawser.client.mapping;

import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.Reference;

/** Stores a reference as its target's share and key, and the share's generation unless that is 0. */
record RefCodec(Class<?> target) implements Codec {
    @Override
    public byte[] encode(Object value, Encoding encoding) {
        StoredRef<?> ref = (StoredRef<?>) value;
        encoding.noteReference(ref);
        return new Reference(ref.share(), ref.target().generation(), ref.storedKey()).encode();
    }

    @Override
    public Object decode(Slice value) {
        Reference stored = Reference.decode(value);
        return new StoredRef<>(new ShareIdentity(stored.share(), stored.generation()), stored.key(), target);
    }
}
