package dev.hawser.client.raw;

import dev.hawser.ShareDeletedException;
import dev.hawser.ShareNotOpenException;
import org.jspecify.annotations.Nullable;

/**
 * The share that a collection or a reference means, among all that have had or will have its name. It also carries the news of the
 * deletion to whoever still holds it, so the connection need remember nothing of deleted shares.
 */
public final class ShareIdentity {
    private final String name;
    private final long generation;
    private final boolean isRemote;
    private volatile boolean deleted;

    public ShareIdentity(String name, long generation) {
        this(name, generation, false);
    }

    private ShareIdentity(String name, long generation, boolean isRemote) {
        this.isRemote = isRemote;
        this.name = name;
        this.generation = generation;
    }

    public String name() {
        return name;
    }

    /** Returns a number that is higher for each later share of the name. */
    public long generation() {
        return generation;
    }

    /** Returns the same share, which a transaction then fetches from if it is not open. */
    public ShareIdentity asRemote() {
        return isRemote || deleted ? this : new ShareIdentity(name, generation, true);
    }

    boolean isRemote() {
        return isRemote;
    }

    public boolean isDeleted() {
        return deleted;
    }

    public void markDeleted() {
        deleted = true;
    }

    /** Returns what to throw when a view lacks the share. */
    public ShareNotOpenException absence() {
        return deleted ? new ShareDeletedException(name) : new ShareNotOpenException(name);
    }

    /** Throws unless a copy that was found by the name is of this share. */
    void require(ShareCopy copy) {
        if (copy.generation() != generation) {
            throw copy.generation() > generation ? new ShareDeletedException(name) : absence();
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShareIdentity that && generation == that.generation && name.equals(that.name);
    }

    @Override
    public int hashCode() {
        return 31 * name.hashCode() + Long.hashCode(generation);
    }

    @Override
    public String toString() {
        return name;
    }
}
