package dev.hawser.opentelemetry;

import dev.hawser.Outcome;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.TransactionStage;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The span of one transaction, and its children. These are made on several threads, so each is given its parent. */
final class TransactionSpans {
    private final Tracer tracer;
    private final Span span;
    private final Context context;

    // Those of the body's last run.
    private volatile @Nullable TransactionId id;
    private volatile @Nullable Throwable thrownByBody;

    TransactionSpans(Tracer tracer, String label) {
        this.tracer = tracer;
        span = tracer.spanBuilder(label.isEmpty() ? "hawser transaction" : "hawser transaction " + label)
                .setSpanKind(SpanKind.CLIENT)
                .setAttribute("db.system.name", "hawser")
                .startSpan();
        context = Context.current().with(span);
    }

    /** Returns a body that runs inside a span of its own each time, so that what it logs or traces belongs to that run. */
    <T extends @Nullable Object> Function<Transaction, T> withRuns(Function<Transaction, T> body) {
        return tx -> {
            Span run = tracer.spanBuilder("run")
                    .setParent(context)
                    .setAttribute("hawser.attempt", tx.attempt())
                    .startSpan();
            id = tx.id();
            thrownByBody = null;
            try (Scope unused = context.with(run).makeCurrent()) {
                return body.apply(tx);
            } catch (Throwable thrown) {
                thrownByBody = thrown;
                throw thrown;
            } finally {
                harmlessly(run::end);
            }
        };
    }

    TransactionOptions withWaits(TransactionOptions options) {
        return span.isRecording() ? options.onStage(this::onStageEnded) : options;
    }

    /** Takes either an outcome or what the call threw. */
    void end(@Nullable Outcome<?> outcome, @Nullable Throwable thrown) {
        harmlessly(() -> {
            if (outcome != null) {
                describe(outcome);
            } else if (thrown != null) {
                describe(thrown);
            }
            span.end();
        });
    }

    /** Ending a span may run its exporter, and a broken one must not change how the transaction ends. */
    private static void harmlessly(Runnable ending) {
        try {
            ending.run();
        } catch (Throwable failure) {
            System.getLogger(TransactionSpans.class.getName())
                    .log(System.Logger.Level.ERROR, "A span could not be ended", failure);
        }
    }

    private void onStageEnded(TransactionStage stage, long nanos) {
        if (stage != TransactionStage.RUNNING && stage != TransactionStage.RERUNNING) {
            Instant now = Instant.now();
            tracer.spanBuilder(lowerCase(stage))
                    .setParent(context)
                    .setStartTimestamp(now.minusNanos(nanos))
                    .startSpan()
                    .end(now);
        }
    }

    private void describe(Outcome<?> outcome) {
        span.setAttribute("hawser.id", outcome.id().toString());
        if (outcome instanceof Outcome.Committed<?> committed) {
            span.setAttribute("hawser.outcome", "committed").setAttribute("hawser.attempts", committed.attempts());
        } else if (outcome instanceof Outcome.Aborted<?> aborted) {
            span.setAttribute("hawser.attempts", aborted.attempts());
            fail("aborted", aborted.reason());
        } else if (outcome instanceof Outcome.Refused<?> refused) {
            fail("refused", refused.reason());
        } else {
            fail("unknown", null);
        }
    }

    /** The library's own messages may name keys, and whoever reads spans need have no right to those. */
    @SuppressWarnings("ReferenceEquality") // Only the very exception is known to be the body's.
    private void describe(Throwable thrown) {
        Throwable wrapped = thrown instanceof CompletionException ? thrown.getCause() : null;
        Throwable failure = wrapped != null ? wrapped : thrown;
        TransactionId lastId = id;
        if (lastId != null) {
            span.setAttribute("hawser.id", lastId.toString());
        }
        span.setAttribute("error.type", failure.getClass().getName());
        if (failure == thrownByBody || thrown == thrownByBody) {
            span.recordException(failure);
            fail("threw", null);
        } else {
            fail("failed", null);
        }
    }

    private void fail(String outcome, @Nullable Enum<?> reason) {
        span.setAttribute("hawser.outcome", outcome).setStatus(StatusCode.ERROR);
        if (reason != null) {
            span.setAttribute("hawser.reason", lowerCase(reason));
        }
    }

    private static String lowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
