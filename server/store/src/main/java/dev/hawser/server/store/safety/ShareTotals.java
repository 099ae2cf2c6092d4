package dev.hawser.server.store.safety;

import dev.hawser.server.shares.ShareObjects;
import java.util.Collection;

/**
 * What some shares add up to. The numbers are those of {@link ShareObjects}.
 *
 * @param largestBytes no object of any of them is larger
 */
record ShareTotals(int shareCount, long objectCount, long heldBytes, long deleteBytes, long largestBytes) {
    /** Another thread may be changing the shares. */
    static ShareTotals of(Collection<ShareObjects> shares) {
        long objectCount = 0;
        long heldBytes = 0;
        long deleteBytes = 0;
        long largestBytes = 0;
        for (ShareObjects share : shares) {
            objectCount += share.keyCount(/* withDeletes= */ false);
            heldBytes += share.heldBytes();
            deleteBytes += share.deleteBytes();
            largestBytes = Math.max(largestBytes, share.largestBytes());
        }
        return new ShareTotals(shares.size(), objectCount, heldBytes, deleteBytes, largestBytes);
    }
}
