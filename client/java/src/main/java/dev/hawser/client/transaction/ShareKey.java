package dev.hawser.client.transaction;

import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.keys.Key;
import org.jspecify.annotations.Nullable;

/** A key in a share. Its hash is worked out where it is made, which is mostly off the loop. */
final class ShareKey {
    private static final long FACTOR = 0x9E3779B97F4A7C15L;

    final ShareHandle share;
    final Key key;

    /** It stands for the key in the {@link Lines}, where a collision would only make one call wait for another. */
    final long hash;

    ShareKey(ShareHandle share, Key key) {
        this.share = share;
        this.key = key;
        long mixed = share.id() * FACTOR;
        for (byte next : key.bytes()) {
            mixed = (Long.rotateLeft(mixed, 23) + next) * FACTOR;
        }
        hash = mixed;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShareKey that && share.id() == that.share.id() && key.equals(that.key);
    }

    @Override
    public int hashCode() {
        return (int) (hash >>> Integer.SIZE);
    }
}
