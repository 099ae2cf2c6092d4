package dev.hawser.client;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.OutcomeListener;
import dev.hawser.UnavailableException;
import dev.hawser.client.connection.Farewell;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.net.ClientExecutors;
import dev.hawser.net.ClientLoops;
import dev.hawser.net.NettyDialer;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.Tls;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Gives a client the real world: sockets, and one of the threads that the JVM's clients share. */
public final class Connector {
    private Connector() {}

    /** Starts a client, and blocks until a gateway has accepted it. */
    public static Hawser connect(ClientSettings settings, List<OutcomeListener> outcomeListeners) {
        if (!NettyLoop.prepareToBlock()) {
            throw new IllegalStateException(
                    "Connecting blocks, and would stop the connection's thread on which it was called.");
        }
        SSLContext tls = settings.tls() ? tlsContext(settings.trustedCertificates()) : null;
        HawserClient client =
                start(settings, outcomeListeners, loop -> new NettyDialer(loop, tls), NettyLoop::prepareToBlock);
        try {
            client.connected().get(ClientSettings.toMicros(settings.connectTimeout()), TimeUnit.MICROSECONDS);
            return client;
        } catch (ExecutionException rejected) {
            client.close();
            throw HawserClient.rethrown(rejected);
        } catch (TimeoutException | InterruptedException gaveUp) {
            String trouble = client.trouble();
            client.close();
            if (gaveUp instanceof InterruptedException) {
                Thread.currentThread().interrupt();
            }
            throw new UnavailableException("Cannot connect to " + String.join(",", settings.addresses()) + ". "
                    + trouble + " Check the addresses, that the cluster is running, and whether it uses TLS.");
        }
    }

    /** Starts to connect, and does not wait. */
    public static HawserClient start(
            ClientSettings settings,
            List<OutcomeListener> outcomeListeners,
            Function<NettyLoop, Dialer> dialer,
            BooleanSupplier mayBlock) {
        NettyLoop loop = ClientLoops.acquire();
        try {
            var client = new HawserClient(
                    settings.withExecutors(executor -> ClientExecutors.offeringTo(loop, executor)),
                    loop,
                    dialer.apply(loop),
                    mayBlock,
                    outcomeListeners);
            Consumer<Throwable> onDeath = client::onLoopDied;
            loop.addDeathListener(onDeath);
            CompletableFuture<Void> released = client.disconnected().thenRun(() -> {
                loop.removeDeathListener(onDeath);
                ClientLoops.release(loop);
            });
            client.afterClose(() -> awaitThreads(client.closed(), released));
            return client;
        } catch (Throwable tokenSupplierFailed) {
            ClientLoops.release(loop);
            throw tokenSupplierFailed;
        }
    }

    private static void awaitThreads(CompletableFuture<?> closed, CompletableFuture<Void> released) {
        try {
            if (NettyLoop.prepareToBlock()) {
                closed.get(1, TimeUnit.SECONDS);
                released.get(Farewell.LIMIT.toSeconds() + 1, TimeUnit.SECONDS);
                ClientLoops.awaitEndIfUnused();
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException heldUp) {
            // The threads end without being waited for.
        }
    }

    private static SSLContext tlsContext(@Nullable Path trustedCertificates) {
        try {
            return trustedCertificates == null ? SSLContext.getDefault() : Tls.trusting(trustedCertificates);
        } catch (NoSuchAlgorithmException broken) {
            throw new HawserException("This JVM cannot set up TLS. Check its javax.net.ssl settings.", broken);
        }
    }
}
