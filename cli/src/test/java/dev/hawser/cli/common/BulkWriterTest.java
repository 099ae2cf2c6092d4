package dev.hawser.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class BulkWriterTest {
    private static final TransactionId ID = new TransactionId(0, 1, 1);

    private final AtomicInteger calls = new AtomicInteger();

    @Test
    void aJobOutlastsAShortOutageAndCommitsEachTransactionOnce() {
        var writer = new BulkWriter(unavailableFor(4), "restore");
        writer.submit(tx -> {});
        writer.submit(tx -> {});

        writer.awaitAll();

        assertThat(calls).hasValue(4 + 2);
    }

    @Test
    void aLastingOutageStopsTheJob() {
        var writer = new BulkWriter(unavailableFor(Integer.MAX_VALUE), "restore");
        writer.submit(tx -> {});

        assertThatThrownBy(writer::awaitAll).hasMessageContainingAll("UNAVAILABLE", "Run it again");
    }

    @Test
    void aBodyThatIsTooSlowForAnOrdinaryTurnGetsALongOne() {
        var strict = (Hawser) Proxy.newProxyInstance(
                Hawser.class.getClassLoader(), new Class<?>[] {Hawser.class}, (proxy, method, arguments) -> {
                    var unused = ((Function<?, ?>) arguments[1]).apply(null);
                    return CompletableFuture.completedFuture(
                            ((TransactionOptions) arguments[0]).longRunning() == null
                                    ? new Outcome.Refused<Boolean>(ID, RefusalReason.TOO_SLOW, "too slow")
                                    : new Outcome.Committed<>(ID, 1, 1, Outcome.Visibility.IN_VIEW, true));
                });

        assertThat(new BulkWriter(strict, "import").<Integer>call(tx -> calls.incrementAndGet()))
                .isEqualTo(2);
    }

    private Hawser unavailableFor(int refusals) {
        return (Hawser) Proxy.newProxyInstance(
                Hawser.class.getClassLoader(),
                new Class<?>[] {Hawser.class},
                (proxy, method, arguments) -> CompletableFuture.completedFuture(
                        calls.incrementAndGet() <= refusals
                                ? new Outcome.Refused<Boolean>(ID, RefusalReason.UNAVAILABLE, "no leader")
                                : new Outcome.Committed<>(ID, 1, 1, Outcome.Visibility.IN_VIEW, true)));
    }
}
