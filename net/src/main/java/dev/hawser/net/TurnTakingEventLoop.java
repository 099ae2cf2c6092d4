package dev.hawser.net;

import dev.hawser.net.channel.Sockets;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/**
 * A Netty event loop that returns to its sockets and timers promptly.
 *
 * <p>Netty runs tasks for up to a second before it polls again, and reads the clock only after every 64th. Work that
 * yields by posting its next slice would so hold up every message. Here a turn runs the tasks that were waiting when it
 * began, and goes on to their successors only for a short while. Writes to sockets are the exception: a busy loop would else
 * read and handle a whole wave of messages before its answers to the last one left.
 */
final class TurnTakingEventLoop extends SingleThreadIoEventLoop {
    private static final long TURN_NANOS = 250_000;

    private final Consumer<Throwable> onFailure;
    private final Vigil vigil = new Vigil();
    private final ArrayDeque<Runnable> writes = new ArrayDeque<>();

    TurnTakingEventLoop(ThreadFactory threads, Consumer<Throwable> onFailure) {
        super(null, threads, Sockets.ioHandlers());
        this.onFailure = onFailure;
    }

    Vigil vigil() {
        return vigil;
    }

    @Override
    protected int runIo() {
        vigil.review();
        int events = super.runIo();
        if (events == 0 && vigil.isPolling() && !super.hasTasks()) {
            vigil.onIdlePoll();
        }
        return events;
    }

    /** Netty asks this to learn whether it may sleep. */
    @Override
    protected boolean hasTasks() {
        return super.hasTasks() || vigil.isPolling();
    }

    @Override
    protected void run() {
        try {
            super.run();
        } finally {
            vigil.end();
        }
    }

    @Override
    protected boolean runAllTasks(long unusedTimeoutNanos) {
        long startNanos = ticker().nanoTime();
        for (Runnable due = pollScheduledTask(startNanos); due != null; due = pollScheduledTask(startNanos)) {
            runGuarded(due);
        }
        int owed = pendingTasks();
        boolean ranAny = owed > 0;
        while (owed-- > 0 || ticker().nanoTime() - startNanos < TURN_NANOS) {
            Runnable task = pollTask();
            if (task == null) {
                break;
            }
            runGuarded(task);
        }
        runWrites();
        afterRunningAllTasks();
        return ranAny;
    }

    /** Notes a write to a socket, for the turn's end at the latest. Only for the loop's thread. */
    void addWrite(Runnable write) {
        writes.add(write);
    }

    void runWrites() {
        for (int owed = writes.size(); owed > 0; owed--) {
            runGuarded(writes.remove());
        }
    }

    void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (Throwable failure) {
            onFailure.accept(failure);
        }
    }
}
