package dev.hawser;

import java.time.Duration;
import java.util.List;

/**
 * The open shares at one time. It never changes and never holds part of a commit. Any thread may read it, with no
 * server and no blocking, for as long as it likes: holding it keeps at most one old copy of the data alive.
 *
 * <p>Reading a share that it does not hold throws {@link ShareNotOpenException}, or {@link ShareUnavailableException}
 * if that share is open and its group is down. Reading an object whose latest commit
 * is stuck with a group that is down throws {@link InDoubtException}.
 */
public interface Snapshot extends ReadContext {
    /**
     * Returns the cluster time of this snapshot. It holds exactly the commits at or below that time, apart from any that
     * it has in doubt, whose objects cannot be read.
     */
    long time();

    /**
     * Returns how stale this snapshot may be: it holds every commit that was confirmed longer ago than this. The age
     * grows as time passes, also while the machine sleeps. It is measured on this machine's clocks alone, and never
     * understates.
     */
    Duration age();

    /** Returns whether this snapshot holds the named share. */
    boolean holds(String share);

    /** Returns the names of the shares that this snapshot holds. */
    List<String> shares();

    /**
     * Returns the names of the shares that are open, but that this snapshot does not hold, because their group has no majority or
     * cannot be reached. The snapshot's time and age say nothing about them.
     */
    List<String> unavailableShares();

    /**
     * Returns a share of this snapshot, from which to get collections. A watcher can so read a share whose {@link
     * Hawser#open} has not returned yet. This is no handle: it does not keep the share open, and closing it does nothing.
     *
     * @throws ShareNotOpenException if it is not open in this snapshot
     * @throws ShareUnavailableException if it is open, but unavailable
     */
    Share share(String name);

    /**
     * Returns this snapshot in a form that may be read inside a transaction's body, where reading the snapshot itself throws {@link
     * IllegalStateException}. The commit is not checked against these reads, so a write that rests on them can overwrite another's update.
     */
    ReadContext unchecked();
}
