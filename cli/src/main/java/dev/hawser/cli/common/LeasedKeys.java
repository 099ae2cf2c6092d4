package dev.hawser.cli.common;

import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.values.LeaseNote;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * The notes and entries of one share's leases. Imports and restores leave out both, as the end of a lease would. A note would give a lease
 * back to a holder that has been fenced, and an entry alone would never end.
 */
public final class LeasedKeys {
    private final Set<Key> keys = new TreeSet<>();
    private int leases;

    public static LeasedKeys in(Pages share) {
        var found = new LeasedKeys();
        InOrder.scan(share, LeaseNote.KEYS, found::take);
        return found;
    }

    /** Takes any object of the share. */
    public void take(Key key, byte[] object) {
        LeaseNote note = LeaseNote.KEYS.contains(key) ? LeaseNote.in(key, object) : null;
        if (note != null && key.equals(LeaseNote.keyFor(note.entry()))) {
            keys.add(key);
            keys.add(note.entry());
            leases++;
        }
    }

    /** Returns them in order. */
    public Set<Key> keys() {
        return Collections.unmodifiableSet(keys);
    }

    public int leases() {
        return leases;
    }
}
