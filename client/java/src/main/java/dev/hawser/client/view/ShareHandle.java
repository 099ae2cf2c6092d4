package dev.hawser.client.view;

/**
 * One stay of a share in the process, from its first opening until its last user closes it. Opening it again after that
 * gives a new handle. The application never sees this: each of its calls gets a {@link CountedShare} of its own.
 */
public final class ShareHandle {
    private final int id;
    private final String name;
    private volatile boolean closed;

    /** How many {@link CountedShare}s are open. Guarded by the lock of {@link Views}. */
    long users;

    ShareHandle(int id, String name) {
        this.id = id;
        this.name = name;
    }

    public int id() {
        return id;
    }

    public String name() {
        return name;
    }

    public boolean isClosed() {
        return closed;
    }

    void markClosed() {
        closed = true;
    }

    @Override
    public String toString() {
        return name;
    }
}
