package dev.hawser.bench.measure;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** How long a sample of transactions spent in each stage, by class and then by stage. Any thread may use it. */
public final class StageTimes {
    private static final Pattern UNDERSCORE = Pattern.compile("_(.)");

    public final Map<String, Map<String, Times>> classes = new ConcurrentHashMap<>();

    /** The times of one stage. A server's come in coarse buckets, so the exact sum is kept beside them. */
    public static final class Times {
        public final Latencies spread = new Latencies();
        private double sumNanos;

        public synchronized void record(long nanos) {
            spread.recordNanos(nanos);
            sumNanos += (double) nanos;
        }

        public synchronized void addToSum(double nanos) {
            sumNanos += nanos;
        }

        public synchronized double meanMillis() {
            return sumNanos / (double) spread.count() / 1e6;
        }
    }

    public Times of(String kind, String stage) {
        return classes.computeIfAbsent(kind, unused -> new ConcurrentHashMap<>())
                .computeIfAbsent(stage, unused -> new Times());
    }

    void add(StageTimes other) {
        other.classes.forEach((kind, stages) -> stages.forEach((stage, times) -> {
            of(kind, stage).spread.add(times.spread);
            of(kind, stage).addToSum(times.sumNanos);
        }));
    }

    /** Turns a name such as {@code LEADER_LOG} into a key such as {@code leaderLog}. */
    public static String keyOf(String name) {
        return UNDERSCORE
                .matcher(name.toLowerCase(Locale.ROOT))
                .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
    }
}
