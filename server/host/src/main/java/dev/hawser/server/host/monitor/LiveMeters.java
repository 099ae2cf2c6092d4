package dev.hawser.server.host.monitor;

import dev.hawser.server.meters.Meters;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The histograms and counters that a server updates as things happen. They exist from its start, at zero. */
public final class LiveMeters implements Meters {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final List<Timer> timers =
            Arrays.stream(Timing.values()).map(this::register).toList();
    private final List<Counter> counters = Arrays.stream(Access.values())
            .map(access -> registry.counter("hawser.gateway.access", "kind", lowerCase(access)))
            .toList();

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

    /** The buckets end at 1, 2 and 5 times each power of ten, from 0.1 ms to 5 s. */
    private Timer register(Timing timing) {
        Duration[] buckets = LongStream.of(100, 1_000, 10_000, 100_000, 1_000_000)
                .flatMap(micros -> LongStream.of(micros, 2 * micros, 5 * micros))
                .mapToObj(micros -> Duration.ofNanos(TimeUnit.MICROSECONDS.toNanos(micros)))
                .toArray(Duration[]::new);
        return Timer.builder("hawser." + lowerCase(timing).replace('_', '.'))
                .serviceLevelObjectives(buckets)
                .register(registry);
    }

    private static String lowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
