package dev.hawser.replication.harness;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;

/** Runs the tasks of all simulated loops in one thread, in the order of their times. */
public final class Scheduler {
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMicros).thenComparingLong(Event::order));
    private final Random random;
    private long nowMicros;
    private long scheduled;

    private record Event(long atMicros, long order, Runnable task) {}

    public Scheduler(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    public Random random() {
        return random;
    }

    public long nowMicros() {
        return nowMicros;
    }

    public void after(long delayMicros, Runnable task) {
        events.add(new Event(nowMicros + delayMicros, scheduled++, task));
    }

    public void runFor(long micros) {
        long endMicros = nowMicros + micros;
        while (!events.isEmpty() && events.peek().atMicros() <= endMicros) {
            Event event = events.remove();
            nowMicros = event.atMicros();
            event.task().run();
        }
        nowMicros = endMicros;
    }
}
