package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.client.values.Tag;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores a constant by name, so that constants may be added and reordered. One that this version lacks is read as the
 * constant named {@code UNKNOWN} if there is one, and otherwise as null.
 */
final class EnumCodec implements Codec {
    private static final String STAND_IN = "UNKNOWN";

    /** The stored names that this process has read as an enum's stand-in, its own included. Two are enough to know that there are several. */
    private static final ClassValue<Set<String>> READ_AS_STAND_IN = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
            return ConcurrentHashMap.newKeySet();
        }
    };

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
        String name = Values.toString(value);
        Object constant = byName.get(name);
        if (constant != null && !name.equals(STAND_IN)) {
            return constant;
        }
        Set<String> met = READ_AS_STAND_IN.get(type);
        if (met.size() < 2) {
            met.add(name);
        }
        return standIn();
    }

    /** Returns what a constant that this version lacks is read as. */
    @Nullable
    Object standIn() {
        return byName.get(STAND_IN);
    }

    /** Demands that the stand-in which is to go over an unknown constant can only have been read from that constant. */
    void requireStandsOnlyFor(Slice unknown) {
        if (!READ_AS_STAND_IN.get(type).equals(Set.of(Values.toString(unknown)))) {
            throw ambiguousStandIn();
        }
    }

    /** A constant has no room to say what it was read from. So once the stand-in has stood for another, it may do so wherever it is. */
    void requireNoStandIn(Object value) {
        if (value.equals(standIn()) && !Set.of(STAND_IN).containsAll(READ_AS_STAND_IN.get(type))) {
            throw ambiguousStandIn();
        }
    }

    Class<?> type() {
        return type;
    }

    private MappingException ambiguousStandIn() {
        return new MappingException("This " + type.getSimpleName() + "." + STAND_IN
                + " may stand for a constant that this version does not know, which would be lost. Move such a "
                + "value with moveTo, do not write it back, or keep it inside a record. If you mean " + STAND_IN
                + " itself, use overwrite.");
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
    public void forEachShown(Slice stored, BiConsumer<Codec, Slice> visitor) {
        if (Tag.STRING.marks(stored) || Tag.NULL.marks(stored)) {
            visitor.accept(this, stored);
        }
    }

    @Override
    public boolean mayKeep(@Nullable Object value) {
        return Objects.equals(value, standIn());
    }

    @Override
    public byte[] encodeKeeping(@Nullable Object value, Slice stored) {
        return Objects.equals(value, decode(stored)) ? Values.copy(stored) : encodeNullable(value);
    }
}
