package dev.hawser.client.mapping;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Attaches values to instances, for as long as those live. Any thread may use it.
 *
 * <p>Millions of records may be read between two garbage collections, and nearly all then die at once. So the table is in many small
 * stripes, and each drops its dead only when it fills. No thread ever waits for more than one stripe's work.
 */
final class WeakIdentityMap<V> {
    private static final int STRIPE_BITS = 8;

    private final List<Stripe<V>> stripes =
            Stream.generate(Stripe<V>::new).limit(1 << STRIPE_BITS).toList();
    private final ReferenceQueue<Object> deadWithLargeValues = new ReferenceQueue<>();

    /** Attaches a value to an instance that has none. A large one is let go at the first put after its instance has died. */
    void put(Object instance, V value, boolean isLarge) {
        for (var dead = deadWithLargeValues.poll(); dead != null; dead = deadWithLargeValues.poll()) {
            ((Entry<?>) dead).value = null;
        }
        int hash = System.identityHashCode(instance);
        stripeOf(hash).add(new Entry<>(instance, hash, value, isLarge ? deadWithLargeValues : null));
    }

    @Nullable
    V get(Object instance) {
        int hash = System.identityHashCode(instance);
        Entry<V> entry = stripeOf(hash).find(instance, hash);
        try {
            return entry == null ? null : entry.value;
        } finally {
            Reference.reachabilityFence(instance);
        }
    }

    private Stripe<V> stripeOf(int hash) {
        return stripes.get(hash & (stripes.size() - 1));
    }

    private static final class Entry<V> extends WeakReference<Object> {
        final int hash;

        @Nullable
        V value;

        Entry(Object instance, int hash, V value, @Nullable ReferenceQueue<Object> queue) {
            super(instance, queue);
            this.hash = hash;
            this.value = value;
        }
    }

    /** A hash table by identity, with linear probing. It is never more than half full. */
    private static final class Stripe<V> {
        private static final int LEAST_SLOTS = 16;

        private @Nullable Entry<V>[] slots = newSlots(LEAST_SLOTS);
        private int count;

        synchronized void add(Entry<V> entry) {
            if (2 * count >= slots.length) {
                dropTheDead();
            }
            place(entry);
        }

        synchronized @Nullable Entry<V> find(Object instance, int hash) {
            for (int slot = firstSlot(hash); ; slot = nextSlot(slot)) {
                Entry<V> entry = slots[slot];
                if (entry == null || (entry.hash == hash && entry.refersTo(instance))) {
                    return entry;
                }
            }
        }

        private void dropTheDead() {
            List<Entry<V>> alive = Arrays.stream(slots)
                    .filter(entry -> entry != null && !entry.refersTo(null))
                    .toList();
            slots = newSlots(Math.max(LEAST_SLOTS, 4 * Integer.highestOneBit(alive.size() * 3 / 2)));
            count = 0;
            alive.forEach(this::place);
        }

        private void place(Entry<V> entry) {
            int slot = firstSlot(entry.hash);
            while (slots[slot] != null) {
                slot = nextSlot(slot);
            }
            slots[slot] = entry;
            count++;
        }

        private int firstSlot(int hash) {
            return (hash >>> STRIPE_BITS) & (slots.length - 1);
        }

        private int nextSlot(int slot) {
            return (slot + 1) & (slots.length - 1);
        }

        @SuppressWarnings("unchecked") // No generic array can be made, and this one never leaves the class.
        private static <V> @Nullable Entry<V>[] newSlots(int size) {
            return (Entry<V>[]) new Entry<?>[size];
        }
    }
}
