package dev.hawser;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A pool for tasks that take less time than waking a thread does. It wakes one thread at a time, where a plain pool would wake one for
 * nearly every task.
 *
 * <p>Whenever a task waits, some thread has been called and has yet to arrive. So no task depends on one that is running, and those that
 * block delay no other.
 */
final class WorkerPool implements Executor {
    /** A thread that waits inside a task may be lent to this pool, and must come back. */
    private static final int TASKS_PER_CALL = 1_024;

    private static final long CHECK_MILLIS = 10;

    private final ForkJoinPool threads;
    private final Executor afterAWhile;
    private final AtomicBoolean isCheckDue = new AtomicBoolean();
    private volatile boolean hasArrivedSinceCheck;
    private final Queue<Task> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isThreadCalled = new AtomicBoolean();
    private final Runnable work = this::work;

    /** Takes where to get a thread when one of its own does not come. */
    WorkerPool(int size, Executor spare) {
        afterAWhile = CompletableFuture.delayedExecutor(CHECK_MILLIS, TimeUnit.MILLISECONDS, spare);
        threads = new ForkJoinPool(size, Worker::new, null, false);
    }

    @Override
    public void execute(Runnable runnable) {
        var task = new Task(runnable);
        if (Thread.currentThread() instanceof Worker worker) {
            worker.lastGiven = task;
        }
        waiting.add(task);
        callThread();
    }

    private void callThread() {
        if (!isThreadCalled.get() && !waiting.isEmpty() && isThreadCalled.compareAndSet(false, true)) {
            try {
                boolean hasBusyThreads = threads.getActiveThreadCount() > 0;
                threads.execute(work);
                if (hasBusyThreads) {
                    checkLater();
                }
            } catch (RuntimeException | Error noThread) {
                isThreadCalled.set(false);
                throw noThread;
            }
        }
    }

    private void checkLater() {
        if (!isCheckDue.get() && isCheckDue.compareAndSet(false, true)) {
            afterAWhile.execute(this::check);
        }
    }

    /**
     * The pool of JDK 17 overlooks a task that comes just as a thread goes idle, and leaves it to the busy ones, which may be blocked. Only
     * that kind of pool replaces a thread that waits for a future, though, and callbacks that do so would else run out of threads.
     */
    private void check() {
        boolean isOverdue = !hasArrivedSinceCheck;
        hasArrivedSinceCheck = false;
        isCheckDue.set(false);
        if (!isThreadCalled.get()) {
            return;
        }
        if (isOverdue && threads.getActiveThreadCount() < threads.getParallelism()) {
            work();
        } else {
            checkLater();
        }
    }

    private void work() {
        hasArrivedSinceCheck = true;
        isThreadCalled.set(false);
        Task task;
        for (int count = 0; count < TASKS_PER_CALL && (task = waiting.poll()) != null; count++) {
            if (task.get() != null) {
                runWithSuccessor(task);
            }
        }
        callThread();
    }

    /** A callback often starts the next transaction. Its body then goes ahead of the queue, while its data is in this core's cache. */
    private void runWithSuccessor(Task task) {
        try {
            callThread();
        } finally {
            task.runUnlessTaken();
        }
        if (Thread.currentThread() instanceof Worker worker && worker.lastGiven != null) {
            worker.lastGiven.runUnlessTaken();
            worker.lastGiven = null;
        }
    }

    @SuppressWarnings("serial")
    private static final class Task extends AtomicReference<@Nullable Runnable> {
        Task(Runnable runnable) {
            super(runnable);
        }

        void runUnlessTaken() {
            Runnable runnable = getAndSet(null);
            if (runnable != null) {
                // An interrupt was meant for the task before.
                Thread.interrupted();
                runnable.run();
            }
        }
    }

    private static final class Worker extends ForkJoinWorkerThread {
        private @Nullable Task lastGiven;

        Worker(ForkJoinPool pool) {
            super(pool);
            setName("hawser-worker");
            setContextClassLoader(ClassLoader.getSystemClassLoader());
        }
    }
}
