package dev.hawser.metrics;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.Outcome;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.TimeGauge;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/**
 * Measures a connection.
 *
 * <ul>
 *   <li>{@code hawser.client.transactions}: a timer, by {@code label} and {@code outcome};
 *   <li>{@code hawser.client.reruns}: a counter of runs after the first, by {@code label};
 *   <li>{@code hawser.client.snapshot.age}: how stale the newest snapshot may be;
 *   <li>{@code hawser.client.state}: 1 for the current {@code state}, and 0 for the others.
 * </ul>
 */
public final class HawserMetrics {
    private final MeterRegistry registry;
    private final Tags tags;

    private HawserMetrics(MeterRegistry registry, Tags tags) {
        this.registry = registry;
        this.tags = tags;
    }

    /**
     * Connects as {@link HawserBuilder#connect} does, having added an outcome listener to the builder. Labels become tags, so
     * they should be few.
     *
     * @param tags names and values in turn, which tell this connection from others in the registry
     */
    public static Hawser connect(HawserBuilder builder, MeterRegistry registry, String... tags) {
        var metrics = new HawserMetrics(registry, Tags.of(tags));
        Hawser hawser = builder.onOutcome(metrics::record).connect();
        metrics.gauge(hawser);
        return hawser;
    }

    private void record(String label, Outcome<?> outcome, long elapsedNanos) {
        Tags labelled = tags.and("label", label);
        String kind = outcome.getClass().getSimpleName().toLowerCase(Locale.ROOT);
        registry.timer("hawser.client.transactions", labelled.and("outcome", kind))
                .record(elapsedNanos, TimeUnit.NANOSECONDS);
        registry.counter("hawser.client.reruns", labelled).increment(Math.max(0, attempts(outcome) - 1));
    }

    private static int attempts(Outcome<?> outcome) {
        if (outcome instanceof Outcome.Committed<?> committed) {
            return committed.attempts();
        }
        return outcome instanceof Outcome.Aborted<?> aborted ? aborted.attempts() : 1;
    }

    private void gauge(Hawser hawser) {
        TimeGauge.builder("hawser.client.snapshot.age", hawser, TimeUnit.MILLISECONDS, HawserMetrics::ageMillis)
                .tags(tags)
                .register(registry);
        for (ConnectionState state : ConnectionState.values()) {
            Gauge.builder("hawser.client.state", hawser, measured -> measured.state() == state ? 1 : 0)
                    .tags(tags.and("state", state.name().toLowerCase(Locale.ROOT)))
                    .register(registry);
        }
    }

    private static double ageMillis(Hawser hawser) {
        return (double) TimeUnit.MILLISECONDS.convert(hawser.snapshot().age());
    }
}
