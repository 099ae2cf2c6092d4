package dev.hawser.net;

import dev.hawser.net.channel.Sockets;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/**
 * A Netty event loop that returns to its sockets and timers promptly.
 *
 * <p>Netty runs tasks for up to a second before it polls again, and reads the clock only after every 64th. Work that
 * yields by posting its next slice would so hold up every message. Here one pass runs the tasks that were waiting when it
 * began, and goes on to their successors only for a short while.
 */
class PromptEventLoop extends SingleThreadIoEventLoop {
    static final long PASS_NANOS = 250_000;

    private final Consumer<Throwable> onFailure;
    private final Runnable beforeTask;
    private final Runnable afterPass;
    private Runnable onIdle = () -> {};

    /** Hides this class from callers, as the JVM cannot even load it beside Netty 4.1. */
    static SingleThreadEventLoop create(
            ThreadFactory threads, Consumer<Throwable> onFailure, Runnable beforeTask, Runnable afterPass) {
        return new PromptEventLoop(threads, Sockets.ioHandlers(), onFailure, beforeTask, afterPass);
    }

    PromptEventLoop(
            ThreadFactory threads,
            IoHandlerFactory sockets,
            Consumer<Throwable> onFailure,
            Runnable beforeTask,
            Runnable afterPass) {
        super(null, threads, sockets);
        this.onFailure = onFailure;
        this.beforeTask = beforeTask;
        this.afterPass = afterPass;
    }

    /** Names what runs after each pass that leaves no task and no timer due. */
    static void setOnIdle(SingleThreadEventLoop loop, Runnable onIdle) {
        ((PromptEventLoop) loop).onIdle = onIdle;
    }

    @Override
    protected boolean runAllTasks(long unusedTimeoutNanos) {
        long startNanos = ticker().nanoTime();
        for (Runnable due = pollScheduledTask(startNanos); due != null; due = pollScheduledTask(startNanos)) {
            runGuarded(due);
        }
        int owed = pendingTasks();
        boolean ranAny = owed > 0;
        while (owed-- > 0 || ticker().nanoTime() - startNanos < PASS_NANOS) {
            Runnable task = pollTask();
            if (task == null) {
                break;
            }
            runGuarded(task);
        }
        afterPass.run();
        afterRunningAllTasks();
        if (!hasTasks() && !hasScheduledTasks()) {
            onIdle.run();
        }
        return ranAny;
    }

    private void runGuarded(Runnable task) {
        try {
            beforeTask.run();
            task.run();
        } catch (Throwable failure) {
            onFailure.accept(failure);
        }
    }
}
