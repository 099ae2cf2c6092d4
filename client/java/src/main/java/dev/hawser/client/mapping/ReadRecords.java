package dev.hawser.client.mapping;

import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which records the library has read, and for each the stored fields if some are hidden from it. A record has no
 * room for those itself, and may be put anywhere at any later time, so they are kept here for as long as it lives. Any thread may use this.
 *
 * <p>A record with nothing hidden is remembered too. It is known to be a copy of no other, where an equal one that the application built is not.
 */
final class ReadRecords {
    /** A copy of less costs no more than the search for an equal one. */
    private static final int SHARED_FROM_BYTES = 256;

    private static final WeakIdentityMap<Origin> ORIGINS = new WeakIdentityMap<>();

    /** Lets equal reads share one copy of large fields. */
    private static final Map<Copy, WeakReference<Copy>> COPIES = new WeakHashMap<>();

    /** Spares all look-ups that cannot succeed while programs of only one version run. It changes no answer. */
    private static final AtomicBoolean ANY_HIDES = new AtomicBoolean();

    /**
     * What a record was read from.
     *
     * @param stored its fields, or none unless a part of them is hidden
     * @param changed the fields that the application has set since
     */
    record Origin(Copy stored, Set<String> changed) {
        static final Origin HIDES_NOTHING = new Origin(new Copy(Fields.NONE, 0), Set.of());

        boolean hides() {
            return stored.fields().length > 0;
        }

        Slice fields() {
            return Slice.of(stored.fields());
        }

        Origin changing(String field) {
            Set<String> all = new HashSet<>(changed);
            all.add(field);
            return hides() ? new Origin(stored, all) : this;
        }
    }

    private ReadRecords() {}

    static void remember(Object record, Origin origin) {
        ORIGINS.put(record, origin, origin.hides());
    }

    /** Notes that a record was read from fields of which a part is hidden from it. */
    static void rememberHiding(Object record, Slice fields) {
        if (!anyHides()) {
            ANY_HIDES.set(true);
        }
        remember(record, new Origin(copyOf(fields), Set.of()));
    }

    /** Returns what this very instance was read from, or null if the application built it. */
    static @Nullable Origin originOf(Object record) {
        return ORIGINS.get(record);
    }

    /** Returns whether this very instance was read, and something is hidden from it at any depth. */
    static boolean hides(Object record) {
        Origin origin = anyHides() ? originOf(record) : null;
        return origin != null && origin.hides();
    }

    static boolean anyHides() {
        return ANY_HIDES.get();
    }

    private static Copy copyOf(Slice fields) {
        if (fields.length() < SHARED_FROM_BYTES) {
            return new Copy(Values.copy(fields), 0);
        }
        var sum = new CRC32C();
        sum.update(fields.array(), fields.offset(), fields.length());
        var copy = new Copy(Values.copy(fields), (int) sum.getValue());
        synchronized (COPIES) {
            Copy earlier = COPIES.computeIfAbsent(copy, WeakReference::new).get();
            return earlier != null ? earlier : copy;
        }
    }

    /** Stored fields, which are equal if their bytes are. */
    @SuppressWarnings("ArrayRecordComponent")
    record Copy(byte[] fields, int hash) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Copy that && Arrays.equals(fields, that.fields);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }
}
