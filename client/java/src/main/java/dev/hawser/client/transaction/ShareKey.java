package dev.hawser.client.transaction;

import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.keys.Key;
import org.jspecify.annotations.Nullable;

/** A key in a share. Its hash is worked out where it is made, which is mostly off the loop. */
final class ShareKey {
    final ShareHandle share;
    final Key key;
    private final int hash;

    ShareKey(ShareHandle share, Key key) {
        this.share = share;
        this.key = key;
        // A key's own hash multiplies by 31, under which numbered keys collide.
        long mixed = share.id();
        for (byte next : key.bytes()) {
            mixed = (mixed + next) * 0x9E3779B97F4A7C15L;
        }
        hash = (int) (mixed >>> 32);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShareKey that && share.id() == that.share.id() && key.equals(that.key);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
