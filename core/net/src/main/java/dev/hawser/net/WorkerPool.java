package dev.hawser.net;

import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A pool for tasks that take less time than waking a thread does. It wakes one thread at a time, where a plain pool would wake one for
 * nearly every task.
 *
 * <p>Tasks are the application's, and may block in any way. So while the pool is full, an overseer looks at its threads, and those that are
 * held up do not count against its size.
 */
final class WorkerPool implements Executor {
    private static final long LOOK_NANOS = 5_000_000;

    /** A task that has computed for so many looks may never end. */
    private static final int ENDLESS_LOOKS = 40;

    private final int size;
    private final Executor threads;
    private final Queue<Task> waiting = new ConcurrentLinkedQueue<>();
    private final Set<Worker> workers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isThreadCalled = new AtomicBoolean();
    private final AtomicBoolean isOverseen = new AtomicBoolean();

    @SuppressWarnings("ThreadLocalUsage") // A task that one pool's thread gives to another pool must run there.
    private final ThreadLocal<@Nullable Worker> current = new ThreadLocal<>();

    private volatile int limit;

    /** Takes an executor that has a thread for each task. */
    WorkerPool(int size, Executor threads) {
        this.size = size;
        this.threads = threads;
        limit = size;
    }

    @Override
    public void execute(Runnable runnable) {
        var task = new Task(runnable);
        Worker worker = current.get();
        if (worker != null) {
            worker.lastGiven = task;
        }
        waiting.add(task);
        callThread();
    }

    /** Tells whether the caller is one of its threads. */
    boolean isCallerWorker() {
        return current.get() != null;
    }

    private void callThread() {
        if (isThreadCalled.get() || waiting.isEmpty()) {
            return;
        }
        if (workers.size() < limit) {
            startOnce(isThreadCalled, this::work);
        } else {
            startOnce(isOverseen, this::oversee);
        }
    }

    private void startOnce(AtomicBoolean isStarted, Runnable job) {
        if (!isStarted.get() && isStarted.compareAndSet(false, true)) {
            try {
                threads.execute(job);
            } catch (RuntimeException | Error noThread) {
                isStarted.set(false);
                throw noThread;
            }
        }
    }

    private void oversee() {
        try {
            do {
                LockSupport.parkNanos(LOOK_NANOS);
                limit = size + workers.stream().mapToInt(Worker::standIns).sum();
                callThread();
            } while (!waiting.isEmpty() || limit > size);
        } finally {
            isOverseen.set(false);
        }
        callThread();
    }

    private void work() {
        var worker = new Worker();
        current.set(worker);
        workers.add(worker);
        isThreadCalled.set(false);
        try {
            Task task;
            while (workers.size() <= limit && (task = waiting.poll()) != null) {
                if (task.get() != null) {
                    runWithSuccessor(worker, task);
                }
            }
        } finally {
            current.set(null);
            workers.remove(worker);
            callThread();
        }
    }

    /** A callback often starts the next transaction. Its body then goes ahead of the queue, while its data is in this core's cache. */
    private void runWithSuccessor(Worker worker, Task task) {
        worker.running.lazySet(task);
        try {
            callThread();
        } finally {
            task.runUnlessTaken();
        }
        if (worker.lastGiven != null) {
            worker.lastGiven.runUnlessTaken();
            worker.lastGiven = null;
        }
    }

    @SuppressWarnings("serial")
    static final class Task extends AtomicReference<@Nullable Runnable> {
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

    /** One thread's stay in the pool. */
    private static final class Worker {
        private final Thread thread = Thread.currentThread();
        private final AtomicReference<@Nullable Task> running = new AtomicReference<>();
        private @Nullable Task lastGiven;

        // These are the overseer's.
        private @Nullable Task seen;
        private int looks;
        private boolean isInSystemCall;

        /** Returns how many threads may take its place. Two do if it is blocked, so that a thousand such tasks are passed in ten looks. */
        int standIns() {
            Task task = running.get();
            looks = task != null && task.equals(seen) ? looks + 1 : 0;
            seen = task;
            if (looks == 1) {
                // A thread that waits for a socket or a file counts as runnable.
                StackTraceElement[] stack = thread.getStackTrace();
                isInSystemCall = stack.length > 0 && stack[0].isNativeMethod();
            }
            Thread.State state = thread.getState();
            if (state == Thread.State.WAITING
                    || state == Thread.State.TIMED_WAITING
                    || (looks > 0 && (isInSystemCall || state == Thread.State.BLOCKED))) {
                return 2;
            }
            return looks >= ENDLESS_LOOKS ? 1 : 0;
        }
    }
}
