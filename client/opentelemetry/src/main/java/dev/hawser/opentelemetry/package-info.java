/** OpenTelemetry spans for transactions. Start at {@link dev.hawser.opentelemetry.HawserTracing}. */
@NullMarked
package dev.hawser.opentelemetry;

import org.jspecify.annotations.NullMarked;
