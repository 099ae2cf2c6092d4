package dev.hawser.client.mapping;

import dev.hawser.kernel.bytes.Slice;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Stores an optional as its content or null, so that a field may change between optional and nullable. */
record OptionalCodec(Codec content) implements Codec {
    @Override
    public byte[] encode(Object value) {
        return content.encodeNullable(((Optional<?>) value).orElse(null));
    }

    @Override
    public Object decode(Slice value) {
        return Optional.ofNullable(content.decode(value));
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
    public void forEachShown(Slice stored, BiConsumer<Codec, Slice> visitor) {
        content.forEachShown(stored, visitor);
    }

    @Override
    public boolean mayKeep(@Nullable Object value) {
        return content.mayKeep(value == null ? null : ((Optional<?>) value).orElse(null));
    }

    @Override
    public byte[] encodeKeeping(@Nullable Object value, Slice stored) {
        return content.encodeKeeping(value == null ? null : ((Optional<?>) value).orElse(null), stored);
    }
}
