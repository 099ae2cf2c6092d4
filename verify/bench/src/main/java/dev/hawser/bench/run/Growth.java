package dev.hawser.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.Hawser;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.measure.StoreCores;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Strike;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.workload.Workload;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Adds stores under load, and notes what each store uses in each tenth of the measured time. The first tenth is before they come. */
record Growth(Hawser hawser, Workload workload, Timetable timetable, Measurements measurements, Audience audience) {
    private static final int SPANS = 10;

    private record Reading(long nanos, Map<Integer, Long> cpuMicrosByStore) {}

    /** Runs its course. The stores of a cluster that is not the run's own are started by scripts on their machines. */
    void cause(Runnable startStores) {
        long strikeNanos = Strike.of(Plan.Fault.ADD_STORES, timetable).fromNanos();
        measurements.note(Figure.FAULT_START_SECONDS, timetable.secondsAt(strikeNanos));
        Set<String> told = new HashSet<>();
        Waits.until(timetable.measureNanos());
        Reading before = read(told);
        for (int span = 1; span <= SPANS; span++) {
            Waits.until(timetable.at((double) span / SPANS));
            Reading after = read(told);
            if (span == 1) {
                audience.onNews("Adding the other stores");
                startStores.run();
            }
            measurements.storeCores.add(between(before, after));
            before = after;
        }
    }

    private Reading read(Set<String> told) {
        JsonNode status = Json.read(hawser.admin("status", "{}"), JsonNode.class);
        Map<Integer, Long> cpuMicros = new TreeMap<>();
        for (JsonNode server : status.path("servers")) {
            if (server.path("up").asBoolean()
                    && server.path("roles")
                            .valueStream()
                            .anyMatch(role -> role.asText().equals("store"))) {
                cpuMicros.put(
                        server.path("id").asInt(), server.path("cpuMicros").asLong());
            }
        }
        var reading = new Reading(System.nanoTime(), cpuMicros);
        JsonNode steps = status.path("steps");
        for (int i = steps.size() - 1; i >= 0; i--) {
            String description = steps.get(i).path("description").asText();
            if (told.add(description)) {
                audience.onNews(description);
            }
        }
        return reading;
    }

    private StoreCores between(Reading before, Reading after) {
        Map<Integer, Double> cores = new TreeMap<>();
        before.cpuMicrosByStore.forEach((store, earlier) -> {
            Long later = after.cpuMicrosByStore.get(store);
            if (later != null) {
                cores.put(store, 1e3 * (later - earlier) / (after.nanos - before.nanos));
            }
        });
        int hotLeader = workload.hotShare().isEmpty()
                ? 0
                : Placement.of(hawser, workload).hotReplicas().get(0);
        return new StoreCores(timetable.secondsAt(before.nanos), timetable.secondsAt(after.nanos), cores, hotLeader);
    }
}
