package dev.hawser.server.host.config;

import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a secured server needs. Security is all or nothing: TLS without tokens would let anyone in, and tokens without
 * TLS could be stolen.
 *
 * @param certificate this server's certificate chain, in PEM
 * @param key its private key, in PEM (PKCS #8)
 * @param authority the authorities that sign servers' certificates, in PEM
 * @param tokenKeys a file or address with the public keys that tokens are signed by
 * @param keysOutage how long the last keys serve while their source fails
 * @param tokenIssuer what a token's {@code iss} must be, or null if it must have none
 */
public record SecurityConfig(
        Path certificate,
        Path key,
        Path authority,
        URI tokenKeys,
        Duration keysOutage,
        @Nullable String tokenIssuer,
        String tokenAudience,
        Roles roles) {
    private static final String CERTIFICATE = "security.certificate";
    private static final String KEY = "security.key";
    private static final String AUTHORITY = "security.authority";
    private static final String TOKEN_KEY = "security.token-key";
    private static final String JWKS_URL = "security.jwks-url";
    private static final String ISSUER = "security.token-issuer";
    private static final String AUDIENCE = "security.token-audience";
    private static final String KEYS_OUTAGE = "security.keys-outage-seconds";
    private static final int DEFAULT_OUTAGE_SECONDS = 3_600;
    private static final int MIN_OUTAGE_SECONDS = 10;
    private static final int MAX_OUTAGE_SECONDS = 30 * 24 * 3_600;

    // Security is off by default, as it needs certificates and keys, and without it a server keeps to loopback. It
    // gains privacy and rights by share; that gain was not measured. Turn it on whenever other machines can reach the
    // server. One run cost a tenth more of the servers' processor time and 1 to 2 ms at the median
    // (journal/runs/0.2.0/cost-of-tls.md).
    static boolean isWanted(Settings settings) {
        return Stream.of(CERTIFICATE, KEY, AUTHORITY, TOKEN_KEY, JWKS_URL, ISSUER, AUDIENCE)
                .anyMatch(settings::has);
    }

    static SecurityConfig from(Settings settings) {
        if (settings.has(TOKEN_KEY) == settings.has(JWKS_URL)) {
            settings.reject(TOKEN_KEY, "or '" + JWKS_URL + "' must be set, and not both");
        }
        settings.require(
                AUDIENCE,
                "the same keys may sign for other services and clusters, so name what a token's 'aud' must hold for this one."
                        + " The tokens of a cluster that ran without this setting have 'hawser'");
        if (settings.has(JWKS_URL)) {
            settings.require(
                    ISSUER,
                    "an identity provider may sign for many tenants with the same keys, so name what a token's 'iss' must be");
        }
        Optional<URI> keyFile = settings.readableFile(TOKEN_KEY).map(Path::toUri);
        Optional<URI> keyAddress = settings.text(JWKS_URL).map(url -> jwksAddress(settings, url));
        return new SecurityConfig(
                requiredFile(settings, CERTIFICATE),
                requiredFile(settings, KEY),
                requiredFile(settings, AUTHORITY),
                keyFile.or(() -> keyAddress).orElse(URI.create("")),
                Duration.ofSeconds(
                        settings.number(KEYS_OUTAGE, MIN_OUTAGE_SECONDS, MAX_OUTAGE_SECONDS, DEFAULT_OUTAGE_SECONDS)),
                settings.text(ISSUER).orElse(null),
                settings.text(AUDIENCE).orElse(""),
                Roles.from(settings));
    }

    private static Path requiredFile(Settings settings, String key) {
        settings.require(key, "a secured server needs it. 'hawser security init' makes files for a trial");
        return settings.readableFile(key).orElse(Path.of(""));
    }

    private static @Nullable URI jwksAddress(Settings settings, String url) {
        try {
            URI address = new URI(url);
            URL parts = address.toURL();
            // Whoever can change the keys in transit can sign any token.
            boolean isLocal = parts.getProtocol().equals("http")
                    && List.of("localhost", "127.0.0.1").contains(parts.getHost());
            if (isLocal
                    || (parts.getProtocol().equals("https") && !parts.getHost().isEmpty())) {
                return address;
            }
        } catch (URISyntaxException | MalformedURLException | IllegalArgumentException malformed) {
            // It is refused like any other that is no such address.
        }
        settings.reject(JWKS_URL, "must be an https:// address, or an http:// one on localhost, not " + url);
        return null;
    }
}
