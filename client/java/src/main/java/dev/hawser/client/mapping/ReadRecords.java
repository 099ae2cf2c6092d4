package dev.hawser.client.mapping;

import dev.hawser.client.values.Values;
import dev.hawser.kernel.bytes.Slice;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which records the library has read, and for each the stored fields if some are hidden from it. A record has no
 * room for those itself, and may be put anywhere at any later time, so they are kept here for as long as it lives.
 *
 * <p>A record with nothing hidden is remembered too. Put over another object, it must replace that object's hidden fields,
 * where an equal record that the application built would be an edit and keep them.
 *
 * <p>Millions of records may be read between two garbage collections, and nearly all then die at once. So the table is in many small
 * stripes, and each drops its dead only when it fills. No thread ever waits for more than one stripe's work. Any thread may use this.
 *
 * <p>The fields may be large, so they do not wait for that. They are let go at the first read after their record has died, and equal
 * reads share one copy.
 */
final class ReadRecords {
    private static final int STRIPE_BITS = 8;
    private static final List<Stripe> STRIPES =
            Stream.generate(Stripe::new).limit(1 << STRIPE_BITS).toList();

    /** A copy of less costs no more than the search for an equal one. */
    private static final int SHARED_FROM_BYTES = 256;

    private static final ReferenceQueue<Object> DEAD_WITH_FIELDS = new ReferenceQueue<>();

    private ReadRecords() {}

    /** Notes that a record was read, and from which fields if a part of them is hidden from it. */
    static void remember(Object record, @Nullable Slice hiding) {
        for (var dead = DEAD_WITH_FIELDS.poll(); dead != null; dead = DEAD_WITH_FIELDS.poll()) {
            ((Known) dead).hiding = null;
        }
        int hash = System.identityHashCode(record);
        stripeOf(hash).add(new Known(record, hash, hiding == null ? null : copyOf(hiding)));
    }

    private static Copy copyOf(Slice fields) {
        if (fields.length() < SHARED_FROM_BYTES) {
            return new Copy(Values.copy(fields), 0);
        }
        var sum = new CRC32C();
        sum.update(fields.array(), fields.offset(), fields.length());
        int hash = (int) sum.getValue();
        return stripeOf(hash).share(new Copy(Values.copy(fields), hash));
    }

    /** Returns the fields that this very instance was read from, or null unless a part of them is hidden from it. */
    static byte @Nullable [] hiddenFrom(Object record) {
        Known known = find(record);
        Copy copy = known == null ? null : known.hiding;
        Reference.reachabilityFence(record);
        return copy == null ? null : copy.fields;
    }

    /** Returns whether this very instance was read, and not built by the application. */
    static boolean wasRead(Object record) {
        return find(record) != null;
    }

    private static @Nullable Known find(Object record) {
        int hash = System.identityHashCode(record);
        return stripeOf(hash).find(record, hash);
    }

    private static Stripe stripeOf(int hash) {
        return STRIPES.get(hash & (STRIPES.size() - 1));
    }

    private static final class Known extends WeakReference<Object> {
        final int hash;

        @Nullable
        Copy hiding;

        Known(Object record, int hash, @Nullable Copy hiding) {
            super(record, hiding == null ? null : DEAD_WITH_FIELDS);
            this.hash = hash;
            this.hiding = hiding;
        }
    }

    /** Stored fields, which are equal if their bytes are. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Copy(byte[] fields, int hash) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Copy that && Arrays.equals(fields, that.fields);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** A hash table by identity, with linear probing. It is never more than half full. */
    private static final class Stripe {
        private static final int LEAST_SLOTS = 16;

        private @Nullable Known[] slots = new Known[LEAST_SLOTS];
        private int count;
        private final Map<Copy, WeakReference<Copy>> copies = new WeakHashMap<>();

        /** Returns an equal copy that some record holds, or else this one. */
        synchronized Copy share(Copy copy) {
            Copy earlier = copies.computeIfAbsent(copy, WeakReference::new).get();
            return earlier != null ? earlier : copy;
        }

        synchronized void add(Known known) {
            if (2 * count >= slots.length) {
                dropTheDead();
            }
            place(known);
        }

        synchronized @Nullable Known find(Object record, int hash) {
            for (int slot = firstSlot(hash); ; slot = nextSlot(slot)) {
                Known known = slots[slot];
                if (known == null || (known.hash == hash && known.refersTo(record))) {
                    return known;
                }
            }
        }

        private void dropTheDead() {
            List<Known> alive = Arrays.stream(slots)
                    .filter(known -> known != null && !known.refersTo(null))
                    .toList();
            slots = new Known[Math.max(LEAST_SLOTS, 4 * Integer.highestOneBit(alive.size() * 3 / 2))];
            count = 0;
            alive.forEach(this::place);
        }

        private void place(Known known) {
            int slot = firstSlot(known.hash);
            while (slots[slot] != null) {
                slot = nextSlot(slot);
            }
            slots[slot] = known;
            count++;
        }

        private int firstSlot(int hash) {
            return (hash >>> STRIPE_BITS) & (slots.length - 1);
        }

        private int nextSlot(int slot) {
            return (slot + 1) & (slots.length - 1);
        }
    }
}
