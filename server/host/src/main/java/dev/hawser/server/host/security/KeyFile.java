package dev.hawser.server.host.security;

import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.X509EncodedKeySpec;
import java.text.ParseException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The keys in a file, as a set or as one key in PEM. It is read for each token, which costs far less than the signature. */
final class KeyFile implements JWSKeySelector<SecurityContext> {
    private static final Logger LOG = LoggerFactory.getLogger(KeyFile.class);

    private final Path file;
    private String text;
    private JWSKeySelector<SecurityContext> keys;
    private Instant readAt = Instant.now();
    private boolean failing;

    KeyFile(Path file) throws IOException {
        this.file = file;
        text = Files.readString(file);
        keys = parse(text);
    }

    @Override
    public synchronized List<? extends Key> selectJWSKeys(JWSHeader header, SecurityContext context)
            throws KeySourceException {
        try {
            String latest = Files.readString(file);
            if (!latest.equals(text)) {
                keys = parse(latest);
                text = latest;
            }
            readAt = Instant.now();
            failing = false;
        } catch (IOException failure) {
            if (!failing) {
                failing = true;
                LOG.warn("Cannot use {}, so its earlier keys count for up to a day: {}", file, failure.toString());
            }
            if (Instant.now().isAfter(readAt.plus(TokenKeys.OUTAGE))) {
                throw new KeySourceException("Cannot read " + file + ": " + failure.getMessage(), failure);
            }
        }
        return keys.selectJWSKeys(header, context);
    }

    private static JWSKeySelector<SecurityContext> parse(String text) throws IOException {
        try {
            if (!text.contains("BEGIN PUBLIC KEY")) {
                return new JWSVerificationKeySelector<>(
                        TokenKeys.ALGORITHMS, new ImmutableJWKSet<>(JWKSet.parse(text)));
            }
            List<Key> key = List.of(parsePem(text));
            return (header, context) -> TokenKeys.ALGORITHMS.contains(header.getAlgorithm()) ? key : List.of();
        } catch (ParseException | GeneralSecurityException | IllegalArgumentException wrong) {
            throw new IOException(wrong.getMessage(), wrong);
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
