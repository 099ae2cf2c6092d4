package dev.hawser.client.transaction;

import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.keys.Key;
import org.jspecify.annotations.Nullable;

/** A key in a share. Its hash is worked out where it is made, which is mostly off the loop. */
final class Spot {
    final ShareHandle share;
    final Key key;
    private final int hash;

    Spot(ShareHandle share, Key key) {
        this.share = share;
        this.key = key;
        hash = key.hashCode() + 0x9E3779B9 * share.id();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Spot that && share.id() == that.share.id() && key.equals(that.key);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
