package dev.hawser.server.host.security;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import dev.hawser.server.host.config.StartupException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.X509EncodedKeySpec;
import java.text.ParseException;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds the public keys that may have signed a token. A key set, in a file or at an address, is read again every few
 * minutes and whenever a token names a key that is not in it, so keys can be rotated without a restart. It may block.
 */
final class TokenKeys implements JWSKeySelector<SecurityContext> {
    /** No shared secrets, with which every server could sign tokens, and no "none". */
    private static final Set<JWSAlgorithm> ALGORITHMS =
            Set.copyOf(Stream.concat(JWSAlgorithm.Family.RSA.stream(), JWSAlgorithm.Family.EC.stream())
                    .toList());

    private static final int FETCH_TIMEOUT_MILLIS = 2_000;
    private static final int MAX_KEY_SET_BYTES = 256 << 10;
    private static final long MIN_REFRESH_MILLIS = 5_000;
    private static final long OUTAGE_MILLIS = TimeUnit.HOURS.toMillis(24);

    private final JWSKeySelector<SecurityContext> selector;
    private volatile boolean everRead;

    private TokenKeys(URI keySet) throws IOException {
        var retriever = new DefaultResourceRetriever(FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_KEY_SET_BYTES);
        JWKSource<SecurityContext> source = JWKSourceBuilder.create(keySet.toURL(), retriever)
                .refreshAheadCache(false)
                .rateLimited(MIN_REFRESH_MILLIS)
                .outageTolerant(OUTAGE_MILLIS)
                .build();
        selector = new JWSVerificationKeySelector<>(ALGORITHMS, (wanted, context) -> {
            var keys = source.get(wanted, context);
            everRead = true;
            return keys;
        });
    }

    /** Takes an address or a file with a key set, or a file with one public key in PEM. */
    static JWSKeySelector<SecurityContext> at(URI location) {
        try {
            if ("file".equals(location.getScheme())) {
                String text = Files.readString(Path.of(location));
                if (text.contains("BEGIN PUBLIC KEY")) {
                    List<Key> key = List.of(parsePem(text));
                    return (header, context) -> ALGORITHMS.contains(header.getAlgorithm()) ? key : List.of();
                }
                JWKSet.parse(text);
            }
            return new TokenKeys(location);
        } catch (IOException | ParseException | GeneralSecurityException | IllegalArgumentException wrong) {
            throw new StartupException(
                    "Cannot read token keys from " + location + ", which must hold a JWKS, or an RSA or EC public key"
                            + " in PEM: " + wrong.getMessage(),
                    wrong);
        }
    }

    @Override
    public List<? extends Key> selectJWSKeys(JWSHeader header, SecurityContext context) throws KeySourceException {
        try {
            return selector.selectJWSKeys(header, context);
        } catch (RateLimitReachedException justRead) {
            if (everRead) {
                return List.of();
            }
            throw justRead;
        }
    }

    private static Key parsePem(String text) throws GeneralSecurityException {
        var encoded = new X509EncodedKeySpec(Base64.getMimeDecoder().decode(text.replaceAll("-----[A-Z ]+-----", "")));
        try {
            return KeyFactory.getInstance("RSA").generatePublic(encoded);
        } catch (InvalidKeySpecException notRsa) {
            return KeyFactory.getInstance("EC").generatePublic(encoded);
        }
    }
}
