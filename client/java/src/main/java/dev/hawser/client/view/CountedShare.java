package dev.hawser.client.view;

import dev.hawser.Share;
import java.util.concurrent.atomic.AtomicBoolean;

/** One user's hold on a share. It is given up once, however often it is closed. */
final class CountedShare implements Share {
    private final String name;
    private final Runnable release;
    private final AtomicBoolean closed = new AtomicBoolean();

    CountedShare(String name, Runnable release) {
        this.name = name;
        this.release = release;
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            release.run();
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
