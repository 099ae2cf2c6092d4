package dev.hawser.server.gateway;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import java.util.Comparator;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** A loop whose time moves only when the test says so. */
public final class ManualLoop implements Loop {
    private record Task(long atMicros, long order, Runnable work) {}

    private final TreeSet<Task> tasks =
            new TreeSet<>(Comparator.comparingLong(Task::atMicros).thenComparingLong(Task::order));
    private final RandomGenerator random = new SplittableRandom(1);
    private long nowMicros;
    private long posted;

    public void runFor(long micros) {
        long endMicros = nowMicros + micros;
        while (!tasks.isEmpty() && tasks.first().atMicros <= endMicros) {
            Task task = Objects.requireNonNull(tasks.pollFirst());
            nowMicros = Math.max(nowMicros, task.atMicros);
            task.work.run();
        }
        nowMicros = endMicros;
    }

    /** Lets time pass with nothing running, as in a stopped process. */
    void pauseFor(long micros) {
        nowMicros += micros;
    }

    @Override
    public long nowMicros() {
        return nowMicros;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public Timer schedule(long delayMicros, Runnable work) {
        var task = new Task(nowMicros + delayMicros, posted++, work);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }
}
