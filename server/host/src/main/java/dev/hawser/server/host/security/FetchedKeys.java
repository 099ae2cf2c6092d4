package dev.hawser.server.host.security;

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
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.Key;
import java.text.ParseException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The key set at an address. It is fetched again every few minutes, and whenever a token names a key that is not in it.
 * The last one is saved, so that it outlasts an outage of its source even if the server restarts meanwhile.
 */
final class FetchedKeys implements JWSKeySelector<SecurityContext> {
    private static final Logger LOG = LoggerFactory.getLogger(FetchedKeys.class);
    private static final int FETCH_TIMEOUT_MILLIS = 2_000;
    private static final int MAX_KEY_SET_BYTES = 256 << 10;
    private static final long MIN_REFRESH_MILLIS = 5_000;

    private final ResourceRetriever retriever =
            new DefaultResourceRetriever(FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_KEY_SET_BYTES);
    private final JWSKeySelector<SecurityContext> selector;

    /** It has three lines: the address, the time of the fetch, and the public keys. */
    private final Path saved;

    private String lastKeys = "";
    private Instant fetchedAt = Instant.EPOCH;
    private volatile boolean hasKeys;

    FetchedKeys(URI address, Path dataFolder) throws IOException {
        saved = dataFolder.resolve("fetched-token-keys");
        URL url = address.toURL();
        load(url);
        JWKSource<SecurityContext> source = JWKSourceBuilder.create(url, this::fetchOrRecall)
                .refreshAheadCache(false)
                .rateLimited(MIN_REFRESH_MILLIS)
                .build();
        selector = new JWSVerificationKeySelector<>(TokenKeys.ALGORITHMS, source);
    }

    @Override
    public List<? extends Key> selectJWSKeys(JWSHeader header, SecurityContext context) throws KeySourceException {
        try {
            return selector.selectJWSKeys(header, context);
        } catch (RateLimitReachedException justFetched) {
            if (hasKeys) {
                return List.of();
            }
            throw justFetched;
        }
    }

    private synchronized Resource fetchOrRecall(URL address) throws IOException {
        try {
            lastKeys = JWKSet.parse(retriever.retrieveResource(address).getContent())
                    .toString();
            fetchedAt = Instant.now();
            save(address);
        } catch (IOException | ParseException failure) {
            if (Instant.now().isAfter(fetchedAt.plus(TokenKeys.OUTAGE))) {
                hasKeys = false;
                throw new IOException(failure.getMessage(), failure);
            }
        }
        hasKeys = true;
        return new Resource(lastKeys, JWKSet.MIME_TYPE);
    }

    private void save(URL address) {
        Path next = saved.resolveSibling(saved.getFileName() + ".next");
        try {
            Files.write(next, List.of(address.toString(), fetchedAt.toString(), lastKeys));
            Files.move(next, saved, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException failure) {
            LOG.warn("Cannot save the keys that tokens are checked with: {}", failure.toString());
        }
    }

    private void load(URL address) {
        try {
            List<String> lines = Files.exists(saved) ? Files.readAllLines(saved) : List.of();
            if (lines.size() == 3 && lines.get(0).equals(address.toString())) {
                lastKeys = JWKSet.parse(lines.get(2)).toString();
                fetchedAt = Instant.parse(lines.get(1));
            }
        } catch (IOException | ParseException | DateTimeParseException damaged) {
            LOG.warn("The saved keys in {} cannot be used: {}", saved, damaged.toString());
        }
    }
}
