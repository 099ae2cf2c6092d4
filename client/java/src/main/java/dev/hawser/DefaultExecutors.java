package dev.hawser;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The executors of applications that name none. Transactions and watchers each have their own, and neither is the JVM's
 * common pool, so that nothing which blocks elsewhere can take the threads that transactions need. All connections share
 * them. Their threads are daemons, which start on demand and end when they have been idle for a while.
 */
final class DefaultExecutors {
    /** Has a thread for each watcher that is in a call. A watcher has one call at a time, which bounds their number. */
    static final Executor WATCHERS = Executors.newCachedThreadPool(DefaultExecutors::newWatcherThread);

    /** Runs the bodies of asynchronous transactions, and completes futures. */
    static final Executor WORK = new WorkerPool(Math.max(2, Runtime.getRuntime().availableProcessors()), WATCHERS);

    private DefaultExecutors() {}

    private static Thread newWatcherThread(Runnable task) {
        var thread = new Thread(task, "hawser-watcher");
        thread.setDaemon(true);
        return thread;
    }
}
