package dev.hawser.replication.harness;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** A loop that can be paused, made slow, or killed. */
public final class FakeLoop implements Loop {
    private final Scheduler scheduler;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long pausedUntilMicros;
    private long taskDelayMicros = 10;
    private boolean wakePlanned;
    private boolean dead;

    public FakeLoop(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void pauseFor(long micros) {
        pausedUntilMicros = Math.max(pausedUntilMicros, nowMicros() + micros);
    }

    /** Makes each task start late, which on a disk's loop is a slow fsync. */
    public void delayEachTask(long micros) {
        taskDelayMicros = micros;
    }

    public void kill() {
        dead = true;
    }

    @Override
    public long nowMicros() {
        return scheduler.nowMicros();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        planWake();
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        boolean[] cancelled = {false};
        scheduler.after(
                delayMicros,
                () -> execute(() -> {
                    if (!cancelled[0]) {
                        task.run();
                    }
                }));
        return () -> cancelled[0] = true;
    }

    @Override
    public RandomGenerator random() {
        return scheduler.random();
    }

    private void planWake() {
        if (!wakePlanned && !dead && !tasks.isEmpty()) {
            wakePlanned = true;
            scheduler.after(Math.max(taskDelayMicros, pausedUntilMicros - nowMicros()), this::wake);
        }
    }

    private void wake() {
        wakePlanned = false;
        if (!dead && nowMicros() >= pausedUntilMicros) {
            try {
                tasks.remove().run();
            } catch (MemoryDisk.Abandoned expected) {
                // The test has asked for it.

            }
        }
        planWake();
    }
}
