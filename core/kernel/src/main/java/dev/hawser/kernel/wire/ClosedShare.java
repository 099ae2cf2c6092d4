package dev.hawser.kernel.wire;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ListedShare;

/**
 * A share that an import or a restore has created, and that applications cannot use until it is reopened. A share is closed only from its
 * creation, so no application can have a copy of it.
 *
 * @param filler the number, other than 0, by which the import or restore opens it
 */
public record ClosedShare(ListedShare share, long filler) {
    /** The first version of the clients' wire, and of the cluster, that has closed shares. */
    public static final int FIRST_VERSION = 11;

    void write(ByteWriter out) {
        share.write(out);
        out.writeLong(filler);
    }

    static ClosedShare read(ByteReader in) {
        return new ClosedShare(ListedShare.read(in), in.readLong());
    }
}
