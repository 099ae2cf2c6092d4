package dev.hawser.audit.client;

import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.audit.record.Step;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the port is, and how to get in.
 *
 * @param prefix starts the names of this run's shares
 * @param proxied whether the addresses are proxies, which a client must not go around
 * @param hostsFile where a client process looks up the servers' names, if not where the system does
 */
public record Endpoint(
        String addresses,
        String prefix,
        boolean proxied,
        @Nullable Path trust,
        @Nullable Path tokenFile,
        @Nullable Path hostsFile) {

    public Endpoint(String addresses, String prefix, @Nullable Path trust, @Nullable Path tokenFile) {
        this(addresses, prefix, false, trust, tokenFile, null);
    }

    public Endpoint resolvedBy(Path hosts) {
        return new Endpoint(addresses, prefix, proxied, trust, tokenFile, hosts);
    }

    public Endpoint only(String others) {
        return new Endpoint(others, prefix, true, trust, tokenFile, hostsFile);
    }

    public HawserBuilder builder() {
        HawserBuilder builder = Hawser.builder(addresses);
        if (proxied) {
            builder.onlyGivenAddresses();
        }
        if (trust != null) {
            builder.trust(trust);
        }
        Path file = tokenFile;
        return file == null ? builder : builder.token(() -> readToken(file));
    }

    public String shareName(int share) {
        return prefix + share;
    }

    public List<String> shareNames() {
        return IntStream.range(0, Step.SHARES).mapToObj(this::shareName).toList();
    }

    /** Returns the names of the shares that are deleted and made anew, again and again. */
    public List<String> shipNames() {
        return List.of(prefix + "ship/a", prefix + "ship/b");
    }

    public String warehouseName() {
        return prefix + "warehouse";
    }

    List<String> toJvmOptions() {
        return hostsFile == null ? List.of() : List.of("-Djdk.net.hosts.file=" + hostsFile);
    }

    /** Returns the options with which the {@code hawser} command gets in. */
    List<String> toCommandOptions() {
        String connect = "--connect=" + addresses;
        return trust == null ? List.of(connect) : List.of(connect, "--trust=" + trust, "--token-file=" + tokenFile);
    }

    List<String> toArguments() {
        return List.of(
                addresses,
                prefix,
                String.valueOf(proxied),
                Objects.toString(trust, ""),
                Objects.toString(tokenFile, ""));
    }

    static Endpoint fromArguments(List<String> arguments) {
        return new Endpoint(
                arguments.get(0),
                arguments.get(1),
                Boolean.parseBoolean(arguments.get(2)),
                arguments.get(3).isEmpty() ? null : Path.of(arguments.get(3)),
                arguments.get(4).isEmpty() ? null : Path.of(arguments.get(4)),
                null);
    }

    private static String readToken(Path file) {
        try {
            return Files.readString(file).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
