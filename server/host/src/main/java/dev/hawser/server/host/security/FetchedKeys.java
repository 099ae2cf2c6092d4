package dev.hawser.server.host.security;

import com.nimbusds.jose.util.BoundedInputStream;
import dev.hawser.server.gateway.access.SharedKeys;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The key set at an address. The last one is saved, so that it outlasts an outage of its source even if the server restarts meanwhile. */
final class FetchedKeys implements TokenKeys.Source {
    private static final Logger LOG = LoggerFactory.getLogger(FetchedKeys.class);
    private static final int FETCH_TIMEOUT_MILLIS = 2_000;
    private static final int MAX_KEY_SET_BYTES = 256 << 10;
    private static final Duration SAVE_PERIOD = Duration.ofMinutes(5);
    private static final int TOO_MANY_REQUESTS = 429;
    private static final Duration USUAL_REST = Duration.ofSeconds(10);

    /** A withdrawn key goes unnoticed for as long as a rest lasts. */
    private static final Duration LONGEST_REST = Duration.ofMinutes(5);

    private final URL address;

    /** It has three lines: the address, the time of the fetch, and the keys as {@link KeyReading#text} gives them. */
    private final Path saved;

    private final BooleanSupplier maySave;
    private String savedKeys = "";
    private Instant savedAt = Instant.EPOCH;
    private long restsUntilNanos = System.nanoTime();

    /** Takes the keys that were fetched at some time. */
    interface Taker {
        void take(String keys, Instant fetchedAt) throws IOException;
    }

    FetchedKeys(URI address, Path dataFolder, BooleanSupplier maySave) throws IOException {
        this.maySave = maySave;
        this.address = address.toURL();
        saved = dataFolder.resolve(SharedKeys.FILE);
    }

    @Override
    public String read() throws IOException {
        if (System.nanoTime() - restsUntilNanos < 0) {
            throw new IOException("it has asked the servers to wait");
        }
        var connection = (HttpURLConnection) address.openConnection();
        connection.setConnectTimeout(FETCH_TIMEOUT_MILLIS);
        connection.setReadTimeout(FETCH_TIMEOUT_MILLIS);
        int status = connection.getResponseCode();
        if (status != HttpURLConnection.HTTP_OK) {
            if (status == TOO_MANY_REQUESTS || connection.getHeaderField("Retry-After") != null) {
                restsUntilNanos = System.nanoTime() + restAskedBy(connection).toNanos();
            }
            connection.disconnect();
            throw new IOException("it answers with status " + status);
        }
        try (InputStream body = new BoundedInputStream(connection.getInputStream(), MAX_KEY_SET_BYTES)) {
            return KeySet.usableKeysOf(new String(body.readAllBytes(), StandardCharsets.UTF_8))
                    .toString();
        } catch (ParseException | RuntimeException malformed) {
            throw new IOException(malformed.getMessage(), malformed);
        }
    }

    /** The header has a number of seconds, or a date. */
    private static Duration restAskedBy(HttpURLConnection connection) {
        long nowMillis = System.currentTimeMillis();
        long untilMillis = connection.getHeaderFieldDate("Retry-After", nowMillis + USUAL_REST.toMillis());
        long seconds =
                connection.getHeaderFieldLong("Retry-After", TimeUnit.MILLISECONDS.toSeconds(untilMillis - nowMillis));
        return Duration.ofSeconds(Math.max(0, Math.min(seconds, LONGEST_REST.toSeconds())));
    }

    @Override
    public void keep(String keys, Instant fetchedAt) {
        if (!maySave.getAsBoolean() || (keys.equals(savedKeys) && fetchedAt.isBefore(savedAt.plus(SAVE_PERIOD)))) {
            return;
        }
        savedKeys = keys;
        savedAt = fetchedAt;
        Path next = saved.resolveSibling(saved.getFileName() + ".next");
        try {
            Files.write(next, List.of(address.toString(), savedAt.toString(), keys));
            Files.move(next, saved, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException failure) {
            LOG.warn("Cannot save the keys that tokens are checked with: {}", failure.toString());
        }
    }

    /** Passes on the saved keys, if they are of this address. If the clock is now before their fetch, they may have any age, and only their withdrawals count. */
    void recall(Taker taker) {
        try {
            List<String> lines = Files.exists(saved) ? Files.readAllLines(saved) : List.of();
            if (lines.size() == 3 && lines.get(0).equals(address.toString())) {
                Instant fetchedAt = Instant.parse(lines.get(1));
                if (fetchedAt.isAfter(Instant.now())) {
                    LOG.warn(
                            "The saved keys in {} cannot be used, as the clock has been set back since {}",
                            saved,
                            fetchedAt);
                    fetchedAt = Instant.EPOCH;
                }
                taker.take(lines.get(2), fetchedAt);
            }
        } catch (IOException | DateTimeParseException damaged) {
            LOG.warn("The saved keys in {} cannot be used: {}", saved, damaged.toString());
        }
    }
}
