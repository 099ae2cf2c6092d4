package dev.hawser.net;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.net.channel.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop on a thread of its own, which also serves the sockets that belong to the loop. */
public final class NettyLoop implements Loop, AutoCloseable {
    private static final long ORIGIN_NANOS = System.nanoTime();
    private static final long CLOSE_WAIT_SECONDS = 10;
    private static final long WAIT_FOR_MEMORY_NANOS = 20_000_000;

    private final SingleThreadEventLoop eventLoop;
    private final Consumer<Throwable> onFailure;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final Queue<Consumer<Throwable>> deathListeners = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> flushes = new ArrayDeque<>();
    private final Runnable runFlushes = this::runFlushes;
    private final Queue<Runnable> first = new ConcurrentLinkedQueue<>();
    private final Runnable runFirst = this::runFirst;
    private boolean flushesPosted;
    private volatile @Nullable Thread thread;
    private volatile boolean closed;
    private volatile boolean died;

    /**
     * Makes a loop, whose daemon thread starts with the first task.
     *
     * @param onFailure is told, on the loop, of whatever a task or listener throws
     */
    public NettyLoop(String threadName, Consumer<Throwable> onFailure) {
        this(threadName, onFailure, null);
    }

    /** Given a pool, it makes a loop that {@linkplain LendingEventLoop lends its thread} to tasks that are meant for that. */
    NettyLoop(String threadName, Consumer<Throwable> onFailure, @Nullable Executor pool) {
        this.onFailure = onFailure;
        ThreadFactory threads = body -> {
            Thread made = inheritingNothing(() -> new LoopThread(this, body, threadName));
            thread = made;
            return made;
        };
        if (!Sockets.HAS_IO_HANDLERS) {
            eventLoop = plainLoop(threads);
        } else if (pool == null) {
            eventLoop = PromptEventLoop.create(threads, onFailure, runFirst, runFlushes);
        } else {
            ThreadFactory standIns = body -> new LoopThread(this, body, threadName + "-stand-in");
            eventLoop = LendingEventLoop.create(threads, standIns, pool, onFailure, runFirst, runFlushes);
        }
    }

    /** A thread copies its maker's inheritable thread-locals, which a lent one would show to every task. Netty's class has no way to decline. */
    private static Thread inheritingNothing(Supplier<Thread> make) {
        return CompletableFuture.supplyAsync(make, task -> new Thread(null, task, "hawser-maker", 0, false).start())
                .join();
    }

    /** See {@link Lender#tryTake}. */
    boolean tryTake(Runnable task) {
        return eventLoop instanceof Lender lender && lender.tryTake(task);
    }

    @SuppressWarnings("deprecation") // Netty 4.1 has no other way.
    private static SingleThreadEventLoop plainLoop(ThreadFactory threads) {
        // Through this type, the call compiles to a method that 4.1 has too.
        EventLoopGroup group = new NioEventLoopGroup(1, threads);
        return (SingleThreadEventLoop) group.next();
    }

    /** Returns the loop that the caller runs on, if any. */
    public static @Nullable NettyLoop current() {
        return Thread.currentThread() instanceof LoopThread thread && thread.loop.eventLoop.inEventLoop()
                ? thread.loop
                : null;
    }

    /** Tells whether the caller may block, which it is about to do. On a loop it may not. A loop that has lent its thread goes on without. */
    public static boolean prepareToBlock() {
        if (current() != null) {
            return false;
        }
        if (Thread.currentThread() instanceof LoopThread thread && thread.loop.eventLoop instanceof Lender lender) {
            lender.onBlocking();
        }
        return true;
    }

    /** Returns the event loop with which this loop's channels are registered. */
    public EventLoop eventLoop() {
        return eventLoop;
    }

    /** Returns how many tasks are waiting. Any thread may call it. */
    public int backlog() {
        return eventLoop.pendingTasks();
    }

    /** Reports what protocol code threw from within a channel's handler, where Netty would swallow it. */
    public void fail(Throwable failure) {
        onFailure.accept(failure);
    }

    /** Has the listener told if the thread ends though the loop was not closed, as it may when the heap is full. */
    public void addDeathListener(Consumer<Throwable> listener) {
        deathListeners.add(listener);
        if (died) {
            tellOfDeath();
        }
    }

    public void removeDeathListener(Consumer<Throwable> listener) {
        deathListeners.remove(listener);
    }

    Optional<Thread> thread() {
        return Optional.ofNullable(thread);
    }

    boolean hasDied() {
        return died;
    }

    private synchronized void tellOfDeath() {
        while (!deathListeners.isEmpty()) {
            try {
                Consumer<Throwable> listener = deathListeners.peek();
                if (listener != null) {
                    listener.accept(new IllegalStateException("its thread has died, most likely of a full heap"));
                    deathListeners.remove(listener);
                }
            } catch (OutOfMemoryError stillFull) {
                LockSupport.parkNanos(WAIT_FOR_MEMORY_NANOS);
            }
        }
    }

    @Override
    public long nowMicros() {
        return (System.nanoTime() - ORIGIN_NANOS) / 1_000;
    }

    @Override
    public long wallMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    @Override
    public void execute(Runnable task) {
        try {
            if (!closed) {
                // A plain loop would only log what the task throws.
                eventLoop.execute(Sockets.HAS_IO_HANDLERS ? task : () -> runGuarded(task));
            }
        } catch (RejectedExecutionException closedMeanwhile) {
            // A closed loop drops its tasks, as a stopped process would.
        }
    }

    @Override
    public void executeFirst(Runnable task) {
        if (!closed) {
            first.add(task);
            execute(runFirst);
        }
    }

    /** Runs the tasks that may go first, and are waiting now. A handler calls it between two messages, on this loop. */
    public void runFirst() {
        for (int left = first.isEmpty() ? 0 : first.size(); left > 0; left--) {
            runGuarded(first.remove());
        }
    }

    /** Posts a task without waking the thread for it. */
    public void executeWhenAwake(Runnable task) {
        try {
            eventLoop.lazyExecute(() -> runGuarded(task));
        } catch (RejectedExecutionException alreadyClosed) {
            // It is dropped like any other task.
        }
    }

    /** Posts a write to a socket, from this loop. Unlike other tasks, it is never put off until the loop has read its sockets again. */
    public void executeFlush(Runnable flush) {
        flushes.add(flush);
        if (!flushesPosted) {
            flushesPosted = true;
            execute(runFlushes);
        }
    }

    private void runFlushes() {
        flushesPosted = false;
        for (int left = flushes.size(); left > 0; left--) {
            runGuarded(flushes.remove());
        }
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        try {
            Future<?> scheduled = eventLoop.schedule(() -> runGuarded(task), delayMicros, TimeUnit.MICROSECONDS);
            return () -> scheduled.cancel(false);
        } catch (RejectedExecutionException alreadyClosed) {
            return () -> {};
        }
    }

    @Override
    public void napWhile(long periodMicros, BooleanSupplier condition) {
        if (Sockets.HAS_IO_HANDLERS) {
            PromptEventLoop.setOnIdle(eventLoop, () -> {
                if (condition.getAsBoolean()) {
                    LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(periodMicros - nowMicros() % periodMicros));
                }
            });
        }
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    /** Runs the tasks already given, closes the loop's sockets and ends its thread. Waits, unless called on a loop. */
    @Override
    public void close() {
        closed = true;
        var ended = eventLoop.shutdownGracefully(0, CLOSE_WAIT_SECONDS, TimeUnit.SECONDS);
        if (current() == null) {
            ended.awaitUninterruptibly(CLOSE_WAIT_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (Throwable failure) {
            onFailure.accept(failure);
        }
    }

    private static final class LoopThread extends FastThreadLocalThread {
        final NettyLoop loop;

        LoopThread(NettyLoop loop, Runnable body, String name) {
            super(body, name);
            this.loop = loop;
            setDaemon(true);
            // It may outlive the application that has started it.
            setContextClassLoader(NettyLoop.class.getClassLoader());
        }

        @Override
        public void run() {
            try {
                super.run();
            } finally {
                if (!loop.closed) {
                    loop.died = true;
                    loop.tellOfDeath();
                }
            }
        }
    }
}
