package dev.hawser.kernel.runtime;

/** Carries out {@link Loop#every}. */
final class RepeatingTimer implements Timer {
    private final Loop loop;
    private final long periodMicros;
    private final Runnable task;
    private boolean cancelled;

    private RepeatingTimer(Loop loop, long periodMicros, Runnable task) {
        this.loop = loop;
        this.periodMicros = periodMicros;
        this.task = task;
    }

    static Timer start(Loop loop, long periodMicros, Runnable task) {
        var timer = new RepeatingTimer(loop, periodMicros, task);
        loop.schedule(periodMicros, timer::fire);
        return timer;
    }

    private void fire() {
        if (!cancelled) {
            task.run();
            loop.schedule(periodMicros, this::fire);
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
    }
}
