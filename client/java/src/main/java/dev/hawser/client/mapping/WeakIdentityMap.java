package dev.hawser.client.mapping;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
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

    /**
     * Entries in the order of their arrival, and an index of them with linear probing, which is never more than half full. The
     * collector must visit every entry, and does so much faster in that order than in the order of their hashes. See
     * {@code journal/decisions/client/one-log-client.md}.
     */
    private static final class Stripe<V> {
        private static final int LEAST_ENTRIES = 8;

        private List<Entry<V>> entries = new ArrayList<>(LEAST_ENTRIES);

        /** A slot's low bits count the entries through its own. The others are from the hash, so a search seldom loads a wrong entry. */
        private int[] index = new int[2 * LEAST_ENTRIES];

        synchronized void add(Entry<V> entry) {
            if (2 * entries.size() >= index.length) {
                dropTheDead();
            }
            entries.add(entry);
            place(entry.hash, entries.size());
        }

        synchronized @Nullable Entry<V> find(Object instance, int hash) {
            for (int slot = firstSlot(hash); index[slot] != 0; slot = nextSlot(slot)) {
                if (((index[slot] ^ hash) & ~mask()) == 0) {
                    Entry<V> entry = entries.get((index[slot] & mask()) - 1);
                    if (entry.refersTo(instance)) {
                        return entry;
                    }
                }
            }
            return null;
        }

        /** Changes nothing until it has all the memory that it needs. */
        private void dropTheDead() {
            var alive = new ArrayList<Entry<V>>();
            for (Entry<V> entry : entries) {
                if (!entry.refersTo(null)) {
                    alive.add(entry);
                }
            }
            int room = Math.max(LEAST_ENTRIES, 2 * Integer.highestOneBit(alive.size() * 3 / 2));
            alive.ensureCapacity(room);
            index = new int[2 * room];
            entries = alive;
            for (int i = 0; i < alive.size(); i++) {
                place(alive.get(i).hash, i + 1);
            }
        }

        private void place(int hash, int number) {
            int slot = firstSlot(hash);
            while (index[slot] != 0) {
                slot = nextSlot(slot);
            }
            index[slot] = (hash & ~mask()) | number;
        }

        private int firstSlot(int hash) {
            return (hash >>> STRIPE_BITS) & mask();
        }

        private int nextSlot(int slot) {
            return (slot + 1) & mask();
        }

        private int mask() {
            return index.length - 1;
        }
    }
}
