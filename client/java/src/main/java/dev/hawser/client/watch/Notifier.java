package dev.hawser.client.watch;

import dev.hawser.Subscription;
import dev.hawser.client.threads.ListenerFailures;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/** Calls one listener on its executor, one call at a time, for as long as a subclass has news for it. */
abstract class Notifier implements Subscription {

    private final Executor executor;
    private final Consumer<Notifier> onClose;
    private boolean underWay;
    private volatile boolean wasRejected;
    private volatile boolean closed;

    Notifier(Executor executor, Consumer<Notifier> onClose) {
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
            wasRejected = false;
        } catch (Throwable failure) {
            // The news keeps.
            synchronized (this) {
                underWay = false;
            }
            if (!wasRejected && !(failure instanceof RejectedExecutionException)) {
                ListenerFailures.report("A watcher's executor failed. It is tried again until it works.", failure);
            }
            wasRejected = true;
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
        } catch (Throwable failure) {
            ListenerFailures.report("A watcher failed. It stays subscribed.", failure);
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

    final boolean isClosed() {
        return closed;
    }
}
