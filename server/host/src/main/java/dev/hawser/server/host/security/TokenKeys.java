package dev.hawser.server.host.security;

import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.KeySourceException;
import dev.hawser.kernel.bytes.SavedText;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.gateway.access.SharedKeys;
import dev.hawser.server.host.config.StartupException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The public keys that tokens are checked with. A thread of their own renews them, so they can be added and withdrawn without a restart. */
final class TokenKeys implements SharedKeys, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TokenKeys.class);

    /** A withdrawn key's sessions must end within two seconds. */
    private static final Duration REFRESH_PERIOD = Duration.ofSeconds(1);

    /** How long a token waits for a fetch, and how old the keys may be before that is a problem. */
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    static final Problem NO_KEYS =
            new Problem(Problem.Code.TRY_ELSEWHERE, "This gateway cannot get the keys for tokens.");

    private static final Problem WITHDRAWN =
            new Problem(Problem.Code.UNAUTHENTICATED, "the key that signed the token has been withdrawn");

    /** Where the keys come from. Reading may block. */
    interface Source {
        String read() throws IOException;

        /** Hears which keys count now, and when they were read. */
        default void keep(String text, Instant readAt) {}
    }

    private final ScheduledExecutorService refresher =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("hawser-token-keys", true));
    private final CompletableFuture<Void> firstRefresh = new CompletableFuture<>();
    private final Instant startedAt = Instant.now();
    private final long startedAtNanos = System.nanoTime();
    private final URI location;

    /** How long the last keys serve while their source fails. */
    private final Duration outage;

    private final boolean isFile;
    private final Source source;

    private volatile CompletableFuture<Void> nextRefresh = firstRefresh;

    /** Its times are those of {@link #now}. */
    private final AtomicReference<KeyReading> latest = new AtomicReference<>(KeyReading.NONE);

    /** When it last read the source itself. The keys may be newer, from another gateway. */
    private volatile Instant ownReadAt = Instant.EPOCH;

    /** Keys that were saved before the start may have been withdrawn since, as other gateways would know. */
    private volatile boolean hasHeardOthers;

    private volatile String failure = "";

    /** A fetch that hangs outlasts a client's hello, which would then be repeated for ever and never be answered. */
    private volatile boolean hasTimedOut;

    /** Takes an address or a file with a key set, or a file with one public key in PEM. */
    TokenKeys(URI location, Duration outage, Path dataFolder, BooleanSupplier maySave) {
        this.outage = outage;
        this.location = location;
        isFile = "file".equals(location.getScheme());
        try {
            if (isFile) {
                source = () -> SavedText.decode(Files.readAllBytes(Path.of(location)));
                take();
            } else {
                var fetched = new FetchedKeys(location, dataFolder, maySave);
                source = fetched;
                fetched.recall((text, at) -> latest.set(readingOf(text, true, at)));
            }
        } catch (IOException | IllegalArgumentException wrong) {
            throw StartupException.ofSurroundings(
                    "Cannot read token keys from " + location + ", which must hold a JWKS, or an RSA or EC public key"
                            + " in PEM: " + wrong.getMessage(),
                    wrong);
        }
        refresher.scheduleWithFixedDelay(this::refresh, 0, REFRESH_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Tells whether a token should wait for {@link #nextFetch}, as its key may be new, or the keys are only those from before the start. */
    boolean needsFetch(JWSHeader header) {
        return !isFile
                && (!firstRefresh.isDone()
                        || (!hasTimedOut && keys().candidates(header).isEmpty()));
    }

    /** Completes once a fetch has been tried. It causes none, as anybody can present a token, and must not make the server flood an issuer. */
    CompletableFuture<Void> nextFetch() {
        return (firstRefresh.isDone() ? nextRefresh : firstRefresh)
                .copy()
                .completeOnTimeout(null, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns the keys that may have signed a token. It reads a file again, and never fetches. */
    List<Key> candidates(JWSHeader header) throws KeySourceException {
        if (isFile) {
            read();
        }
        if (!areUsable()) {
            throw new KeySourceException("no keys have come from " + location);
        }
        return keys().candidates(header);
    }

    /** Returns why the key no longer counts, or null if it does. It never blocks. */
    @Nullable
    Problem withdrawalOf(Key key) {
        if (!keys().all().contains(key)) {
            return WITHDRAWN;
        }
        return areUsable() ? null : NO_KEYS;
    }

    boolean canAcceptAnyToken() {
        return areUsable() && !keys().all().isEmpty();
    }

    /** Returns what an operator should know of the keys, or the empty string. */
    String problem() {
        String cause = failure.isEmpty() ? "" : ": " + failure;
        if (!canAcceptAnyToken()) {
            return "it accepts no token, as it has no usable key from " + location + cause;
        }
        return isOlder(ownReadAt, PATIENCE) && firstRefresh.isDone()
                ? "it goes on with its last keys for tokens until %s, as it cannot renew them from %s%s"
                        .formatted(onWallClock(reading().at().plus(outage)), location, cause)
                : "";
    }

    private KeyReading reading() {
        return Objects.requireNonNull(latest.get());
    }

    private KeySet keys() {
        return reading().keys();
    }

    private boolean areUsable() {
        return (hasHeardOthers || !ownReadAt.equals(Instant.EPOCH))
                && !isOlder(reading().at(), outage);
    }

    private boolean isOlder(Instant time, Duration age) {
        return now().isAfter(time.plus(age));
    }

    /** It does not follow a clock that is set, which would make withdrawn keys seem newer than those of other gateways. */
    private Instant now() {
        return startedAt.plusNanos(System.nanoTime() - startedAtNanos);
    }

    private Instant onWallClock(Instant time) {
        return Instant.now().plus(Duration.between(now(), time));
    }

    boolean isFetched() {
        return !isFile;
    }

    @Override
    public boolean lacksNews() {
        return !failure.isEmpty()
                || isOlder(ownReadAt, REFRESH_PERIOD.multipliedBy(3).dividedBy(2));
    }

    @Override
    public @Nullable Fetched latest() {
        KeyReading own = reading();
        return own.isNone()
                ? null
                : new Fetched(
                        location.toString(),
                        own.text(),
                        Math.max(0, ChronoUnit.MICROS.between(own.at(), now())),
                        own.isSaved());
    }

    @Override
    public void offer(Fetched other) {
        if (other.source().equals(location.toString())) {
            try {
                KeyReading offered =
                        readingOf(other.keys(), other.isSaved(), now().minus(other.ageMicros(), ChronoUnit.MICROS));
                latest.updateAndGet(own -> own.orNewer(offered, now().minus(outage)));
            } catch (IOException unusable) {
                LOG.debug("Another gateway's keys cannot be used", unusable);
            }
        }
    }

    @Override
    public void onOthersHeard() {
        hasHeardOthers = true;
    }

    private void refresh() {
        CompletableFuture<Void> awaited = nextRefresh;
        nextRefresh = new CompletableFuture<>();
        read();
        awaited.complete(null);
    }

    private synchronized void read() {
        try {
            take();
            failure = "";
            hasTimedOut = false;
        } catch (IOException failed) {
            hasTimedOut = failed instanceof SocketTimeoutException;
            if (failure.isEmpty()) {
                LOG.warn(
                        "Cannot use {}, so its earlier keys count until {}: {}",
                        location,
                        onWallClock(reading().at().plus(outage)),
                        failed.toString());
            }
            failure = failed.toString();
        }
        KeyReading present = reading();
        if (!isFile && !present.isNone()) {
            source.keep(present.text(), onWallClock(present.at()));
        }
    }

    /** An answer may be as old as its question, as after a pause, and other gateways may have seen a withdrawal since. */
    private void take() throws IOException {
        Instant askedAt = now();
        var read = new KeyReading(parse(source.read()), List.of(), false, askedAt, now());
        latest.updateAndGet(own -> own.orNewer(read, now().minus(outage)));
        ownReadAt = read.atLatest();
    }

    private KeyReading readingOf(String text, boolean isSaved, Instant at) throws IOException {
        try {
            return new KeyReading(
                    parse(text), KeyReading.withdrawnIn(text), isSaved, at, isSaved ? now() : at.plus(PATIENCE));
        } catch (ParseException wrong) {
            throw new IOException(wrong.getMessage(), wrong);
        }
    }

    private KeySet parse(String text) throws IOException {
        try {
            KeySet known = keys();
            return !text.isEmpty() && text.equals(known.text()) ? known : KeySet.parse(text);
        } catch (ParseException | GeneralSecurityException | RuntimeException wrong) {
            throw new IOException(wrong.getMessage(), wrong);
        }
    }

    @Override
    public void close() {
        refresher.shutdownNow();
    }
}
