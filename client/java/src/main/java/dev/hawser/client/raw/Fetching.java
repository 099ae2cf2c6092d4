package dev.hawser.client.raw;

import dev.hawser.ReadContext;

/** A context that can read shares which are not open: a transaction, or the block of a fetch. */
public interface Fetching extends ReadContext {
    /** Returns this run's work on the share, the same object each time. */
    ShareWriter remote(ShareIdentity share);

    /** Returns the time of all that it has read so far. */
    long snapshotTime();
}
