package dev.hawser.client.view;

import dev.hawser.Share;
import java.util.function.Consumer;

/** One opening of a share. Opening it again after a close gives a new handle. */
public final class ShareHandle implements Share {
    private final int id;
    private final String name;
    private final Consumer<ShareHandle> onClose;
    private volatile boolean closed;

    ShareHandle(int id, String name, Consumer<ShareHandle> onClose) {
        this.id = id;
        this.name = name;
        this.onClose = onClose;
    }

    public int id() {
        return id;
    }

    @Override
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
    public void close() {
        onClose.accept(this);
    }

    @Override
    public String toString() {
        return name;
    }
}
