package dev.hawser.kernel.wire;

import dev.hawser.codegen.Wire.Fixed;
import dev.hawser.kernel.history.ListedShare;

/**
 * A share that an import or a restore has created, and that applications cannot use until it is reopened. A share is closed only from its
 * creation, so no application can have a copy of it.
 *
 * @param filler the number, other than 0, by which the import or restore opens it
 */
public record ClosedShare(ListedShare share, @Fixed long filler) {
    /** The first version of the clients' wire, and of the cluster, that has closed shares. */
    public static final int FIRST_VERSION = 11;

    /** Returns the number that an import's shares have while they are pinned, and cannot lapse. Its own is negative. */
    public static long pinned(long filler) {
        return (filler & Long.MAX_VALUE) | (1L << (Long.SIZE - 2));
    }

    public static boolean isPinned(long filler) {
        return filler == pinned(filler);
    }

    /** Tells whether the number is an import's, and not that of restores. */
    public static boolean isOfAnImport(long filler) {
        return filler < 0 || isPinned(filler);
    }

    /** Tells whether two numbers are of one import or restore, pinned or not. */
    public static boolean isSameFiller(long one, long other) {
        return one == other || (Math.min(one, other) < 0 && pinned(Math.min(one, other)) == Math.max(one, other));
    }
}
