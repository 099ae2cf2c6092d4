package dev.hawser.client.mapping;

import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores a constant by name, so that constants may be added and reordered. One that this version lacks is read as the
 * constant named {@code UNKNOWN} if there is one, and otherwise as null.
 */
final class EnumCodec implements Codec {
    private static final String STAND_IN = "UNKNOWN";

    private final Class<?> type;
    private final List<byte[]> encodedByOrdinal = new ArrayList<>();
    private final Map<String, Object> byName = new HashMap<>();

    EnumCodec(Class<?> type) {
        this.type = type;
        for (Object constant : type.getEnumConstants()) {
            String name = ((Enum<?>) constant).name();
            encodedByOrdinal.add(Values.ofString(name));
            byName.put(name, constant);
        }
    }

    @Override
    public byte[] encode(Object value) {
        return encodedByOrdinal.get(((Enum<?>) type.cast(value)).ordinal());
    }

    @Override
    public @Nullable Object decode(Slice value) {
        Object constant = byName.get(Values.toString(value));
        return constant != null ? constant : byName.get(STAND_IN);
    }

    @Override
    public boolean hides(Slice stored) {
        return Tag.STRING.marks(stored) && !knows(stored);
    }

    @Override
    public boolean knows(Slice value) {
        return Tag.NULL.marks(value) || byName.containsKey(Values.toString(value));
    }

    @Override
    public boolean mayKeep(@Nullable Object value) {
        return Objects.equals(value, byName.get(STAND_IN));
    }

    @Override
    public byte[] encodeKeeping(@Nullable Object value, Slice stored) {
        return Objects.equals(value, decode(stored)) ? Values.copy(stored) : encodeNullable(value);
    }
}
