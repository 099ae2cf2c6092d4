package dev.hawser;

import java.util.List;

/**
 * What happened between two snapshots of a watcher. As a change set it always covers every object that differs between
 * them, including all objects of a share that was opened meanwhile. A share that becomes unavailable has no changes. When it is
 * back, they are those since this watcher last saw it.
 */
public interface Changes extends ChangeSet {
    /**
     * Returns whether these are merged changes, which {@link #commits} does not account for: on the first call, when a
     * share was opened or is available again, after the watcher or its process fell behind, when objects go
     * {@linkplain EntryChange into doubt}, and when some come out of it that no commit has written, as after an abort.
     */
    boolean isCatchUp();

    /**
     * Returns the snapshot that this watcher got in its last call, from which the old state of any collection can be read.
     * In the first call it holds no shares.
     */
    Snapshot before();

    /**
     * Returns the names of the shares that {@link #before} has, if only as unavailable, and that have been deleted since. Their objects
     * are not among the changes. The watcher has had their last commits in an earlier call, unless this is a catch-up.
     */
    List<String> deletedShares();

    /** Returns whole commits in their serial order, apart from {@linkplain Commit#isLate late} ones: all of them, or none if this is a catch-up. */
    List<Commit> commits();
}
