package dev.hawser.client.mapping;

import dev.hawser.Ref;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Notices a record that is built from one with hidden parts after the snapshot or transaction that read it has ended. It only ever leads
 * to a refusal. There is one for each family of records, which any thread may use.
 *
 * <p>Each string or collection that is decoded is an instance of its own, so a record that holds one was made from the original. Numbers
 * leave no such trace. An identity of numbers is therefore remembered by its value, and an original with neither makes every record suspect.
 */
final class Traces {
    /** Beyond this, every record of the family is suspect. */
    private static final int MAX_IDENTITIES = 100_000;

    private static final WeakIdentityMap<Trace> BY_VALUE = new WeakIdentityMap<>();

    private static final ByClass<Traces> BY_FAMILY = new ByClass<>() {
        @Override
        protected Traces computeValue(Class<?> family) {
            return new Traces();
        }
    };

    private final Set<ByteBuffer> identities = ConcurrentHashMap.newKeySet();
    private volatile boolean suspectsAll;

    /** @param identity if the value is no part of the original's identity, the one that a copy must have as well */
    private record Trace(Traces family, @Nullable ByteBuffer identity) {}

    private final Trace ofAnyCopy = new Trace(this, null);

    private Traces() {}

    static Traces of(Class<?> family) {
        return BY_FAMILY.get(family);
    }

    /** Notes an original, given the values that were just decoded for its identity, or for all its fields if it has none. */
    void remember(List<@Nullable Object> values, @Nullable ByteBuffer identity) {
        boolean traced = false;
        for (Object field : values) {
            Object value = contentOf(field);
            if (value != null && isOwnInstance(value)) {
                BY_VALUE.put(value, ofAnyCopy, false);
                traced = true;
            }
        }
        if (traced || suspectsAll) {
            return;
        }
        if (identity != null && identities.size() < MAX_IDENTITIES) {
            identities.add(identity);
        } else {
            suspectsAll = true;
        }
    }

    /** Notes an original's other values. Another thing may well share those, so they give away only a record of the same identity. */
    void rememberOthers(List<@Nullable Object> values, ByteBuffer identity) {
        var trace = new Trace(this, identity);
        for (Object field : values) {
            Object value = contentOf(field);
            if (value != null && isOwnInstance(value)) {
                BY_VALUE.put(value, trace, false);
            }
        }
    }

    boolean hasOthersOf(ByteBuffer identity, List<@Nullable Object> values) {
        return anyHas(new Trace(this, identity), values);
    }

    /** Returns whether a built record may be a copy of an original, given the same of it. */
    boolean suspects(List<@Nullable Object> values, @Nullable ByteBuffer identity) {
        return suspectsAll || (identity != null && identities.contains(identity)) || anyHas(ofAnyCopy, values);
    }

    private static boolean anyHas(Trace trace, List<@Nullable Object> values) {
        return values.stream()
                .map(Traces::contentOf)
                .anyMatch(value -> value != null && trace.equals(BY_VALUE.get(value)));
    }

    /** Java shares some instances of the other types, such as small numbers and the epoch. */
    private static boolean isOwnInstance(Object value) {
        return value instanceof String
                || value instanceof UUID
                || value instanceof byte[]
                || value instanceof Ref
                || value instanceof Collection
                || value instanceof Map
                || ReadValues.isRecordOfItsOwn(value);
    }

    private static @Nullable Object contentOf(@Nullable Object field) {
        return field instanceof Optional<?> optional ? optional.orElse(null) : field;
    }
}
