package dev.hawser.client.raw;

import dev.hawser.Transaction;

/** What every {@link Transaction} is on the inside. */
public interface RawTransaction extends Transaction, Fetching {
    /**
     * Returns this run's work on the named share, the same object each time.
     *
     * @throws dev.hawser.ShareNotOpenException if the share is not open
     * @throws IllegalStateException if the body has returned
     */
    ShareWriter writer(String share);
}
