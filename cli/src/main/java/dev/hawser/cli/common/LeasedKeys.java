package dev.hawser.cli.common;

import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.values.SealNote;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The notes and entries of one share's leases. Imports and restores set them apart from its other objects, to write each pair as an {@link UnheldLease}. */
public final class LeasedKeys {
    private final Set<Key> keys = new TreeSet<>();
    private final Map<Key, Long> ttlMillisByEntry = new TreeMap<>();

    public static LeasedKeys in(Pages share) {
        var found = new LeasedKeys();
        InOrder.scan(share, LeaseNote.KEYS, found::take);
        return found;
    }

    /** Takes any object of the share. */
    public void take(Key key, byte[] object) {
        if (key.equals(SealNote.KEY)) {
            // The archiving does not go on in a copy.
            keys.add(key);
        }
        LeaseNote note = LeaseNote.KEYS.contains(key) ? LeaseNote.in(key, object) : null;
        // A lease on a seal would bring that back, and stop the writes that follow.
        if (note != null && key.equals(LeaseNote.keyFor(note.entry())) && !LeaseNote.KEYS.contains(note.entry())) {
            keys.add(key);
            keys.add(note.entry());
            ttlMillisByEntry.put(note.entry(), note.ttlMillis());
        }
    }

    /** Returns them in order. */
    public Set<Key> keys() {
        return Collections.unmodifiableSet(keys);
    }

    /** Returns null unless the object is a leased entry. */
    public @Nullable UnheldLease leaseOf(Change.Put object) {
        Long ttlMillis = ttlMillisByEntry.get(object.key());
        return ttlMillis == null ? null : new UnheldLease(object, ttlMillis);
    }
}
