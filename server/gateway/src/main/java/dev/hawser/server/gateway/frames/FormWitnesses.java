package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.values.KeyForm;
import java.util.HashSet;
import java.util.Set;

/** A few of the keys of one form that a share has. While one of them is left, no search is needed to tell that the form is in use. */
final class FormWitnesses {
    /** The last key may exceed this. */
    private static final int ENOUGH_BYTES = 640;

    private static final int OVERHEAD_BYTES_PER_KEY = 72;

    final KeyForm form;
    private final Set<Key> keys = new HashSet<>();
    private int bytes;
    private boolean areAll;

    FormWitnesses(KeyForm form) {
        this.form = form;
    }

    /** Starts anew, and takes the keys that are added from now on for all that there are. */
    void clear() {
        keys.clear();
        bytes = 0;
        areAll = true;
    }

    /** Returns false if it has enough without this one. */
    boolean add(Key key) {
        if (bytes >= ENOUGH_BYTES) {
            areAll &= keys.contains(key);
            return false;
        }
        bytes += keys.add(key) ? OVERHEAD_BYTES_PER_KEY + key.length() : 0;
        return true;
    }

    void remove(Key key) {
        bytes -= keys.remove(key) ? OVERHEAD_BYTES_PER_KEY + key.length() : 0;
    }

    boolean isEmpty() {
        return keys.isEmpty();
    }

    boolean needsSearch() {
        return keys.isEmpty() && !areAll;
    }
}
