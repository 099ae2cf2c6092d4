package dev.hawser;

import java.util.Set;

/**
 * The objects changed by one {@link Commit}, or by all of a watcher's {@link Changes}. A collection picks out its own
 * part, as with {@link SharedMap#changedKeys}. Nothing is decoded until it is asked for. Only the library implements it.
 */
public interface ChangeSet {
    /** Returns the names of the open shares in which something changed. */
    Set<String> shares();
}
