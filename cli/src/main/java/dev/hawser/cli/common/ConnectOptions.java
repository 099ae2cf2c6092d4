package dev.hawser.cli.common;

import com.nimbusds.jwt.SignedJWT;
import dev.hawser.Hawser;
import dev.hawser.HawserBuilder;
import dev.hawser.kernel.bytes.SavedText;
import dev.hawser.launch.ClusterFolder;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.security.CheckedToken;
import dev.hawser.server.host.security.TokenClaims;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches a cluster. With no options it finds the one that {@code hawser cluster up} started here. */
public final class ConnectOptions {
    /** Where {@code hawser cluster up} keeps a cluster, unless it is told otherwise. */
    public static final String LOCAL_FOLDER = ".hawser/cluster";

    @Option(
            names = {"-c", "--connect"},
            paramLabel = "ADDRESSES",
            defaultValue = "${env:HAWSER_CONNECT}",
            description = "Gateways as host:port, separated by commas. Without it or HAWSER_CONNECT: the local"
                    + " cluster, or else " + ServerConfig.DEFAULT_ADDRESS + ".")
    private @Nullable String addresses;

    @Option(
            names = "--trust",
            paramLabel = "PEM",
            defaultValue = "${env:HAWSER_TRUST}",
            description = "Use TLS, and trust this authority. Also HAWSER_TRUST.")
    private @Nullable Path trust;

    // Off by default, as it needs a cluster with certificates. It gains privacy and lets a token be sent; that gain was
    // not measured. Turn it on for a secured cluster whose authority the JVM trusts. Its cost is in
    // journal/runs/0.2.0/cost-of-tls.md.
    @Option(names = "--tls", description = "Use TLS, and trust the authorities that the JVM trusts.")
    private boolean tls;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:HAWSER_TOKEN_FILE}",
            description = "Present the token in this file, which is read again for each renewal. Also"
                    + " HAWSER_TOKEN_FILE.")
    private @Nullable Path tokenFile;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to wait for the cluster.")
    private int timeoutSeconds = 10;

    @Option(
            names = "--as-operator",
            description =
                    "Also open the shares that a recovery, a restore or an import has closed. It takes the admin right.")
    private boolean asOperator;

    /** A pipe, such as standard input, can be read only once, and a command may connect several times. */
    private volatile @Nullable String pipedToken;

    public boolean isOperator() {
        return asOperator;
    }

    public Hawser connect() {
        return builder().connect();
    }

    public HawserBuilder builder() {
        Duration timeout = Duration.ofSeconds(timeoutSeconds);
        HawserBuilder builder = addresses == null ? localBuilder() : Hawser.builder(addresses);
        if (trust != null) {
            builder.trust(trust);
        } else if (tls) {
            builder.tls();
        }
        // Read once now, so that a wrong name is reported as such and not as a failure to connect.
        if (token().isPresent()) {
            builder.token(() -> token().orElseThrow());
        }
        if (asOperator) {
            builder.asOperator();
        }
        return builder.connectTimeout(timeout).deadline(timeout);
    }

    /** Returns an order against all tokens that were issued until then, but for this command's own. It is empty if that has none. */
    public Optional<Revocation> revocationOfOtherTokens(long issuedThrough) {
        return fromToken(own -> Revocation.ofAllBut(CheckedToken.fingerprintOf(own), issuedThrough));
    }

    /** Tells whether a cluster with these revocations would refuse this command's token. */
    public boolean isLockedOutBy(Revocations revocations) {
        return fromToken(own -> TokenClaims.isRevoked(own, revocations)).orElse(false);
    }

    private interface TokenReader<T> {
        T read(SignedJWT token) throws ParseException;
    }

    private <T> Optional<T> fromToken(TokenReader<T> reader) {
        return token().map(own -> {
            try {
                return reader.read(SignedJWT.parse(own));
            } catch (ParseException malformed) {
                throw new IllegalArgumentException(
                        "Your token file holds no token: " + malformed.getMessage(), malformed);
            }
        });
    }

    private Optional<String> token() {
        if (tokenFile == null) {
            return addresses == null
                    ? localCluster().security().map(security -> readToken(security.adminTokenFile()))
                    : Optional.empty();
        }
        if (pipedToken != null) {
            return Optional.of(pipedToken);
        }
        boolean isPipe = !Files.isRegularFile(tokenFile);
        String token = readToken(tokenFile);
        pipedToken = isPipe ? token : null;
        return Optional.of(token);
    }

    private static ClusterFolder localCluster() {
        return new ClusterFolder(Path.of(LOCAL_FOLDER));
    }

    private static HawserBuilder localBuilder() {
        ClusterFolder local = localCluster();
        if (local.ids().isEmpty()) {
            return Hawser.builder(ServerConfig.DEFAULT_ADDRESS);
        }
        HawserBuilder builder = Hawser.builder(String.join(",", local.clientAddresses()));
        local.security().ifPresent(security -> builder.trust(security.authority()));
        return builder;
    }

    public static String readToken(Path file) {
        try {
            return SavedText.decode(Files.readAllBytes(file)).strip();
        } catch (IOException unreadable) {
            throw new IllegalArgumentException("Cannot read a token from " + file + ": " + unreadable, unreadable);
        }
    }
}
