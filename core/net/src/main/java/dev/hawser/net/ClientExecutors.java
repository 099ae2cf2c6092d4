package dev.hawser.net;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The executors of applications that name none. They are not the JVM's common pool, so that nothing which blocks elsewhere can take their
 * threads. All clients share those, which are daemons that start on demand, and end with the last client or after a minute's rest.
 *
 * <p>Tasks run with the context class loader of the thread that asked for their executor.
 */
public final class ClientExecutors {
    private static final Set<Thread> STARTED =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
    private static final ThreadPoolExecutor THREADS = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            0,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            body -> newThread(body, "hawser-worker"));
    private static final Executor WORK =
            new WorkerPool(Math.max(2, Runtime.getRuntime().availableProcessors()), THREADS);

    private static final int CORES_PER_FOLDER = 4;
    private static final ThreadPoolExecutor FOLDERS = folders();

    private ClientExecutors() {}

    private static ThreadPoolExecutor folders() {
        int size = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_FOLDER);
        var pool = new ThreadPoolExecutor(
                size,
                size,
                1,
                TimeUnit.NANOSECONDS,
                new LinkedBlockingQueue<>(),
                body -> newThread(body, "hawser-folder"));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /**
     * Returns an executor for the library's own computing, which takes milliseconds and never blocks. It has threads of its own, because
     * the system makes a thread that has computed for long wait for a core, and a body must not be run by such a one.
     */
    public static Executor forFolds() {
        return FOLDERS;
    }

    /** Returns an executor for many tasks that are mostly short. */
    public static Executor forWork() {
        return withCallersLoader(WORK);
    }

    /** Returns an executor that has a thread for each task. Its user must bound their number. */
    public static Executor forBlocking() {
        return withCallersLoader(THREADS);
    }

    static void keepIdleThreads(boolean keep) {
        THREADS.setKeepAliveTime(keep ? 1 : 0, TimeUnit.MINUTES);
        FOLDERS.setKeepAliveTime(1, keep ? TimeUnit.MINUTES : TimeUnit.NANOSECONDS);
    }

    static List<Thread> threads() {
        return List.copyOf(STARTED);
    }

    private static Executor withCallersLoader(Executor executor) {
        ClassLoader loader = Thread.currentThread().getContextClassLoader();
        return task -> executor.execute(() -> {
            Thread.currentThread().setContextClassLoader(loader);
            try {
                task.run();
            } finally {
                Thread.currentThread().setContextClassLoader(null);
            }
        });
    }

    private static Thread newThread(Runnable body, String name) {
        var thread = new Thread(null, body, name, 0, false);
        thread.setDaemon(true);
        thread.setContextClassLoader(null);
        STARTED.add(thread);
        return thread;
    }
}
