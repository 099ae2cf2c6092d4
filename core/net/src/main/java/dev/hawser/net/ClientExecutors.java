package dev.hawser.net;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
    static final WorkerPool WORK =
            new WorkerPool(Math.max(2, Runtime.getRuntime().availableProcessors()), THREADS);

    private static final int CORES_PER_FOLDER = 4;
    private static final ThreadPoolExecutor FOLDERS = folders();

    private ClientExecutors() {}

    private static ThreadPoolExecutor folders() {
        int size = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_FOLDER);
        var pool = new ThreadPoolExecutor(
                size, size, 1, TimeUnit.NANOSECONDS, new NewestFirst(), body -> newThread(body, "hawser-folder"));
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
        return new Work(Thread.currentThread().getContextClassLoader());
    }

    /** Returns an executor that offers its tasks to a client's loop first, if the given one is {@link #forWork}, and else that one. */
    public static Executor offeringTo(NettyLoop loop, Executor executor) {
        if (!(executor instanceof Work work)) {
            return executor;
        }
        return task -> {
            Runnable withLoader = withLoader(work.loader, task);
            if (WORK.isCallerWorker() || !loop.tryTake(withLoader)) {
                WORK.execute(withLoader);
            }
        };
    }

    /** A fold that is late is done by its loop. A folder that has fallen behind would begin only those that are about to be. */
    @SuppressWarnings("serial")
    private static final class NewestFirst extends LinkedBlockingDeque<Runnable> {
        @Override
        public boolean offer(Runnable fold) {
            return offerFirst(fold);
        }
    }

    private record Work(@Nullable ClassLoader loader) implements Executor {
        @Override
        public void execute(Runnable task) {
            WORK.execute(withLoader(loader, task));
        }
    }

    /** Returns an executor that has a thread for each task. Its user must bound their number. */
    public static Executor forBlocking() {
        ClassLoader loader = Thread.currentThread().getContextClassLoader();
        return task -> THREADS.execute(withLoader(loader, task));
    }

    static void keepIdleThreads(boolean keep) {
        THREADS.setKeepAliveTime(keep ? 1 : 0, TimeUnit.MINUTES);
        FOLDERS.setKeepAliveTime(1, keep ? TimeUnit.MINUTES : TimeUnit.NANOSECONDS);
    }

    static List<Thread> threads() {
        return List.copyOf(STARTED);
    }

    private static Runnable withLoader(@Nullable ClassLoader loader, Runnable task) {
        return () -> {
            Thread thread = Thread.currentThread();
            ClassLoader own = thread.getContextClassLoader();
            thread.setContextClassLoader(loader);
            try {
                task.run();
            } finally {
                thread.setContextClassLoader(own);
            }
        };
    }

    private static Thread newThread(Runnable body, String name) {
        var thread = new Thread(null, body, name, 0, false);
        thread.setDaemon(true);
        thread.setContextClassLoader(null);
        STARTED.add(thread);
        return thread;
    }
}
