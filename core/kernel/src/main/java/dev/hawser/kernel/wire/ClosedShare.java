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
}
