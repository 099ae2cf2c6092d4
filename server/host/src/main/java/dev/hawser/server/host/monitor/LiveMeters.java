package dev.hawser.server.host.monitor;

import dev.hawser.server.meters.Meters;
import dev.hawser.server.meters.Trace;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The histograms and counters that a server updates as things happen. All but the stages exist from its start, at zero. */
public final class LiveMeters implements Meters {
    /** Clients choose the labels, and each takes a histogram for every stage. Those beyond the limit count as "other". */
    private static final int MAX_LABELS = 16;

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final List<Timer> timers =
            Arrays.stream(Timing.values()).map(this::register).toList();
    private final List<Counter> counters = Arrays.stream(Access.values())
            .map(access -> registry.counter("hawser.gateway.access", "kind", lowerCase(access)))
            .toList();

    private final Map<String, Map<Trace.Stage, Timer>> stagesByLabel = new ConcurrentHashMap<>();

    @Override
    public void time(Trace.Stage stage, String label, long micros) {
        String tag =
                stagesByLabel.size() < MAX_LABELS || stagesByLabel.containsKey(label) || label.equals(Trace.NO_TURN)
                        ? label
                        : "other";
        stagesByLabel
                .computeIfAbsent(tag, unused -> new ConcurrentHashMap<>())
                .computeIfAbsent(stage, unused -> register(stage, tag))
                .record(micros, TimeUnit.MICROSECONDS);
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // The lists were made in that order.
    public void time(Timing timing, long micros) {
        timers.get(timing.ordinal()).record(micros, TimeUnit.MICROSECONDS);
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public void count(Access access) {
        counters.get(access.ordinal()).increment();
    }

    PrometheusMeterRegistry registry() {
        return registry;
    }

    /** Returns buckets that end at so many tenths of each power of ten, from 0.1 ms to 1 s. */
    private static Duration[] buckets(long... tenths) {
        return LongStream.of(100, 1_000, 10_000, 100_000, 1_000_000)
                .flatMap(micros -> Arrays.stream(tenths).map(tenth -> micros * tenth / 10))
                .mapToObj(micros -> Duration.ofNanos(TimeUnit.MICROSECONDS.toNanos(micros)))
                .toArray(Duration[]::new);
    }

    private Timer register(Trace.Stage stage, String label) {
        return Timer.builder("hawser.stage")
                .tags("stage", lowerCase(stage), "label", label)
                .serviceLevelObjectives(buckets(10, 15, 20, 30, 50, 70))
                .register(registry);
    }

    private Timer register(Timing timing) {
        return Timer.builder("hawser." + lowerCase(timing).replace('_', '.'))
                .serviceLevelObjectives(buckets(10, 20, 50))
                .register(registry);
    }

    private static String lowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
