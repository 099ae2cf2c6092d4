package dev.hawser.bench.plan;

import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.launch.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster.
 *
 * @param trustFile the PEM file of the authority to trust, which implies TLS
 * @param tokenFile holds an access token, and is read again whenever one is needed
 * @param shortcuts whether processes take shortcuts to the leaders of hot objects
 */
public record Access(
        String addresses,
        boolean tls,
        @Nullable String trustFile,
        @Nullable String tokenFile,
        boolean shortcuts) {
    /** Thousands of processes may be connecting at once, on machines that are busy starting them. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(2);

    /** Returns the way into a cluster that the run has started, with all rights if it is secured. */
    public static Access to(LocalCluster cluster) {
        return cluster.folder()
                .security()
                .map(security -> new Access(
                        cluster.addresses(),
                        true,
                        security.authority().toString(),
                        security.adminTokenFile().toString(),
                        true))
                .orElseGet(() -> new Access(cluster.addresses(), false, null, null, true));
    }

    public Access through(String otherAddresses) {
        return new Access(otherAddresses, tls, trustFile, tokenFile, shortcuts);
    }

    public Access withShortcuts(boolean taken) {
        return new Access(addresses, tls, trustFile, tokenFile, taken);
    }

    public HawserBuilder builder() {
        HawserBuilder builder = Hawser.builder(addresses).connectTimeout(CONNECT_TIMEOUT);
        if (!shortcuts) {
            builder.withoutShortcuts();
        }
        if (tls) {
            builder.tls();
        }
        if (trustFile != null) {
            builder.trust(Path.of(trustFile));
        }
        if (tokenFile != null) {
            Path file = Path.of(tokenFile);
            builder.token(() -> read(file));
        }
        return builder;
    }

    private static String read(Path file) {
        try {
            return Files.readString(file).strip();
        } catch (IOException failure) {
            throw new UncheckedIOException("Cannot read the token in " + file, failure);
        }
    }
}
