package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.Tag;
import dev.hawser.kernel.values.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Stores a constant by name, so that constants may be added and reordered. One that this version lacks is read as the constant named
 * {@code UNKNOWN}, its stand-in.
 *
 * <p>A constant has no room to say what it was read from. So once the process has met one that it lacks, every {@code UNKNOWN} may be a
 * stand-in, and none is written. Until then it is a constant like any other.
 */
final class EnumCodec implements Codec {
    private static final String STAND_IN = "UNKNOWN";

    private static final ClassValue<AtomicBoolean> MET_UNKNOWN = new ClassValue<>() {
        @Override
        protected AtomicBoolean computeValue(Class<?> type) {
            return new AtomicBoolean();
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
    public byte[] encode(Object value, Encoding encoding) {
        Enum<?> constant = (Enum<?>) type.cast(value);
        if (encoding.isStored()) {
            requireNoStandIn(constant);
        }
        return encodedByOrdinal.get(constant.ordinal());
    }

    @Override
    public Object decode(Slice value) {
        String name = Values.toString(value);
        Object constant = byName.get(name);
        if (constant != null) {
            return constant;
        }
        MET_UNKNOWN.get(type).set(true);
        Object standIn = byName.get(STAND_IN);
        if (standIn == null) {
            throw new MappingException("It holds the constant " + name + ", which this version of "
                    + type.getSimpleName() + " lacks. Give that a constant " + STAND_IN + " to stand for any other.");
        }
        return standIn;
    }

    @Override
    public boolean mayHold(Slice stored) {
        return Tag.STRING.marks(stored) && byName.containsKey(Values.toString(stored));
    }

    /** A stored {@code UNKNOWN} counts too once that is a stand-in, so that the record which holds it can still be written back. */
    @Override
    public boolean hides(Slice stored) {
        if (!Tag.STRING.marks(stored)) {
            return false;
        }
        String name = Values.toString(stored);
        if (!byName.containsKey(name)) {
            MET_UNKNOWN.get(type).set(true);
            return true;
        }
        return isStandIn(type, name);
    }

    static void requireNoStandIn(Enum<?> constant) {
        if (isStandIn(constant.getDeclaringClass(), constant.name())) {
            throw new MappingException(constant.getDeclaringClass().getSimpleName() + "." + STAND_IN
                    + " stands for constants that this version lacks, and cannot be stored. Leave it in the record that you read: "
                    + "put that very record, change its other fields with update or Records.with, or use moveTo.");
        }
    }

    private static boolean isStandIn(Class<?> type, String name) {
        return name.equals(STAND_IN) && MET_UNKNOWN.get(type).get();
    }
}
