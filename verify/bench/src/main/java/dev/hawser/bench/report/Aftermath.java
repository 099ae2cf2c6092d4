package dev.hawser.bench.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.bench.measure.Bucket;
import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Plan;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The figures of the time after the measured one. Each event answers for the seconds from it until the next. */
record Aftermath(Plan plan, Measurements measurements) {
    void put(ObjectNode json, List<Event> events) {
        ObjectNode after = json.putObject("after").put("seconds", plan.afterSeconds());
        new TreeMap<>(measurements.unfinishedAfterByReason).forEach(after.putObject("unfinishedByReason")::put);
        ArrayNode rows = after.putArray("events");
        int end = plan.durationSeconds() + plan.afterSeconds();
        for (int i = 0; i < events.size(); i++) {
            double from = secondOf(events.get(i));
            ObjectNode row = rows.addObject().put("event", events.get(i).name());
            row.set("second", Report.number(from));
            int until = i + 1 < events.size() ? Math.min(end, (int) secondOf(events.get(i + 1))) : end;
            if (from >= 0 && (int) from < until) {
                row.set("viewsCurrentMs", Report.number(1e3 * secondsUntilCurrent(from, until)));
                for (String traffic : new TreeSet<>(measurements.seconds.keySet())) {
                    putTraffic(row.withObjectProperty("traffic").putObject(traffic), traffic, from, until);
                }
            }
        }
    }

    private double secondOf(Event event) {
        return event.epochSeconds() - measurements.figures.getOrDefault(Figure.MEASURED_FROM_EPOCH_MILLIS, 0.0) / 1e3;
    }

    private void putTraffic(ObjectNode node, String traffic, double from, int until) {
        List<Bucket> buckets = IntStream.range(0, until)
                .mapToObj(second -> measurements.ofSecond(traffic, second))
                .toList();
        List<Recovery.Second> seconds =
                buckets.stream().map(Recovery.Second::of).toList();
        node.set("recoveryMs", Report.number(1e3 * Recovery.seconds(seconds, plan.durationSeconds(), from)));
        List<Recovery.Second> own = seconds.subList((int) from, until);
        node.put("unfinished", own.stream().mapToLong(Recovery.Second::failed).sum());
        node.set(
                "worstP99Ms",
                Report.number(own.stream()
                        .mapToDouble(Recovery.Second::p99Millis)
                        .max()
                        .orElse(0)));
        node.put(
                "leastCommits",
                buckets.subList((int) from, until).stream()
                        .mapToLong(bucket -> bucket.commits.get())
                        .min()
                        .orElse(0));
    }

    private double secondsUntilCurrent(double from, int until) {
        int second = until;
        while (second > from && !measurements.staleViews.containsKey(second - 1)) {
            second--;
        }
        return second == until ? Double.POSITIVE_INFINITY : Math.max(0, second - from);
    }
}
