package dev.hawser.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.bench.measure.Bucket;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.FloorSample;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.measure.Latencies;
import dev.hawser.bench.measure.MachineFigures;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.measure.StoreCores;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.run.PartResult;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The figures of a whole run. {@code docs/benchmarks.md} says what each key means. */
public final class Report {
    private static final double MIB = 1 << 20;
    private static final double EVEN_STORES = 0.25;
    private static final Map<Figure, String> PLAIN_KEYS = new EnumMap<>(Map.of(
            Figure.DRIVER_JVMS, "driverJvms",
            Figure.MOST_PROCESSES_PER_JVM, "processesPerJvm",
            Figure.DRIVER_CORES, "driverCores",
            Figure.SERVER_CORES, "serverCores",
            Figure.COMMIT_STALL_MILLIS, "longestCommitStallMs",
            Figure.VIEW_STALL_MILLIS, "longestViewStallMs",
            Figure.SAMPLED_VIEWS, "sampledViews",
            Figure.COMPARED_COPIES, "comparedCopies",
            Figure.RESOLVED_UNKNOWNS, "resolvedUnknowns",
            Figure.MAX_WAIT_MILLIS, "maxWaitMs"));
    private static final Map<Figure, String> FAULT_KEYS = new EnumMap<>(Map.of(
            Figure.FAULT_START_SECONDS, "faultStartSecond",
            Figure.FAULT_END_SECONDS, "faultEndSecond",
            Figure.CURRENT_AGAIN_MILLIS, "currentAgainMs",
            Figure.CAPACITY_PER_SECOND, "capacityPerSecond",
            Figure.OFFERED_PER_SECOND, "offeredPerSecond",
            Figure.GOODPUT_PER_SECOND, "goodputPerSecond"));

    private final Plan plan;
    private final Measurements measurements;
    private final ObjectNode json = JsonNodeFactory.instance.objectNode();

    public Report(PartResult whole) {
        this(whole, List.of());
    }

    public Report(PartResult whole, List<Event> events) {
        this.plan = whole.plan();
        this.measurements = whole.measurements();
        putPlan(whole.seed());
        putTotals();
        putFigures(PLAIN_KEYS);
        putServerMemory();
        putSpread("generatorLate", measurements.generatorLateness);
        putSpread("open", measurements.consoleOpen);
        putSpread("shift", measurements.windowShift);
        putClasses();
        putHandoffs();
        putStages();
        putFault();
        putMachines();
        if (plan.afterSeconds() > 0) {
            new Aftermath(plan, measurements).put(json, events);
            new TreeSet<>(measurements.seconds.keySet())
                    .forEach(traffic -> putTimeline(
                            json.withObjectProperty("traffic").putObject(traffic),
                            second -> measurements.ofSecond(traffic, second)));
        }
        putTimeline(json, measurements::totalOfSecond);
        forEachTraffic(this::putTimeline);
    }

    /** Adds each part's own figures, which tell a slow machine from a slow cluster. */
    public void putParts(List<PartResult> parts) {
        for (PartResult part : parts) {
            ObjectNode own = new Report(part).json;
            ObjectNode row = json.withArrayProperty("byPart").addObject().put("part", part.part());
            own.at("/traffic/ordinary/recoveryMs")
                    .asOptional()
                    .ifPresent(millis -> row.set("ordinaryRecoveryMs", millis));
            row.setAll(own.retain("unfinished", "confirmP50Ms", "visibleP99Ms", "generatorLateP99Ms"));
        }
    }

    public JsonNode json() {
        return json;
    }

    public boolean isClean() {
        return measurements.violations.count() == 0;
    }

    /** JSON has no word for infinity, but parsers read a number that is too large as infinite. */
    public String toJsonText() {
        return json.toPrettyString().replace("\"Infinity\"", "1e999") + "\n";
    }

    private void putPlan(long seed) {
        json.put("workload", plan.kind().toString())
                .put("scale", plan.scale())
                .put("ports", plan.ports())
                .put("writers", plan.writers())
                .put("rate", plan.rate())
                .put("seed", seed)
                .put("warmupSeconds", plan.warmupSeconds())
                .put("durationSeconds", plan.durationSeconds())
                .put("parts", plan.parts())
                .put("processes", plan.workload().processes());
    }

    private void putTotals() {
        Bucket total = measurements.total();
        double perSecond = (double) total.commits.get() / plan.durationSeconds();
        json.set("commitsPerSecond", number(perSecond));
        json.put("unfinished", total.unfinished.get());
        new TreeMap<>(measurements.unfinishedByReason).forEach(json.putObject("unfinishedByReason")::put);
        json.put("violations", measurements.violations.count());
        measurements.violations.examples().forEach(json.putArray("violationExamples")::add);
        putTimes(json, total);
        boolean writersCompete =
                !plan.workload().isOpenLoop() && plan.workload().processes() > 1;
        if (writersCompete) {
            json.set("jain", number(jain(measurements.commitsByProcess.values())));
        }
        if (plan.computed()) {
            json.put("computed", true).set("maxBehindMs", number(figure(Figure.MAX_BEHIND_MILLIS)));
        } else if (plan.kind() == Plan.Kind.STORM) {
            json.set("handoffMs", number(1e3 / perSecond));
        }
        // A driver whose writers all wait their turn gets no commit, though the system has not stalled.
        double commitStall = writersCompete ? 0 : figure(Figure.COMMIT_STALL_MILLIS);
        json.set("longestStallMs", number(Math.max(commitStall, figure(Figure.VIEW_STALL_MILLIS))));
    }

    private void putServerMemory() {
        double start = figure(Figure.SERVER_START_BYTES);
        double end = figure(Figure.SERVER_END_BYTES);
        if (start > 0) {
            json.set("serverMemoryStartMib", number(start / MIB));
            json.set("serverMemoryEndMib", number(end / MIB));
            json.set("serverMemoryGrowth", number(end / start - 1));
        }
    }

    private void putClasses() {
        Map<String, Bucket> classes = new TreeMap<>(measurements.classes);
        classes.entrySet().stream()
                .filter(entry -> entry.getValue().visible.count() > 0)
                .max(Comparator.comparingDouble(
                        entry -> entry.getValue().visible.millisAt(99)))
                .ifPresent(worst -> {
                    json.put("worstClass", worst.getKey());
                    putPercentile(json, "worstVisibleP99Ms", worst.getValue().visible, 99);
                });
        putClasses(json.putObject("classes"), classes, plan.durationSeconds());
    }

    private static void putClasses(ObjectNode all, Map<String, Bucket> classes, double seconds) {
        new TreeMap<>(classes).forEach((kind, bucket) -> {
            ObjectNode one = all.putObject(kind);
            one.set("perSecond", number((double) bucket.commits.get() / seconds));
            one.put("unfinished", bucket.unfinished.get());
            putTimes(one, bucket);
        });
    }

    private static void putTimes(ObjectNode node, Bucket bucket) {
        long commits = bucket.confirm.count() - bucket.unfinished.get();
        node.set(
                "attemptsPerCommit",
                number(commits == 0 ? Double.POSITIVE_INFINITY : (double) bucket.attempts.get() / commits));
        node.put("commitsAfterRerun", bucket.turn.count());
        putPercentile(node, "turnP50Ms", bucket.turn, 50);
        putPercentile(node, "durableP50Ms", bucket.durable, 50);
        putPercentile(node, "durableP99Ms", bucket.durable, 99);
        putPercentile(node, "confirmP50Ms", bucket.confirm, 50);
        putPercentile(node, "confirmP99Ms", bucket.confirm, 99);
        putPercentile(node, "confirmP999Ms", bucket.confirm, 99.9);
        putPercentile(node, "confirmMaxMs", bucket.confirm, 100);
        putPercentile(node, "visibleP50Ms", bucket.visible, 50);
        putPercentile(node, "visibleP99Ms", bucket.visible, 99);
        putPercentile(node, "visibleP999Ms", bucket.visible, 99.9);
        node.put("visibleSamples", bucket.visible.count());
    }

    private void putStages() {
        new TreeMap<>(measurements.stages.classes)
                .forEach((kind, stages) -> new TreeMap<>(stages).forEach((stage, times) -> {
                    if (times.meanMillis() > 0) {
                        ObjectNode node = json.withObjectProperty("stages")
                                .withObjectProperty(kind)
                                .putObject(stage);
                        node.set("meanMs", number(times.meanMillis()));
                        putPercentile(node, "p99Ms", times.spread, 99);
                        node.put("samples", times.spread.count());
                    }
                }));
    }

    private void putFault() {
        if (plan.fault() == null) {
            return;
        }
        json.put("fault", plan.fault().toString());
        putFigures(FAULT_KEYS);
        if (measurements.figures.containsKey(Figure.CAPACITY_PER_SECOND)) {
            json.set(
                    "goodput",
                    number(figure(Figure.GOODPUT_PER_SECOND) / Math.max(1, figure(Figure.CAPACITY_PER_SECOND))));
        }
        if (!measurements.duringFault.isEmpty()) {
            putClasses(json.putObject("duringFault"), measurements.duringFault, figure(Figure.WATCHED_SECONDS));
        }
        if (measurements.storeCores.isEmpty()) {
            putRecovery();
        } else {
            putStores(measurements.storeCores);
        }
    }

    private void putMachines() {
        if (!measurements.figures.containsKey(Figure.MACHINES_EXPECTED)) {
            return;
        }
        ObjectNode crowd = json.putObject("crowd")
                .put("expected", (int) figure(Figure.MACHINES_EXPECTED))
                .put("seated", (int) figure(Figure.MACHINES_SEATED))
                .put("finished", measurements.machines.size())
                .put("stoppedEarly", (int) figure(Figure.MACHINES_STOPPED_EARLY))
                .put("processesNotStarted", (int) figure(Figure.PROCESSES_NOT_STARTED));
        if (figure(Figure.PROCESSES_LOST) > 0) {
            crowd.put("processesLost", (int) figure(Figure.PROCESSES_LOST));
            crowd.put("uncheckedShares", measurements.evidence.unaccountableShares());
        }
        measurements.mishaps.forEach(crowd.putArray("mishaps")::add);
        List<MachineFigures> machines = measurements.machines.stream()
                .sorted(Comparator.comparingDouble(MachineFigures::busy))
                .toList();
        if (!machines.isEmpty()) {
            crowd.set("medianBusy", number(machines.get(machines.size() / 2).busy()));
            crowd.set("mostBusy", number(machines.get(machines.size() - 1).busy()));
            var starts = machines.stream()
                    .mapToLong(MachineFigures::startedEpochMillis)
                    .summaryStatistics();
            crowd.put("startSpreadMs", starts.getMax() - starts.getMin());
        }
        crowd.set("machines", Json.read(Json.write(machines), JsonNode.class));
    }

    private void putStores(List<StoreCores> spans) {
        ArrayNode rows = json.putArray("stores");
        for (StoreCores span : spans) {
            ObjectNode row = rows.addObject().put("hotLeader", span.hotLeader());
            row.set("fromSecond", number(span.fromSecond()));
            row.set("unevenness", number(span.unevenness()));
            ObjectNode cores = row.putObject("cores");
            new TreeMap<>(span.coresByStore()).forEach((store, used) -> cores.set(store.toString(), number(used)));
        }
        json.set("storeUnevenness", number(spans.get(spans.size() - 1).unevenness()));
        double evenSecond = StoreCores.evenFromSecond(spans.subList(1, spans.size()), EVEN_STORES);
        json.set("storesEvenAfterSeconds", number(evenSecond - figure(Figure.FAULT_START_SECONDS)));
    }

    private void putRecovery() {
        json.set("recoveryFromSecond", number(figure(Figure.RECOVERY_FROM_SECONDS)));
        json.set("recoveryMs", number(recoveryMillis(measurements::totalOfSecond)));
        forEachTraffic((node, ofSecond) -> node.set("recoveryMs", number(recoveryMillis(ofSecond))));
    }

    /** Hands over the node and the seconds of each kind of traffic, if there are several kinds. */
    private void forEachTraffic(BiConsumer<ObjectNode, IntFunction<Bucket>> user) {
        if (measurements.seconds.size() > 1) {
            for (String traffic : new TreeSet<>(measurements.seconds.keySet())) {
                ObjectNode node = json.withObjectProperty("traffic").withObjectProperty(traffic);
                user.accept(node, second -> measurements.ofSecond(traffic, second));
            }
        }
    }

    private double recoveryMillis(IntFunction<Bucket> ofSecond) {
        List<Recovery.Second> seconds = IntStream.range(0, plan.durationSeconds())
                .mapToObj(ofSecond)
                .map(Recovery.Second::of)
                .toList();
        double fromSecond = figure(Figure.RECOVERY_FROM_SECONDS);
        double millis = 1e3 * Recovery.seconds(seconds, figure(Figure.FAULT_START_SECONDS), fromSecond);
        if (measurements.figures.containsKey(Figure.CURRENT_AGAIN_MILLIS)) {
            // No view may be left behind either. They are timed from the end of the fault.
            double endMillis = 1e3 * (figure(Figure.FAULT_END_SECONDS) - fromSecond);
            millis = Math.max(millis, endMillis + figure(Figure.CURRENT_AGAIN_MILLIS));
        }
        return millis;
    }

    private void putHandoffs() {
        Latencies handoffs = Handoffs.whileSomebodyWaits(measurements.hotCalls);
        if (handoffs.count() > 0) {
            json.set("handoffMs", number(handoffs.meanMillis()));
            json.put("handoffs", handoffs.count());
            putSpread("handoff", handoffs);
        }
        if (!measurements.floor.isEmpty()) {
            ObjectNode floor = json.putObject("floor").put("leader", (int) figure(Figure.HOT_LEADER));
            putFloor(floor, measurements.floor);
            if (!measurements.idleFloor.isEmpty()) {
                putFloor(floor.putObject("idle"), measurements.idleFloor);
            }
        }
    }

    private static void putFloor(ObjectNode node, List<FloorSample> samples) {
        var fourHops = new Latencies();
        samples.forEach(sample -> fourHops.recordNanos(sample.tookNanos()));
        node.set("fourHopMeanMs", number(fourHops.meanMillis()));
        putPercentile(node, "fourHopP50Ms", fourHops, 50);
        putPercentile(node, "fourHopP99Ms", fourHops, 99);
        putPercentile(node, "queuedP99Ms", Handoffs.queuedAtTheFloor(samples), 99);
        node.put("samples", samples.size());
    }

    @SuppressWarnings("ReferenceEquality") // Only the root has the stale views, whatever another node holds.
    private void putTimeline(ObjectNode node, IntFunction<Bucket> ofSecond) {
        ArrayNode timeline = node.putArray("timeline");
        for (int second = -plan.warmupSeconds(); second < plan.durationSeconds() + plan.afterSeconds(); second++) {
            Bucket bucket = ofSecond.apply(second);
            ObjectNode row = timeline.addObject()
                    .put("second", second)
                    .put("commits", bucket.commits.get())
                    .put("unfinished", bucket.unfinished.get());
            if (node == json && measurements.staleViews.containsKey(second)) {
                row.put("staleViews", measurements.staleViews.get(second));
            }
            putPercentile(row, "confirmP50Ms", bucket.confirm, 50);
            putPercentile(row, "confirmP99Ms", bucket.confirm, 99);
            putPercentile(row, "visibleP99Ms", bucket.visible, 99);
        }
    }

    private void putFigures(Map<Figure, String> keys) {
        keys.forEach((figure, key) -> {
            if (measurements.figures.containsKey(figure)) {
                json.set(key, number(figure(figure)));
            }
        });
    }

    private void putSpread(String name, Latencies latencies) {
        putPercentile(json, name + "P50Ms", latencies, 50);
        putPercentile(json, name + "P99Ms", latencies, 99);
        putPercentile(json, name + "MaxMs", latencies, 100);
    }

    private double figure(Figure figure) {
        return measurements.figures.getOrDefault(figure, 0.0);
    }

    private static void putPercentile(ObjectNode node, String key, Latencies latencies, double percentile) {
        if (latencies.count() > 0) {
            node.set(key, number(latencies.millisAt(percentile)));
        }
    }

    /** Returns Jain's index: 1 if all got the same, and 1/n if one got everything. */
    private static double jain(Collection<Long> commits) {
        double sum = commits.stream().mapToDouble(Long::doubleValue).sum();
        double squares = commits.stream()
                .mapToDouble(count -> Math.pow(count.doubleValue(), 2))
                .sum();
        return sum == 0 ? 0 : sum * sum / (commits.size() * squares);
    }

    static JsonNode number(double value) {
        return DoubleNode.valueOf(Math.rint(value * 1e4) / 1e4);
    }
}
