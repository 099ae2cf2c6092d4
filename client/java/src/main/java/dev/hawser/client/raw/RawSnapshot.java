package dev.hawser.client.raw;

import dev.hawser.ReadContext;
import dev.hawser.Snapshot;

/** What every {@link Snapshot} is on the inside. */
public interface RawSnapshot extends Snapshot {
    /**
     * Returns the named share as of this snapshot.
     *
     * @throws dev.hawser.ShareNotOpenException if the snapshot does not hold it
     */
    ShareReader reader(String share);

    /** Returns an object that all snapshots of one connection have in common, and no others. */
    Object origin();

    @Override
    default ReadContext unchecked() {
        return new Unchecked(this);
    }

    /** A snapshot that may be read inside a transaction's body. */
    record Unchecked(RawSnapshot snapshot) implements ReadContext {}
}
