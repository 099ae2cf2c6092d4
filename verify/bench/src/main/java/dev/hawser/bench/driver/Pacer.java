package dev.hawser.bench.driver;

import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * One thread that starts the work of all a driver's processes. When work is due never depends on when earlier work ran,
 * so a late generator shows up in the latencies instead of thinning the load.
 */
final class Pacer {
    /** Work that is told when it was due, and given randomness of its own. */
    @FunctionalInterface
    interface Task {
        void run(RandomGenerator random, long dueNanos);
    }

    private static final long NEVER_NANOS = TimeUnit.DAYS.toNanos(365);

    /** Waking costs more than starting a call does. What is started late for this reason is late in the latencies too. */
    private static final long LEAST_WAKE_GAP_NANOS = 1_000_000;

    /** The times are counted from the start of the run. */
    private record Due(long nanos, LongSupplier gapNanos, SplittableRandom random, Task task) {}

    private final PriorityQueue<Due> agenda = new PriorityQueue<>(Comparator.comparingLong(Due::nanos));
    private final Measurements measurements;
    private volatile double rate;

    Pacer(double rate, Measurements measurements) {
        this.rate = rate;
        this.measurements = measurements;
    }

    void atRandom(double perSecond, SplittableRandom random, Task task) {
        if (perSecond > 0) {
            LongSupplier gapNanos =
                    () -> (long) (random.nextExponential() * Timetable.SECOND_NANOS / (perSecond * rate));
            agenda.add(new Due(gapNanos.getAsLong(), gapNanos, random, task));
        }
    }

    void everySecond(SplittableRandom random, Task task) {
        agenda.add(new Due(random.nextLong(Timetable.SECOND_NANOS), () -> Timetable.SECOND_NANOS, random, task));
    }

    void atStart(SplittableRandom random, Task task) {
        agenda.add(new Due(0, () -> NEVER_NANOS, random, task));
    }

    void changeRate(double newRate) {
        rate = newRate;
    }

    /** Takes over the tasks, to which none may be added afterwards, and tells when the last has been started. */
    CompletableFuture<?> start(Timetable timetable) {
        return CompletableFuture.runAsync(() -> run(timetable), Waits.thread("bench-pacer"));
    }

    private void run(Timetable timetable) {
        long nextWakeNanos = timetable.startNanos();
        for (Due due = agenda.poll(); due != null; due = agenda.poll()) {
            long dueNanos = timetable.startNanos() + due.nanos;
            if (dueNanos > System.nanoTime()) {
                timetable.await(Math.max(dueNanos, nextWakeNanos));
                nextWakeNanos = System.nanoTime() + LEAST_WAKE_GAP_NANOS;
            }
            if (dueNanos >= timetable.endNanos()) {
                break;
            } else if (timetable.measures(dueNanos)) {
                measurements.generatorLateness.recordNanos(System.nanoTime() - dueNanos);
            }
            due.task.run(due.random.split(), dueNanos);
            agenda.add(new Due(due.nanos + due.gapNanos.getAsLong(), due.gapNanos, due.random, due.task));
        }
        timetable.await(Long.MAX_VALUE);
    }
}
