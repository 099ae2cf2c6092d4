package dev.hawser.kernel.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A loop on the caller's thread, whose clock moves only when it is told to. Tests run on it, and a server's warm-up. */
public final class ManualLoop implements Loop {
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atMicros).thenComparingLong(Task::number));
    private final RandomGenerator random = new SplittableRandom(7);
    private long nowMicros;
    private long wallAheadMicros;
    private long lastNumber;

    private record Task(long atMicros, long number, Runnable body) {}

    @Override
    public long nowMicros() {
        return nowMicros;
    }

    @Override
    public long wallMicros() {
        return nowMicros + wallAheadMicros;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public Timer schedule(long delayMicros, Runnable body) {
        var task = new Task(nowMicros + delayMicros, ++lastNumber, body);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    public void settle() {
        passMillis(0);
    }

    public void passMillis(long millis) {
        long end = nowMicros + Micros.ofMillis(millis);
        while (!tasks.isEmpty() && tasks.element().atMicros <= Math.max(end, nowMicros)) {
            Task task = tasks.remove();
            nowMicros = Math.max(nowMicros, task.atMicros);
            task.body.run();
        }
        nowMicros = Math.max(end, nowMicros);
    }

    /** Moves only the wall clock, as when the machine sleeps or somebody sets its time. */
    public void moveWallClockMillis(long millis) {
        wallAheadMicros += Micros.ofMillis(millis);
    }

    /** Moves the clock without running anything, as when the process is stopped or a task is slow. */
    public void freezeMillis(long millis) {
        nowMicros += Micros.ofMillis(millis);
    }
}
