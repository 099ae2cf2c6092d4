package dev.hawser.client.mapping;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which records the library has read, and for each the stored fields if some are hidden from it. A record has no
 * room for those itself, and may be put anywhere at any later time, so they are kept here for as long as it lives.
 *
 * <p>A record with nothing hidden is remembered too. Put over another object, it must replace that object's hidden fields,
 * where an equal record that the application built would be an edit and keep them. Nearly all records are of this sort,
 * die young and are never asked about. So they are only listed, and are hashed if they outlive a garbage collection or
 * somebody asks. Any thread may use this.
 */
final class Origins {
    private static final Origins OF_PROCESS = new Origins();

    private final Map<Identity, byte[]> hiddenByRecord = new ConcurrentHashMap<>();
    private final Set<Identity> hashed = new HashSet<>();
    private final ReferenceQueue<Object> collected = new ReferenceQueue<>();
    private List<Reference<Object>> listed = new ArrayList<>();

    /** Cleared by the next garbage collection. */
    private Reference<Object> canary = new WeakReference<>(new Object());

    private Origins() {}

    /** Notes that a record was read, and from which fields if a part of them is hidden from it. */
    static void remember(Object record, byte @Nullable [] hiding) {
        if (hiding != null) {
            OF_PROCESS.hiddenByRecord.put(new Identity(record, OF_PROCESS.collected), hiding);
        }
        OF_PROCESS.list(new WeakReference<>(record));
    }

    /** Returns the fields that this very instance was read from, or null unless a part of them is hidden from it. */
    static byte @Nullable [] hiddenFrom(Object record) {
        return OF_PROCESS.hiddenByRecord.isEmpty() ? null : OF_PROCESS.hiddenByRecord.get(new Identity(record, null));
    }

    /** Returns whether this very instance was read, and not built by the application. Ask only if the answer matters. */
    static boolean wasRead(Object record) {
        return OF_PROCESS.contains(new Identity(record, null));
    }

    private synchronized void list(Reference<Object> record) {
        if (canary.refersTo(null)) {
            canary = new WeakReference<>(new Object());
            settle();
        }
        listed.add(record);
    }

    private synchronized boolean contains(Identity record) {
        settle();
        return hashed.contains(record);
    }

    /** Hashes the listed records that are still alive, and forgets all that are not. */
    private void settle() {
        for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
            hashed.remove((Identity) gone);
            hiddenByRecord.remove((Identity) gone);
        }
        for (Reference<Object> reference : listed) {
            Object record = reference.get();
            if (record != null) {
                hashed.add(new Identity(record, collected));
            }
        }
        listed = new ArrayList<>();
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
