package dev.hawser;

import java.time.Duration;

/**
 * The open shares at one time. It never changes and never holds part of a commit. Any thread may read it, with no
 * server and no blocking, for as long as it likes: holding it keeps at most one old copy of the data alive.
 *
 * <p>Reading a share that it does not hold throws {@link ShareNotOpenException}. Reading an object whose latest commit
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
}
