package dev.hawser.client;

import dev.hawser.kernel.runtime.Micros;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What {@link dev.hawser.HawserBuilder} has collected and checked.
 *
 * @param token gives the empty string if the application set none
 * @param trustedCertificates a PEM file, or null to trust what the JVM trusts
 * @param executor runs the bodies of asynchronous transactions, and completes futures
 * @param spareExecutor asks for tokens and ends overdue calls, which must go on whatever holds the other up
 * @param foldExecutor merges the changes of busy shares into their copies
 * @param learnsGateways whether the gateways that the cluster names may be tried when the given ones fail
 * @param takesShortcuts whether turns on hot keys are asked for at once, and through their leaders' servers
 * @param operator whether sessions are an operator's
 */
public record ClientSettings(
        List<String> addresses,
        Duration deadline,
        Duration connectTimeout,
        Supplier<String> token,
        boolean tls,
        @Nullable Path trustedCertificates,
        Executor executor,
        Executor spareExecutor,
        Executor foldExecutor,
        boolean learnsGateways,
        boolean takesShortcuts,
        boolean operator,
        ClientTuning tuning) {

    /** Far enough off to mean never, and near enough that sums of it cannot overflow. */
    private static final long LONGEST_WAIT_MICROS = Micros.of(Duration.ofDays(3650));

    /** Converts a deadline or timeout, however long. */
    public static long toMicros(Duration wait) {
        return Math.min(Micros.of(wait), LONGEST_WAIT_MICROS);
    }

    ClientSettings withExecutors(UnaryOperator<Executor> wrap) {
        return new ClientSettings(
                addresses,
                deadline,
                connectTimeout,
                token,
                tls,
                trustedCertificates,
                wrap.apply(executor),
                wrap.apply(spareExecutor),
                wrap.apply(foldExecutor),
                learnsGateways,
                takesShortcuts,
                operator,
                tuning);
    }
}
