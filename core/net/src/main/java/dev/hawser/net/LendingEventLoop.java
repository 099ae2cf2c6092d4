package dev.hawser.net;

import dev.hawser.net.channel.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's loop, which <i>lends</i> its thread to the application's tasks while it has time to spare. A body or a callback mostly takes
 * less time than waking a worker for it and being woken in turn (journal/decisions/client/lending-the-loop.md).
 *
 * <p>Such a task may block, or never end. So the loop is not bound to its thread. Whichever thread is its <i>driver</i> owns its sockets
 * and state, and a lent thread is not the driver. If that stays away, a <i>stand-in</i> drives until it is back. To the task, a lent thread
 * is thus like any worker.
 *
 * <p>Tasks go to the pool if they are many, if they take over a third of the time, or if they have lately needed the stand-in.
 */
final class LendingEventLoop extends PromptEventLoop implements Lender {
    /** The stand-in takes over from a task that has run for so long. */
    private static final long PATIENCE_NANOS = 4_000_000;

    /** It is divided by the number of tasks since the last takeover, as the system alone stops a thread now and then. */
    private static final long REST_AFTER_TAKEOVER_NANOS = 5_000_000_000L;

    /** A turn's body and an attempt that is ready wait for no more frames than this. */
    private static final int SOCKETS_PER_PASS = 4;

    private static final int MOST_OFFERED = 16;
    private static final long REST_AFTER_CROWD_NANOS = 10_000_000;
    private static final int TIME_PER_LENT_TIME = 3;

    /** How much unused time may be saved up for a burst of tasks. */
    private static final long CREDIT_NANOS = 5_000_000;

    /** A rest that is longer shows that tasks block. A shorter one only shows a burst, or a host that stops the thread. */
    private static final long LONGEST_REST_FOR_URGENT_NANOS = 100_000_000;

    private final ThreadFactory standIns;
    private final Executor pool;
    private final @Nullable CrowdedSockets crowd;
    private final Queue<WorkerPool.Task> offered = new ConcurrentLinkedQueue<>();
    private final AtomicInteger offeredCount = new AtomicInteger();
    private final AtomicReference<@Nullable Thread> driver = new AtomicReference<>();

    /** It takes no tasks before then. Threads may race on this, which only moves a few tasks. */
    private volatile long opensAtNanos = System.nanoTime();

    private volatile long lentAtNanos;
    private volatile boolean isWatched;
    private volatile boolean isWantedBack;
    private volatile boolean hasEnded;
    private volatile @Nullable Thread home;
    private @Nullable Thread standIn;
    private long tasksSinceTakeover;

    // These are the driver's.
    private WorkerPool.@Nullable Task urgentTask;
    private long tasksNanos;
    private boolean isCatchingUp;

    /** Hides this class from callers, as the JVM cannot even load it beside Netty 4.1. */
    static SingleThreadEventLoop create(
            ThreadFactory threads,
            ThreadFactory standIns,
            Executor pool,
            Consumer<Throwable> onFailure,
            Runnable beforeTask,
            Runnable afterPass) {
        return new LendingEventLoop(threads, standIns, pool, onFailure, beforeTask, afterPass);
    }

    private LendingEventLoop(
            ThreadFactory threads,
            ThreadFactory standIns,
            Executor pool,
            Consumer<Throwable> onFailure,
            Runnable beforeTask,
            Runnable afterPass) {
        super(threads, LendingEventLoop::socketsOf, onFailure, beforeTask, afterPass);
        this.standIns = standIns;
        this.pool = pool;
        crowd = ioHandler() instanceof CrowdedSockets sockets ? sockets : null;
    }

    private static IoHandler socketsOf(ThreadAwareExecutor loop) {
        IoHandlerFactory handlers = Sockets.ioHandlers(SOCKETS_PER_PASS);
        IoHandler all = handlers.newHandler(loop);
        return all instanceof EpollIoHandler
                ? new CrowdedSockets(all, handlers.newHandler(loop), SOCKETS_PER_PASS, System::nanoTime)
                : all;
    }

    @Override
    public boolean isCrowded() {
        return crowd != null && crowd.isCrowded();
    }

    @Override
    public void setUrgent(Channel channel, boolean isUrgent) {
        if (crowd != null) {
            crowd.setUrgent((IoHandle) channel.unsafe(), isUrgent);
        }
    }

    @Override
    public boolean tryTake(Runnable task) {
        long nowNanos = System.nanoTime();
        if (mayTakeAsUrgent(nowNanos)) {
            // The last is likeliest to be a turn's body, since a frame and its watchers come before the grant.
            if (urgentTask != null) {
                offer(urgentTask);
            }
            urgentTask = new WorkerPool.Task(task);
            return true;
        } else if (nowNanos - opensAtNanos < 0 || home == null || hasEnded) {
            return false;
        } else if (offeredCount.get() >= MOST_OFFERED) {
            opensAtNanos = nowNanos + REST_AFTER_CROWD_NANOS;
            passOnOffered();
            return false;
        }
        offer(new WorkerPool.Task(task));
        if (hasEnded) {
            passOnOffered();
        } else if (crowd == null || !crowd.isNapping()) {
            wakeup(false);
        }
        return true;
    }

    private void offer(WorkerPool.Task task) {
        offered.add(task);
        offeredCount.incrementAndGet();
    }

    /** A turn's body passes all else. It stays here even while others go to the pool, as that is when waking a thread takes longest. */
    private boolean mayTakeAsUrgent(long nowNanos) {
        return crowd != null
                && crowd.isCrowded()
                && inEventLoop()
                && crowd.isReadingUrgent()
                && Thread.currentThread().equals(home)
                && opensAtNanos - nowNanos < LONGEST_REST_FOR_URGENT_NANOS
                && hasStandIn();
    }

    @Override
    public void onBlocking() {
        if (driver.compareAndSet(null, standIn)) {
            LockSupport.unpark(standIn);
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean inEventLoop(Thread thread) {
        return thread == driver.get();
    }

    @Override
    protected boolean hasTasks() {
        return super.hasTasks() || offeredCount.get() > 0 || isWantedBack || isCatchingUp;
    }

    @Override
    protected void run() {
        driver.set(Thread.currentThread());
        home = Thread.currentThread();
        try {
            super.run();
        } finally {
            hasEnded = true;
            passOnOffered();
            endStandIn();
        }
    }

    /** While sockets are ready, they get as much time as the last pass's tasks took. Else a few in each pass could starve them. */
    @Override
    protected int runIo() {
        int read = super.runIo();
        if (read >= SOCKETS_PER_PASS && tasksNanos > PASS_NANOS) {
            long startNanos = System.nanoTime();
            isCatchingUp = true;
            while (read >= SOCKETS_PER_PASS && urgentTask == null && System.nanoTime() - startNanos < tasksNanos) {
                read = super.runIo();
            }
            isCatchingUp = false;
        }
        return read;
    }

    private boolean runOwnTasks() {
        long startNanos = System.nanoTime();
        boolean ranAny = super.runAllTasks(0);
        tasksNanos += System.nanoTime() - startNanos;
        return ranAny;
    }

    @Override
    protected boolean runAllTasks(long unusedTimeoutNanos) {
        WorkerPool.Task urgent = urgentTask;
        urgentTask = null;
        if (urgent != null) {
            lend(urgent, System.nanoTime());
        }
        tasksNanos = 0;
        boolean ranAny = runOwnTasks();
        if (offeredCount.get() == 0) {
            return ranAny;
        }
        long startNanos = System.nanoTime();
        long nowNanos = startNanos;
        while (offeredCount.get() > 0 && nowNanos - startNanos < PASS_NANOS) {
            if (super.hasTasks() || nowNanos - opensAtNanos < 0 || !hasStandIn()) {
                passOnOffered();
                break;
            }
            WorkerPool.Task task = takeOffered();
            nowNanos = task == null ? nowNanos : lend(task, nowNanos);
            // What a body has handed over leaves before the next one runs.
            runOwnTasks();
        }
        return true;
    }

    private WorkerPool.@Nullable Task takeOffered() {
        WorkerPool.Task task = offered.poll();
        if (task != null) {
            offeredCount.decrementAndGet();
        }
        return task;
    }

    private void passOnOffered() {
        for (WorkerPool.Task task = takeOffered(); task != null; task = takeOffered()) {
            try {
                pool.execute(task::runUnlessTaken);
            } catch (RuntimeException | Error noThread) {
                // Whoever offered it can no longer be told, and a result is never dropped.
                runAsWorker(task);
            }
        }
    }

    /** Runs one task away from the loop, and returns the time at its end. */
    private long lend(WorkerPool.Task task, long startNanos) {
        tasksSinceTakeover++;
        lentAtNanos = startNanos;
        driver.set(null);
        if (!isWatched) {
            isWatched = true;
            LockSupport.unpark(standIn);
        }
        try {
            runAsWorker(task);
        } finally {
            Thread.interrupted();
            takeLoopBack();
        }
        long endNanos = System.nanoTime();
        long tookNanos = Math.min(endNanos - startNanos, PATIENCE_NANOS);
        long unusedNanos = Math.min(startNanos - opensAtNanos, CREDIT_NANOS);
        opensAtNanos = startNanos - unusedNanos + TIME_PER_LENT_TIME * tookNanos;
        return endNanos;
    }

    private static void runAsWorker(WorkerPool.Task task) {
        try {
            task.runUnlessTaken();
        } catch (Throwable uncaught) {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, uncaught);
        }
    }

    private void takeLoopBack() {
        if (driver.compareAndSet(null, Thread.currentThread())) {
            return;
        }
        isWantedBack = true;
        wakeup(false);
        while (!driver.compareAndSet(null, Thread.currentThread())) {
            LockSupport.park(this);
            Thread.interrupted();
        }
        isWantedBack = false;
    }

    private boolean hasStandIn() {
        if (standIn == null) {
            try {
                Thread made = standIns.newThread(this::watch);
                made.start();
                standIn = made;
            } catch (OutOfMemoryError noThread) {
                opensAtNanos = System.nanoTime() + REST_AFTER_TAKEOVER_NANOS;
            }
        }
        return standIn != null;
    }

    private void endStandIn() {
        if (standIn != null) {
            LockSupport.unpark(standIn);
            try {
                // Whoever waits for the loop's thread to end has then seen the last of both.
                standIn.join();
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** The stand-in's life. It looks once in each span of its patience, and sleeps for good while nothing is lent. */
    private void watch() {
        while (!hasEnded) {
            Thread.interrupted();
            boolean isLent = driver.get() == null;
            long leftNanos = lentAtNanos + PATIENCE_NANOS - System.nanoTime();
            if (inEventLoop()) {
                drive();
            } else if (leftNanos > 0) {
                LockSupport.parkNanos(this, isLent ? leftNanos : lookGapNanos());
            } else if (isLent && !isWantedBack && driver.compareAndSet(null, Thread.currentThread())) {
                drive();
            } else {
                isWatched = false;
                if (driver.get() != null || isWantedBack) {
                    LockSupport.park(this);
                }
                isWatched = true;
            }
        }
    }

    /** A crowded loop lends all the time, and the stand-in would wake half as often as the loop itself. */
    private long lookGapNanos() {
        return isCrowded() ? 3 * PATIENCE_NANOS : PATIENCE_NANOS;
    }

    private void drive() {
        try {
            opensAtNanos = System.nanoTime() + REST_AFTER_TAKEOVER_NANOS / Math.max(1, tasksSinceTakeover);
            tasksSinceTakeover = 0;
            while (!isWantedBack) {
                passOnOffered();
                runIo();
                if (isShuttingDown()) {
                    ioHandler().prepareToDestroy();
                }
                tasksNanos = 0;
                runOwnTasks();
            }
        } finally {
            driver.set(null);
            LockSupport.unpark(home);
        }
    }
}
