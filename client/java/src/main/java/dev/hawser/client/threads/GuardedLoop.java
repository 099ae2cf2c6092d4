package dev.hawser.client.threads;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One client's use of a loop, of its links and of its executor. If anything unexpected escapes from the client's work, such as an
 * {@link OutOfMemoryError}, that work is half done, and its copies may have holes. So nothing more of the client runs on the loop,
 * but for one call that shuts it down. The failure is still passed on, for the loop's owner to see.
 */
public final class GuardedLoop implements Loop {
    private static final long WAIT_FOR_MEMORY_NANOS = 20_000_000;

    private final Loop loop;
    private final Consumer<Throwable> shutDown;
    private volatile @Nullable Throwable failure;
    private boolean isShutDown;

    /** Takes what shuts the client down. That is repeated for as long as it runs out of memory. */
    public GuardedLoop(Loop loop, Consumer<Throwable> shutDown) {
        this.loop = loop;
        this.shutDown = shutDown;
    }

    @Override
    public long nowMicros() {
        return loop.nowMicros();
    }

    @Override
    public long wallMicros() {
        return loop.wallMicros();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }

    @Override
    public void execute(Runnable task) {
        try {
            loop.execute(() -> run(task));
        } catch (Throwable lost) {
            fail(lost);
            throw lost;
        }
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        return loop.schedule(delayMicros, () -> run(task));
    }

    /** Returns a dialer whose listeners are guarded. A message that is malformed only breaks its link. */
    public Dialer guard(Dialer dialer) {
        return (address, listener) -> dialer.dial(address, new GuardedListener(listener));
    }

    /**
     * Returns an executor whose tasks are guarded, and which either runs a task once or rejects it. A pool throws other things too,
     * as when the system gives it no thread, and may have queued the task by then.
     */
    public Executor guard(Executor executor) {
        return task -> {
            var taken = new AtomicBoolean();
            try {
                executor.execute(() -> {
                    if (taken.compareAndSet(false, true)) {
                        runOffLoop(task);
                    }
                });
            } catch (Throwable thrown) {
                if (taken.compareAndSet(false, true)) {
                    throw thrown instanceof RejectedExecutionException rejected
                            ? rejected
                            : new RejectedExecutionException(thrown);
                }
                fail(thrown);
                throw thrown;
            }
        };
    }

    /** Has the client shut down in place of its next task. Any thread may call it, and it needs no memory. */
    public void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    /** Shuts the client down if it has failed, and tells whether it has. Called on the loop's thread. */
    public boolean shutDownIfFailed() {
        Throwable cause = failure;
        while (cause != null && !isShutDown) {
            isShutDown = true;
            try {
                shutDown.accept(cause);
            } catch (OutOfMemoryError stillFull) {
                isShutDown = false;
                LockSupport.parkNanos(WAIT_FOR_MEMORY_NANOS);
            }
        }
        return cause != null;
    }

    private void run(Runnable task) {
        try {
            if (!shutDownIfFailed()) {
                task.run();
            }
        } catch (Throwable unexpected) {
            failNow(unexpected);
            throw unexpected;
        }
    }

    private void runOffLoop(Runnable task) {
        try {
            task.run();
        } catch (Throwable unexpected) {
            fail(unexpected);
            throw unexpected;
        }
    }

    private void failNow(Throwable cause) {
        fail(cause);
        shutDownIfFailed();
    }

    private final class GuardedListener implements Link.Listener {
        private final Link.Listener listener;

        GuardedListener(Link.Listener listener) {
            this.listener = listener;
        }

        @Override
        public void onMessage(byte[] message) {
            try {
                if (!shutDownIfFailed()) {
                    listener.onMessage(message);
                }
            } catch (MalformedException malformed) {
                throw malformed;
            } catch (Throwable unexpected) {
                failNow(unexpected);
                throw unexpected;
            }
        }

        @Override
        public void onBytes() {
            run(listener::onBytes);
        }

        @Override
        public void onDrained() {
            run(listener::onDrained);
        }

        @Override
        public void onClosed(String reason) {
            run(() -> listener.onClosed(reason));
        }
    }
}
