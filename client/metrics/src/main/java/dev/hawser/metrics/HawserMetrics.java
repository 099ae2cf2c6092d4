package dev.hawser.metrics;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.Outcome;
import dev.hawser.OutcomeListener;
import dev.hawser.StageListener;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.TimeGauge;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures a connection.
 *
 * <ul>
 *   <li>{@code hawser.client.transactions}: a timer, by {@code label} and {@code outcome};
 *   <li>{@code hawser.client.reruns}: a counter of runs after the first, by {@code label};
 *   <li>{@code hawser.client.stages}: a timer of one transaction in eight, by {@code label} and {@code stage};
 *   <li>{@code hawser.client.snapshot.age}: how stale the newest snapshot may be;
 *   <li>{@code hawser.client.state}: 1 for the current {@code state}, and 0 for the others.
 * </ul>
 */
public final class HawserMetrics implements OutcomeListener {
    private static final int ONE_FOLLOWED_IN = 8;
    private static final String AGE = "hawser.client.snapshot.age";
    private static final String STATE = "hawser.client.state";

    private final MeterRegistry registry;
    private final Tags tags;

    /**
     * Makes meters for a connection that something else builds. Pass this to {@link HawserBuilder#onOutcome}, and the
     * connection to {@link #gauge}. {@link #connect} does all three.
     *
     * @param tags names and values in turn, which tell this connection from others in the registry
     */
    public HawserMetrics(MeterRegistry registry, String... tags) {
        this.registry = registry;
        this.tags = Tags.of(tags);
    }

    /**
     * Connects as {@link HawserBuilder#connect} does, having added an outcome listener to the builder. Labels become tags, so
     * they should be few.
     *
     * @param tags names and values in turn, which tell this connection from others in the registry
     */
    public static Hawser connect(HawserBuilder builder, MeterRegistry registry, String... tags) {
        var metrics = new HawserMetrics(registry, tags);
        Hawser hawser = builder.onOutcome(metrics).connect();
        metrics.gauge(hawser);
        return hawser;
    }

    @Override
    public void onOutcome(String label, Outcome<?> outcome, long elapsedNanos) {
        Tags labelled = tags.and("label", label);
        String kind = outcome.getClass().getSimpleName().toLowerCase(Locale.ROOT);
        registry.timer("hawser.client.transactions", labelled.and("outcome", kind))
                .record(elapsedNanos, TimeUnit.NANOSECONDS);
        registry.counter("hawser.client.reruns", labelled).increment(Math.max(0, attempts(outcome) - 1));
    }

    @Override
    public @Nullable StageListener followStages(String label) {
        if (ThreadLocalRandom.current().nextInt(ONE_FOLLOWED_IN) != 0) {
            return null;
        }
        return (stage, nanos) -> registry.timer(
                        "hawser.client.stages",
                        tags.and("label", label, "stage", stage.name().toLowerCase(Locale.ROOT)))
                .record(nanos, TimeUnit.NANOSECONDS);
    }

    private static int attempts(Outcome<?> outcome) {
        if (outcome instanceof Outcome.Committed<?> committed) {
            return committed.attempts();
        }
        return outcome instanceof Outcome.Aborted<?> aborted ? aborted.attempts() : 1;
    }

    /** Registers the gauges of a connection's state and of its snapshot's age, in place of those of an earlier one with the same tags. */
    public void gauge(Hawser hawser) {
        removeGauge(AGE, tags);
        TimeGauge.builder(AGE, hawser, TimeUnit.MILLISECONDS, HawserMetrics::ageMillis)
                .tags(tags)
                .register(registry);
        for (ConnectionState state : ConnectionState.values()) {
            Tags ofState = tags.and("state", state.name().toLowerCase(Locale.ROOT));
            removeGauge(STATE, ofState);
            Gauge.builder(STATE, hawser, measured -> measured.state() == state ? 1 : 0)
                    .tags(ofState)
                    .register(registry);
        }
    }

    /** A registry keeps the first gauge of each name and tags, which would go on measuring a closed connection. */
    private void removeGauge(String name, Tags itsTags) {
        registry.removeByPreFilterId(new Meter.Id(name, itsTags, null, null, Meter.Type.GAUGE));
    }

    private static double ageMillis(Hawser hawser) {
        return (double) TimeUnit.MILLISECONDS.convert(hawser.snapshot().age());
    }
}
