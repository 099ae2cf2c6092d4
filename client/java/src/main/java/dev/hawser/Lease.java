package dev.hawser;

/**
 * A claim on one key of a map, whose entry ends with this process. While the lease is open the connection keeps it alive, which takes no
 * commit. The cluster deletes the entry when the lease or its connection is closed, or has not been heard of for its time to live.
 *
 * <p>A process can be frozen for longer than that without knowing. So whatever only the holder may do must {@link #require} the lease.
 *
 * @param <V> the type of the entry's value
 */
public interface Lease<V> extends AutoCloseable {
    /** Puts the value, unless the key has an entry that is not this lease's, and tells whether it has. A lease that was lost can be acquired again. */
    boolean tryAcquire(Transaction tx, V value);

    /** Does the same, but {@linkplain Transaction#awaitChange waits} until the key is free. */
    default void acquire(Transaction tx, V value) {
        if (!tryAcquire(tx, value)) {
            tx.awaitChange();
        }
    }

    boolean isHeld(ReadContext context);

    /**
     * Lets the transaction commit only while this lease is held.
     *
     * @throws LeaseLostException if it is not
     */
    void require(Transaction tx);

    /** Gives the lease up for good, without blocking. Its entry is deleted a moment later. */
    @Override
    void close();
}
