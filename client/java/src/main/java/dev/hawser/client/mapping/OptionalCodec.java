package dev.hawser.client.mapping;

import dev.hawser.kernel.bytes.Slice;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;

/** Stores an optional as its content or null, so that a field may change between optional and nullable. */
record OptionalCodec(Codec content) implements Codec {
    @Override
    public List<Codec> parts() {
        return List.of(content);
    }

    @Override
    public byte[] encode(Object value, Encoding encoding) {
        return content.encodeNullable(((Optional<?>) value).orElse(null), encoding);
    }

    @Override
    public Object decode(Slice value) {
        return Optional.of(content.decode(value));
    }

    @Override
    public Object whenNull() {
        return Optional.empty();
    }

    /** A version whose field is a nullable collection would read a missing one as empty. */
    @Override
    public boolean omitsNull() {
        return content.omitsNull();
    }

    @Override
    public boolean hides(Slice stored) {
        return content.hides(stored);
    }

    @Override
    public boolean anyLeaf(Slice stored, BiPredicate<Codec, Slice> test) {
        return content.anyLeaf(stored, test);
    }
}
