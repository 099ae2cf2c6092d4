package dev.hawser.client.watch;

import dev.hawser.Subscription;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls one listener on its executor, one call at a time, for as long as a subclass has news for it. */
abstract class Courier implements Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(Courier.class);

    private final Executor executor;
    private final Consumer<Courier> onClose;
    private boolean underWay;
    private volatile boolean closed;

    Courier(Executor executor, Consumer<Courier> onClose) {
        this.executor = executor;
        this.onClose = onClose;
    }

    /** Called with this object's lock held. */
    abstract boolean hasNews();

    /** Takes the next call to make. Called with this object's lock held, and only if there is news. */
    abstract Runnable takeNews();

    /** Sets out if there is news and no call is under way. Called without the lock. */
    final void wake() {
        synchronized (this) {
            if (underWay || closed || !hasNews()) {
                return;
            }
            underWay = true;
        }
        try {
            executor.execute(this::deliver);
        } catch (RejectedExecutionException fullOrShutDown) {
            // The news keeps, and the next news tries again.
            synchronized (this) {
                underWay = false;
            }
        }
    }

    private void deliver() {
        try {
            Runnable call;
            synchronized (this) {
                call = takeNews();
            }
            if (!closed) {
                call.run();
            }
        } catch (RuntimeException failure) {
            LOG.error("A watcher failed. It stays subscribed.", failure);
        } finally {
            synchronized (this) {
                underWay = false;
            }
            wake();
        }
    }

    @Override
    public final void close() {
        closed = true;
        onClose.accept(this);
    }
}
