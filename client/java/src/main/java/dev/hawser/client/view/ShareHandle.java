package dev.hawser.client.view;

import dev.hawser.Share;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.keys.KeyRanges;
import java.util.ArrayList;
import java.util.List;

/**
 * One stay of a share in the process, from its first opening until its last user closes it or it is deleted. Opening it again after that
 * gives a new handle. The application never sees this: each of its calls gets a {@link CountedShare} of its own.
 */
public final class ShareHandle {
    private final int id;
    private final ShareIdentity identity;
    private volatile boolean closed;
    private volatile int movedTo;
    private boolean isRemote;

    /** The ranges of each {@link CountedShare} that is open. Guarded by the lock of {@link Views}. */
    final List<KeyRanges> users = new ArrayList<>(0);

    ShareHandle(int id, ShareIdentity identity) {
        this.id = id;
        this.identity = identity;
    }

    /** Returns what stands for a share in transactions while it is not open. It is never closed. */
    public static ShareHandle remote(int id, ShareIdentity identity, int movedTo) {
        var handle = new ShareHandle(id, identity);
        handle.isRemote = true;
        handle.movedTo = movedTo;
        return handle;
    }

    public boolean isRemote() {
        return isRemote;
    }

    /** Returns it as an application sees it, without a hold. */
    public Share asShare() {
        return new CountedShare(identity, () -> {});
    }

    public int id() {
        return id;
    }

    public String name() {
        return identity.name();
    }

    public ShareIdentity identity() {
        return identity;
    }

    public boolean isDeleted() {
        return identity.isDeleted();
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns the group to which a gateway has last said that the share has moved, or 0 if none has. */
    public int movedTo() {
        return movedTo;
    }

    public void markMovedTo(int group) {
        movedTo = group;
    }

    void markClosed() {
        closed = true;
    }

    @Override
    public String toString() {
        return name();
    }
}
