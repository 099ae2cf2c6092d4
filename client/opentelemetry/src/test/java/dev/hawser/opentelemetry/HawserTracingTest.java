package dev.hawser.opentelemetry;

import static io.opentelemetry.api.common.AttributeKey.longKey;
import static io.opentelemetry.api.common.AttributeKey.stringKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Added;
import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.TransactionAbortedException;
import dev.hawser.TransactionOptions;
import dev.hawser.TransactionStage;
import dev.hawser.testkit.TestCluster;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Scope;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.testing.junit5.OpenTelemetryExtension;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
@SuppressWarnings("NullAway.Init")
class HawserTracingTest {
    @RegisterExtension
    static final OpenTelemetryExtension TELEMETRY = OpenTelemetryExtension.create();

    private static TestCluster cluster;

    private final OpenTelemetry openTelemetry = TELEMETRY.getOpenTelemetry();
    private final Hawser hawser = HawserTracing.trace(cluster.connect(), openTelemetry);
    private final String share = "yard/" + UUID.randomUUID();
    private final SharedMap<String, Integer> slots = hawser.create(share).map("slots", Integer.class);

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void aTransactionThatLosesOnceShowsBothRunsAndItsWaits() throws Exception {
        Hawser rival = cluster.connect();
        rival.open(share);
        List<TransactionStage> ownListener = new CopyOnWriteArrayList<>();

        hawser.run(TransactionOptions.labelled("count").onStage((stage, nanos) -> ownListener.add(stage)), tx -> {
            slots.put(tx, "count", slots.size(tx));
            if (tx.attempt() == 1) {
                CompletableFuture.supplyAsync(() -> rival.runAsync(other -> slots.put(other, "rival", 1)))
                        .join()
                        .join();
                // A quick loser would run again without a turn.
                CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(60, TimeUnit.MILLISECONDS))
                        .join();
            }
        });

        SpanData transaction = named("hawser transaction count");
        assertThat(transaction.getAttributes().get(stringKey("hawser.outcome"))).isEqualTo("committed");
        assertThat(transaction.getAttributes().get(longKey("hawser.attempts"))).isEqualTo(2);
        assertThat(TELEMETRY.getSpans())
                .filteredOn(span -> span.getParentSpanId().equals(transaction.getSpanId()))
                .extracting(SpanData::getName)
                .containsSubsequence("run", "awaiting_turn", "run", "sent", "awaiting_view");
        assertThat(named("sent").getEndEpochNanos()).isGreaterThan(named("sent").getStartEpochNanos());
        assertThat(ownListener).contains(TransactionStage.SENT);
    }

    @Test
    void anAsynchronousBodyRunsInsideTheTraceOfItsCaller() {
        Span request = openTelemetry.getTracer("test").spanBuilder("request").startSpan();
        List<String> currentInBody = new CopyOnWriteArrayList<>();

        try (Scope unused = request.makeCurrent()) {
            hawser.runAsync(tx ->
                            currentInBody.add(Span.current().getSpanContext().getSpanId()))
                    .join();
        }

        assertThat(named("hawser transaction").getParentSpanId())
                .isEqualTo(request.getSpanContext().getSpanId());
        assertThat(currentInBody).containsExactly(named("run").getSpanId());
    }

    @Test
    void anAsynchronousCallFailsWithTheVeryThingThatItsBodyThrew() {
        var thrown = new IllegalStateException("The slot is taken.");

        var call = hawser.runAsync(tx -> {
            throw thrown;
        });

        assertThat(call.handle((outcome, failure) -> failure).join()).isSameAs(thrown);
    }

    @Test
    void anAbortIsAnErrorWithItsReason() {
        assertThatThrownBy(() -> hawser.run(tx -> slots.onlyIfVersion(tx, "nowhere", "some version")))
                .isInstanceOf(TransactionAbortedException.class);

        SpanData transaction = named("hawser transaction");
        assertThat(transaction.getStatus().getStatusCode()).isEqualTo(StatusCode.ERROR);
        assertThat(transaction.getAttributes().get(stringKey("hawser.reason"))).isEqualTo("guard_failed");
    }

    @Test
    void whatTheBodyThrowsIsRecordedAndReachesTheCaller() {
        var failure = new IllegalStateException("as scripted");

        assertThatThrownBy(() -> hawser.run(tx -> {
                    throw failure;
                }))
                .isSameAs(failure);

        assertThat(named("hawser transaction").getEvents()).hasSize(1);
    }

    record OldDriver(String name) {}

    record NewDriver(String name, @Added @Nullable String licence) {}

    @Test
    void whatTheLibraryThrowsAfterTheBodyHasReturnedNamesNoKey() throws Exception {
        Share gate = hawser.open(share);
        hawser.run(tx -> gate.map("drivers", NewDriver.class).put(tx, "passport", new NewDriver("Ann", "C1")));

        assertThatThrownBy(() -> hawser.run(
                        TransactionOptions.labelled("remove"),
                        tx -> gate.map("drivers", OldDriver.class).delete(tx, "passport")))
                .hasMessageContaining("passport");

        SpanData transaction = named("hawser transaction remove");
        assertThat(transaction.toString()).doesNotContain("passport");
        assertThat(transaction.getEvents()).isEmpty();
        assertThat(transaction.getAttributes().get(stringKey("hawser.outcome"))).isEqualTo("failed");
        assertThat(transaction.getAttributes().get(stringKey("hawser.id"))).isNotEmpty();
    }

    @Test
    void anErrorOfTheExporterChangesNoOutcome() throws Exception {
        var tracers = SdkTracerProvider.builder().addSpanProcessor(SimpleSpanProcessor.create(new BrokenExporter()));
        Hawser traced = HawserTracing.trace(
                hawser,
                OpenTelemetrySdk.builder().setTracerProvider(tracers.build()).build());

        traced.run(tx -> slots.put(tx, "a", 1));

        assertThat(slots.get(hawser.snapshot(), "a")).isEqualTo(1);
    }

    private static SpanData named(String name) {
        return TELEMETRY.getSpans().stream()
                .filter(span -> span.getName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static final class BrokenExporter implements SpanExporter {
        @Override
        public CompletableResultCode export(Collection<SpanData> spans) {
            throw new NoSuchMethodError("as with a library of the wrong version");
        }

        @Override
        public CompletableResultCode flush() {
            return CompletableResultCode.ofSuccess();
        }

        @Override
        public CompletableResultCode shutdown() {
            return CompletableResultCode.ofSuccess();
        }
    }
}
