package dev.hawser.server.host.warmup;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A loop on the caller's thread, whose clock jumps to the next task. */
final class ToyLoop implements Loop {
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atMicros).thenComparingLong(Task::number));
    private final Set<Long> cancelled = new HashSet<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private long nowMicros;
    private long count;

    private record Task(long atMicros, long number, Runnable body) {}

    void runFor(long micros) {
        long endMicros = nowMicros + micros;
        while (!tasks.isEmpty() && tasks.element().atMicros <= endMicros) {
            Task task = tasks.remove();
            nowMicros = task.atMicros;
            if (!cancelled.remove(task.number)) {
                task.body.run();
            }
        }
        nowMicros = endMicros;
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
    public Timer schedule(long delayMicros, Runnable task) {
        long number = count++;
        tasks.add(new Task(nowMicros + Math.max(0, delayMicros), number, task));
        return () -> cancelled.add(number);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }
}
