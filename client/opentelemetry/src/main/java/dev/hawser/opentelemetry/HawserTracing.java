package dev.hawser.opentelemetry;

import dev.hawser.Hawser;
import io.opentelemetry.api.OpenTelemetry;

/**
 * Traces a connection's transactions. Each gets a span under the caller's current one. That has a child for each run of
 * the body, and one for each wait, which is named after its {@link dev.hawser.TransactionStage}. No span holds a key or
 * a value, except through the message of an exception that the body throws.
 */
public final class HawserTracing {
    private HawserTracing() {}

    /** Returns a connection to use in place of the given one. Closing either closes both. */
    public static Hawser trace(Hawser hawser, OpenTelemetry openTelemetry) {
        return new TracedHawser(hawser, openTelemetry.getTracer("dev.hawser"));
    }
}
