package dev.hawser.server.peers;

/**
 * What one server knows of the holder of a lease.
 *
 * @param heardAt the cluster time of its last word. That only tells words apart, and measures nothing
 * @param silentMicros how long leaders have since waited in vain for another, while one could have been heard
 * @param hasClosed whether it has given the lease up
 */
public record HolderSilence(LeaseHolders.Holder holder, long heardAt, long silentMicros, boolean hasClosed) {
    /** Returns what both know together. The order does not matter, and neither does a repeat. */
    HolderSilence with(HolderSilence other) {
        boolean isOlder = heardAt == other.heardAt ? silentMicros < other.silentMicros : heardAt < other.heardAt;
        HolderSilence newer = isOlder ? other : this;
        return new HolderSilence(holder, newer.heardAt, newer.silentMicros, hasClosed || other.hasClosed);
    }
}
