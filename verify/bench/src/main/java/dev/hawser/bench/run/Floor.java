package dev.hawser.bench.run;

import dev.hawser.bench.floor.FloorProbe;
import dev.hawser.bench.floor.FloorProbe.ClockReading;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.FloorSample;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongPredicate;

/** One part's measuring of the floor, from its own machine to the servers of the hot share's group. */
final class Floor implements AutoCloseable {
    /** For all parts together. Each costs every replica an fsync, on the disk that the real ones wait for. */
    private static final double PROBES_PER_SECOND = 50;

    /** Enough for the JVMs on the way to have compiled the little that they do. */
    private static final int WARM_UP_PROBES = 300;

    private final FloorProbe probe;
    private final int parts;
    private final Measurements measurements;
    private final ClockReading firstReading;

    /** Takes the responders' addresses, the leader's first. */
    Floor(List<String> responders, int parts, Measurements measurements) {
        this.probe = new FloorProbe(responders);
        this.parts = parts;
        this.measurements = measurements;
        for (int i = 0; i <= WARM_UP_PROBES / parts; i++) {
            probe.handOff();
        }
        firstReading = probe.readClock();
    }

    /** Returns the addresses of the responders beside the hot share's replicas, the leader's first, and notes the leader. */
    static List<String> routeOf(Placement placement, Responders responders, Measurements measurements) {
        measurements.note(Figure.HOT_LEADER, placement.hotReplicas().get(0));
        return placement.hotReplicas().stream()
                .map(store -> responders.beside(store, placement.addresses().getOrDefault(store, "")))
                .toList();
    }

    void measureIdle() {
        long startNanos = System.nanoTime();
        measure(measurements.idleFloor, startNanos, dueNanos -> {
            Waits.until(Math.min(dueNanos, startNanos + Timetable.IDLE_FLOOR_NANOS));
            return dueNanos < startNanos + Timetable.IDLE_FLOOR_NANOS;
        });
    }

    void measureDuring(Timetable timetable) {
        measure(measurements.floor, timetable.measureNanos(), timetable::awaitMeasured);
    }

    /** Puts this part's hot calls on the clock of the leader's machine, where those of all parts can be compared. */
    void alignHotCalls() {
        ClockReading lastReading = probe.readClock();
        measurements.hotCalls.replaceAll(call -> call.by(nanos -> firstReading.toRemote(nanos, lastReading)));
    }

    @Override
    public void close() {
        probe.close();
    }

    private void measure(List<FloorSample> samples, long startNanos, LongPredicate awaitUnlessOver) {
        for (long dueNanos = startNanos + gapNanos(); awaitUnlessOver.test(dueNanos); ) {
            samples.add(new FloorSample(dueNanos - startNanos, probe.handOff()));
            dueNanos = System.nanoTime() + gapNanos();
        }
    }

    private long gapNanos() {
        return (long) (ThreadLocalRandom.current().nextExponential() * parts / PROBES_PER_SECOND * 1e9);
    }
}
