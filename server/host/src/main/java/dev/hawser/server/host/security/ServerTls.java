package dev.hawser.server.host.security;

import dev.hawser.server.host.config.SecurityConfig;
import dev.hawser.server.host.config.StartupException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.Mapping;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Both ends of a server's TLS.
 *
 * <p>Clients and servers share a port, and Chromium cancels a WebSocket whose server asks for a certificate, even an
 * optional one. So only a caller that names {@link #PEER_NAME} in its first message is asked, and a certificate is
 * demanded of whoever then claims to be a server. An authority may sign other things too, so a server's certificate must also name {@link #SERVER_URI}.
 */
public final class ServerTls implements AutoCloseable {
    /** The subject alternative name that makes a certificate a server's. */
    public static final String SERVER_URI = "urn:hawser:server";

    /** The server name (SNI) by which servers call each other. No host can have it. */
    public static final String PEER_NAME = "peer.hawser.invalid";

    private static final Logger LOG = LoggerFactory.getLogger(ServerTls.class);
    private static final int RELOAD_SECONDS = 1;
    private static final int URI_NAME_TYPE = 6;

    /** Chromium's first message, with its post-quantum key, takes 2 KB. */
    private static final int MAX_CLIENT_HELLO_BYTES = 16 << 10;

    /** The port's watchdog limits the time of a handshake. */
    private static final long NO_TIMEOUT = 0;

    private static final int HANDSHAKE_THREADS = 2;

    /** Keeps signatures off the loops. An open connection has at most one task waiting, which bounds the queue. */
    private final ExecutorService handshakes =
            Executors.newFixedThreadPool(HANDSHAKE_THREADS, new DefaultThreadFactory("hawser-tls", true));

    private final HandshakeQueue handshakeSteps = new HandshakeQueue();

    private final ScheduledExecutorService reloader =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("hawser-certificates", true));
    private final SecurityConfig config;

    /** Open connections keep the contexts that they began with. */
    private volatile TlsContexts contexts;

    private volatile @Nullable EarlyClients earlyClients;
    private TlsContexts.Pem inUse;
    private volatile String reloadFailure = "";

    public ServerTls(SecurityConfig config) {
        this.config = config;
        try {
            inUse = TlsContexts.Pem.read(config);
            contexts = TlsContexts.of(inUse);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException wrong) {
            throw StartupException.ofSurroundings("Cannot use " + describe(wrong) + ". See docs/security.md.", wrong);
        }
        var unused = reloader.scheduleWithFixedDelay(this::reload, RELOAD_SECONDS, RELOAD_SECONDS, TimeUnit.SECONDS);
    }

    /** The files are replaced one after the other, so a set that does not fit is tried again, and the last good one serves meanwhile. */
    private void reload() {
        try {
            TlsContexts.Pem latest = TlsContexts.Pem.read(config);
            if (!latest.equals(inUse)) {
                contexts = TlsContexts.of(latest);
                inUse = latest;
                LOG.info("New connections use the new certificate, which expires at {}", expiry());
            }
            reloadFailure = "";
        } catch (IOException | GeneralSecurityException | RuntimeException wrong) {
            String failure = "it keeps its earlier certificate, as it cannot use " + describe(wrong);
            if (!failure.equals(reloadFailure)) {
                LOG.warn("This server's files for TLS have changed, but {}", failure);
            }
            reloadFailure = failure;
        }
    }

    private String describe(Exception wrong) {
        return "the certificate %s with the key %s and the authority %s: %s"
                .formatted(config.certificate(), config.key(), config.authority(), wrong.getMessage());
    }

    /** Returns when this server's certificate, or one that vouches for it, expires. */
    public Instant expiry() {
        return contexts.expiry();
    }

    public boolean hasExpired() {
        return expiry().isBefore(Instant.now());
    }

    /** Returns what an operator must mend, or the empty string. */
    public String problem() {
        return hasExpired()
                ? "its certificate has expired, at %s, so nobody can connect to it. Replace the files"
                        .formatted(expiry())
                : reloadFailure;
    }

    /** Has most clients wait with their handshakes until this server first serves. Other servers never wait. */
    public void holdClientsUntil(BooleanSupplier isServing) {
        var early = new EarlyClients(isServing);
        earlyClients = early;
        tick(early);
    }

    private void tick(EarlyClients early) {
        if (early.tick()) {
            var unused = reloader.schedule(() -> tick(early), EarlyClients.TICK_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            earlyClients = null;
        }
    }

    public SniHandler newAcceptingHandler(Channel channel) {
        Mapping<String, SslContext> byName =
                name -> PEER_NAME.equals(name) ? contexts.acceptingPeers() : contexts.acceptingClients();
        return new SniHandler(byName, MAX_CLIENT_HELLO_BYTES, NO_TIMEOUT) {
            @Override
            protected SslHandler newSslHandler(SslContext context, ByteBufAllocator allocator) {
                Executor steps = handshakesOf(channel, 0);
                return context.newHandler(
                        allocator, PEER_NAME.equals(hostname()) ? steps : heldIfEarly(channel, steps));
            }
        };
    }

    public SslHandler newConnectingHandler(Channel channel) {
        SslHandler handler = contexts.connecting().newHandler(channel.alloc(), handshakesOf(channel, 1));
        SSLParameters parameters = handler.engine().getSSLParameters();
        parameters.setServerNames(List.of(new SNIHostName(PEER_NAME)));
        handler.engine().setSSLParameters(parameters);
        return handler;
    }

    private Executor heldIfEarly(Channel channel, Executor steps) {
        EarlyClients early = earlyClients;
        if (early == null || !(channel.remoteAddress() instanceof InetSocketAddress remote)) {
            return steps;
        }
        var hasAsked = new AtomicBoolean();
        return task -> {
            if (hasAsked.getAndSet(true)) {
                steps.execute(task);
            } else {
                early.add(remote.getAddress(), () -> {
                    steps.execute(task);
                    return channel.isOpen();
                });
            }
        };
    }

    /** Skips the work of a closed channel, or connecting and leaving at once would fill the queue for free. */
    private Executor handshakesOf(Channel channel, int stepsBefore) {
        var steps = new AtomicLong(stepsBefore);
        return task -> {
            if (channel.remoteAddress() instanceof InetSocketAddress remote) {
                handshakeSteps.add(remote.getAddress(), steps.getAndIncrement(), () -> {
                    if (channel.isOpen()) {
                        task.run();
                    }
                });
                handshakes.execute(() -> handshakeSteps.remove().run());
            }
        };
    }

    @Override
    public void close() {
        reloader.shutdownNow();
        handshakes.shutdownNow();
    }

    /** Tells whether the other end of a channel, whose TLS handshake is done, has proved that it is a server. */
    public static boolean isFromServer(Channel channel) {
        try {
            var session = channel.pipeline().get(SslHandler.class).engine().getSession();
            return namesServer((X509Certificate) session.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException | CertificateParsingException unproven) {
            return false;
        }
    }

    static boolean namesServer(X509Certificate certificate) throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        return names != null && names.contains(List.of(URI_NAME_TYPE, SERVER_URI));
    }
}
