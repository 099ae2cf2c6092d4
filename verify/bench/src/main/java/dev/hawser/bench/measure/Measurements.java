package dev.hawser.bench.measure;

import dev.hawser.bench.check.Evidence;
import dev.hawser.bench.check.Violations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** All that a driver, a part or a whole run has found. Any thread may use it. */
public final class Measurements {
    public final Map<String, Bucket> classes = new ConcurrentHashMap<>();
    /**
     * The seconds of each kind of {@linkplain dev.hawser.bench.plan.Plan#traffic traffic}, counted from the end of the warm-up. Commits
     * go by when they were confirmed, the rest by intended start.
     */
    public final Map<String, Map<Integer, Bucket>> seconds = new ConcurrentHashMap<>();

    public final Map<Figure, Double> figures = new ConcurrentHashMap<>();
    public final Map<String, Long> unfinishedByReason = new ConcurrentHashMap<>();
    public final Map<Integer, Long> commitsByProcess = new ConcurrentHashMap<>();
    /** The classes again, but only the calls that were started while a fault lasted, and that it should not harm. */
    public final Map<String, Bucket> duringFault = new ConcurrentHashMap<>();

    /** What {@link #unfinishedByReason} has for the measured time, for the load that follows it. */
    public final Map<String, Long> unfinishedAfterByReason = new ConcurrentHashMap<>();

    /** For each second in which some views were out of date, how many. Only a run with load after the measured time counts them. */
    public final Map<Integer, Long> staleViews = new ConcurrentHashMap<>();

    public final List<MachineFigures> machines = Collections.synchronizedList(new ArrayList<>());

    /** A sentence for each machine of a crowd that missed a stage. */
    public final List<String> mishaps = Collections.synchronizedList(new ArrayList<>());

    public final List<HotCall> hotCalls = Collections.synchronizedList(new ArrayList<>());
    public final List<FloorSample> floor = Collections.synchronizedList(new ArrayList<>());
    public final List<FloorSample> idleFloor = Collections.synchronizedList(new ArrayList<>());
    public final List<StoreCores> storeCores = Collections.synchronizedList(new ArrayList<>());
    public final Latencies generatorLateness = new Latencies();
    public final Latencies consoleOpen = new Latencies();
    public final Latencies windowShift = new Latencies();
    public final StageTimes stages = new StageTimes();
    public final Violations violations = new Violations();
    public final Evidence evidence = new Evidence();

    public Bucket ofClass(String kind) {
        return classes.computeIfAbsent(kind, unused -> new Bucket());
    }

    public Bucket duringFault(String kind) {
        return duringFault.computeIfAbsent(kind, unused -> new Bucket());
    }

    public Bucket ofSecond(String traffic, int second) {
        return seconds.computeIfAbsent(traffic, unused -> new ConcurrentHashMap<>())
                .computeIfAbsent(second, unused -> new Bucket());
    }

    /** Returns the sum of all traffic in one second. */
    public Bucket totalOfSecond(int second) {
        var total = new Bucket();
        seconds.keySet().forEach(traffic -> total.add(ofSecond(traffic, second)));
        return total;
    }

    public void note(Figure figure, double value) {
        figures.merge(figure, value, figure::merge);
    }

    /** Returns the sum of all classes. */
    public Bucket total() {
        var total = new Bucket();
        classes.values().forEach(total::add);
        return total;
    }

    public void add(Measurements other) {
        other.classes.forEach((kind, bucket) -> ofClass(kind).add(bucket));
        other.seconds.forEach((traffic, buckets) ->
                buckets.forEach((second, bucket) -> ofSecond(traffic, second).add(bucket)));
        other.duringFault.forEach((kind, bucket) -> duringFault(kind).add(bucket));
        other.unfinishedAfterByReason.forEach(
                (reason, count) -> unfinishedAfterByReason.merge(reason, count, Long::sum));
        other.staleViews.forEach((second, count) -> staleViews.merge(second, count, Long::sum));
        machines.addAll(other.machines);
        mishaps.addAll(other.mishaps);
        hotCalls.addAll(other.hotCalls);
        floor.addAll(other.floor);
        idleFloor.addAll(other.idleFloor);
        storeCores.addAll(other.storeCores);
        other.figures.forEach(this::note);
        other.unfinishedByReason.forEach((reason, count) -> unfinishedByReason.merge(reason, count, Long::sum));
        commitsByProcess.putAll(other.commitsByProcess);
        generatorLateness.add(other.generatorLateness);
        consoleOpen.add(other.consoleOpen);
        windowShift.add(other.windowShift);
        stages.add(other.stages);
        violations.add(other.violations);
        evidence.add(other.evidence);
    }
}
