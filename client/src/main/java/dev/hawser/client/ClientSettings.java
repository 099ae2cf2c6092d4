package dev.hawser.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What {@link dev.hawser.HawserBuilder} has collected and checked.
 *
 * @param token gives the empty string if the application set none
 * @param trustedCertificates a PEM file, or null to trust what the JVM trusts
 * @param executor runs the bodies of asynchronous transactions
 */
public record ClientSettings(
        List<String> addresses,
        Duration deadline,
        Duration connectTimeout,
        Supplier<String> token,
        boolean tls,
        @Nullable Path trustedCertificates,
        Executor executor) {}
