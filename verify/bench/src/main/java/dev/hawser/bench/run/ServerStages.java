package dev.hawser.bench.run;

import dev.hawser.bench.measure.StageTimes;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Reads the stages that the servers have timed from their metrics, at the start and the end of the measured time. */
final class ServerStages {
    private static final int TIMEOUT_MILLIS = 5_000;
    private static final Pattern SERIES = Pattern.compile(
            "^hawser_stage_seconds_(?:sum|bucket)\\{label=\"(\\w+)\",stage=\"(\\w+)\"(?:,le=\"(.+)\")?} (\\S+)$",
            Pattern.MULTILINE);

    private record Series(String label, String stage) {}

    /** A histogram as Prometheus has it: for each bound in seconds, how many took no longer. */
    private static final class Histogram {
        final NavigableMap<Double, Double> counts = new TreeMap<>();
        double sumSeconds;
    }

    private ServerStages() {}

    static void measure(List<URI> monitors, Timetable timetable, StageTimes into, Audience audience) {
        Waits.until(timetable.measureNanos());
        Map<URI, String> before = new HashMap<>();
        AtOnce.map(monitors, monitor -> Map.entry(monitor, scrape(monitor, audience)))
                .forEach(scraped -> before.put(scraped.getKey(), scraped.getValue()));
        timetable.awaitMeasured(Long.MAX_VALUE);
        AtOnce.map(monitors, monitor -> Map.entry(monitor, scrape(monitor, audience)))
                .forEach(after -> addGrowth(before.getOrDefault(after.getKey(), ""), after.getValue(), into));
    }

    /** Adds what one server has timed between two scrapes. Within a bucket, times are taken to be evenly spread. */
    static void addGrowth(String before, String after, StageTimes into) {
        Map<Series, Histogram> earlier = parse(before);
        parse(after).forEach((series, histogram) -> {
            Histogram start = earlier.getOrDefault(series, new Histogram());
            StageTimes.Times times = into.of(series.label, StageTimes.keyOf(series.stage));
            times.addToSum((histogram.sumSeconds - start.sumSeconds) * 1e9);
            double lowSeconds = 0;
            long below = 0;
            for (Map.Entry<Double, Double> bucket : histogram.counts.entrySet()) {
                long count = Math.round(bucket.getValue() - start.counts.getOrDefault(bucket.getKey(), 0.0)) - below;
                double width = bucket.getKey().isInfinite() ? 0 : bucket.getKey() - lowSeconds;
                for (long i = 1; i <= count; i++) {
                    times.spread.recordNanos(Math.round((lowSeconds + width * (double) i / (double) count) * 1e9));
                }
                below += count;
                lowSeconds = bucket.getKey();
            }
        });
    }

    private static Map<Series, Histogram> parse(String metrics) {
        Map<Series, Histogram> histograms = new HashMap<>();
        for (MatchResult line : SERIES.matcher(metrics).results().toList()) {
            Histogram histogram =
                    histograms.computeIfAbsent(new Series(line.group(1), line.group(2)), unused -> new Histogram());
            double value = Double.parseDouble(line.group(4));
            if (line.group(3) == null) {
                histogram.sumSeconds = value;
            } else {
                histogram.counts.put(Double.parseDouble(line.group(3).replace("Inf", "Infinity")), value);
            }
        }
        return histograms;
    }

    private static String scrape(URI monitor, Audience audience) {
        try {
            URLConnection connection = monitor.resolve("/metrics").toURL().openConnection();
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try (InputStream in = connection.getInputStream()) {
                return new String(in.readAllBytes(), StandardCharsets.UTF_8);
            }
        } catch (IOException failure) {
            audience.onNews("Cannot read the stages from " + monitor + ": " + failure);
            return "";
        }
    }
}
