package dev.hawser.client.mapping;

import java.util.concurrent.ConcurrentHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
/**
 * Remembers which records the library has read, and for each the stored fields if some are hidden from it. A record has no
 * room for those itself, and may be put anywhere at any later time, so they are kept here for as long as it lives.
 *
 * <p>A record with nothing hidden is remembered too. Put over another object, it must replace that object's hidden fields,
 * where an equal record that the application built would be an edit and keep them. Any thread may use this.
 */
final class Origins {
    private static final Map<Identity, byte[]> BY_RECORD = new ConcurrentHashMap<>();
    private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

    private Origins() {}

    /** Notes that a record was read from these fields. They may be given as none if nothing in them is hidden. */
    static void remember(Object record, byte[] fields) {
        for (Reference<?> gone = COLLECTED.poll(); gone != null; gone = COLLECTED.poll()) {
            BY_RECORD.remove((Identity) gone);
        }
        BY_RECORD.put(new Identity(record, COLLECTED), fields);
    }

    /** Returns what was remembered for this very instance, or null if the application built it. */
    static byte @Nullable [] of(Object record) {
        return BY_RECORD.get(new Identity(record, null));
    }

    private static final class Identity extends WeakReference<Object> {
        private final int hash;

        Identity(Object record, @Nullable ReferenceQueue<Object> queue) {
            super(record, queue);
            hash = System.identityHashCode(record);
        }

        @Override
        public int hashCode() {
            return hash;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            Object record = get();
            return this == other || (record != null && other instanceof Identity that && that.refersTo(record));
        }
    }
}
