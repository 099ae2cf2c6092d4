package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/**
 * What group 0's log builds.
 *
 * @param fencedThrough the highest birth among the ids fenced so far. It changes with every resolve, and matters only
 *     to new groups, so it is kept out of the versions that every server copies and saves.
 */
public record DirectoryState(Directory directory, long fencedThrough, Orders orders, Chronicle chronicle) {
    /** Makes a state that remembers none of the orders that led to the directory. */
    public DirectoryState(Directory directory, long fencedThrough) {
        this(directory, fencedThrough, Orders.after(directory.version()), Chronicle.NONE);
    }

    /** Returns a time that some server's clock has reached, and that no clock should be below after a restart. */
    public long timeReached() {
        return Math.max(directory.provenance().startTime(), fencedThrough);
    }

    Layout layout() {
        return directory.layout();
    }

    DirectoryState with(Directory next) {
        return new DirectoryState(next, fencedThrough, orders, chronicle);
    }

    DirectoryState with(Layout next) {
        return with(directory.with(next));
    }

    DirectoryState with(GroupEntry next) {
        return with(layout().with(next));
    }

    public void write(ByteWriter out) {
        directory.write(out);
        orders.write(out.writeVarint(fencedThrough));
        // The states of format 8 end here.
        if (!chronicle.equals(Chronicle.NONE)) {
            chronicle.write(out);
        }
    }

    public static DirectoryState read(ByteReader in) {
        return new DirectoryState(
                Directory.read(in),
                in.readVarint(),
                Orders.read(in),
                in.hasMore() ? Chronicle.read(in) : Chronicle.NONE);
    }
}
