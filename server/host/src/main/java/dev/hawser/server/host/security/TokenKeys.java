package dev.hawser.server.host.security;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyConverter;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import dev.hawser.kernel.bytes.SavedText;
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
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The public keys that tokens are checked with. They can be added and withdrawn without a restart. */
final class TokenKeys {
    /** How often {@link #refresh} must be called, for a withdrawn key's sessions to end within two seconds. */
    static final Duration REFRESH_PERIOD = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(TokenKeys.class);

    /** No shared secrets, with which every server could sign tokens, and no "none". */
    private static final Set<JWSAlgorithm> ALGORITHMS =
            Set.copyOf(Stream.concat(JWSAlgorithm.Family.RSA.stream(), JWSAlgorithm.Family.EC.stream())
                    .toList());

    /** How long the last keys serve while their source fails. */
    private static final Duration OUTAGE = Duration.ofDays(1);

    /** Where the keys come from. Reading may block. */
    interface Source {
        String read() throws IOException;

        /** Hears that the text which it has just given holds keys. */
        default void keep(String text) {}
    }

    private record Parsed(String text, JWSKeySelector<SecurityContext> selector, Set<Key> all) {}

    private final URI location;
    private final Source source;

    /** Anybody can present a token, so tokens must not make the server flood an issuer. */
    private final Duration leastPause;

    private volatile Parsed keys = new Parsed("", (header, context) -> List.of(), Set.of());
    private volatile Instant readAt = Instant.EPOCH;
    private volatile boolean inUse;
    private long mayAskAtNanos = System.nanoTime();
    private boolean failing;

    /** Takes an address or a file with a key set, or a file with one public key in PEM. */
    TokenKeys(URI location, Path dataFolder) {
        this.location = location;
        try {
            if ("file".equals(location.getScheme())) {
                source = () -> SavedText.decode(Files.readAllBytes(Path.of(location)));
                leastPause = Duration.ZERO;
                take(source.read(), Instant.now());
            } else {
                var fetched = new FetchedKeys(location, dataFolder);
                source = fetched;
                leastPause = REFRESH_PERIOD;
                fetched.recall(this::take);
            }
        } catch (IOException | IllegalArgumentException wrong) {
            throw new StartupException(
                    "Cannot read token keys from " + location + ", which must hold a JWKS, or an RSA or EC public key"
                            + " in PEM: " + wrong.getMessage(),
                    wrong);
        }
    }

    /** Returns the keys that may have signed a token. It may block. */
    List<? extends Key> candidates(JWSHeader header) throws KeySourceException {
        if (!inUse) {
            read();
            inUse = true;
        } else if (leastPause.isZero()
                || keys.selector.selectJWSKeys(header, null).isEmpty()) {
            readForAToken();
        }
        if (Instant.now().isAfter(readAt.plus(OUTAGE))) {
            throw new KeySourceException("no keys have come from " + location);
        }
        return keys.selector.selectJWSKeys(header, null);
    }

    /** Tells whether the source had the key when it last answered. It never blocks. */
    boolean include(Key key) {
        return keys.all.contains(key);
    }

    /** Reads the keys again, if this server has ever been shown a token. */
    void refresh() {
        if (inUse) {
            read();
        }
    }

    private void readForAToken() {
        synchronized (source) {
            if (System.nanoTime() - mayAskAtNanos < 0) {
                return;
            }
            mayAskAtNanos = System.nanoTime() + leastPause.toNanos();
        }
        read();
    }

    private synchronized void read() {
        try {
            String text = source.read();
            take(text, Instant.now());
            source.keep(text);
            failing = false;
        } catch (IOException failure) {
            if (!failing) {
                LOG.warn("Cannot use {}, so its earlier keys count for up to a day: {}", location, failure.toString());
            }
            failing = true;
        }
    }

    private void take(String text, Instant at) throws IOException {
        try {
            if (text.isEmpty() || !text.equals(keys.text)) {
                keys = parse(text);
            }
            readAt = at;
        } catch (ParseException | GeneralSecurityException | RuntimeException wrong) {
            throw new IOException(wrong.getMessage(), wrong);
        }
    }

    private static Parsed parse(String text) throws ParseException, GeneralSecurityException {
        if (text.contains("BEGIN PUBLIC KEY")) {
            Key key = parsePem(text);
            return new Parsed(
                    text,
                    (header, context) -> ALGORITHMS.contains(header.getAlgorithm()) ? List.of(key) : List.of(),
                    Set.of(key));
        }
        JWKSet set = JWKSet.parse(text).toPublicJWKSet();
        return new Parsed(
                text,
                new JWSVerificationKeySelector<>(ALGORITHMS, new ImmutableJWKSet<>(set)),
                Set.copyOf(KeyConverter.toJavaKeys(set.getKeys())));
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
