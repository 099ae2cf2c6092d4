package dev.hawser.server.host.imports;

import dev.hawser.client.HawserClient;
import dev.hawser.net.NettyLoop;
import dev.hawser.server.Server;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.group.AbandonedImports;
import dev.hawser.server.directory.group.SignsOfLife;
import dev.hawser.server.host.http.InnerDialer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the imports that were abandoned while their shares were pinned, which {@link AbandonedImports} must leave alone. That takes
 * transactions, so each gateway does it with a client of its own. Time only says when: {@link LeftImport} is safe at any moment.
 */
public final class ImportSettler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ImportSettler.class);
    private static final int PERIOD_SECONDS = 5;

    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("hawser-imports", true));
    private final SignsOfLife signs = new SignsOfLife();
    private final Supplier<@Nullable Directory> directory;
    private final Supplier<HawserClient> connector;

    /** The first supplier gives null while the gateway does not serve, as it would then miss signs of life. */
    ImportSettler(Supplier<@Nullable Directory> directory, Supplier<HawserClient> connector) {
        this.directory = directory;
        this.connector = connector;
    }

    /** Takes a gateway, and a token with which it has every right. */
    public static ImportSettler start(Server server, String token) {
        var settler = new ImportSettler(() -> server.isServing() ? copyOf(server) : null, () -> connect(server, token));
        var unused = settler.thread.scheduleWithFixedDelay(
                () -> settler.tick(TimeUnit.NANOSECONDS.toMicros(System.nanoTime())),
                PERIOD_SECONDS,
                PERIOD_SECONDS,
                TimeUnit.SECONDS);
        return settler;
    }

    private static @Nullable Directory copyOf(Server server) {
        var copy = new CompletableFuture<Directory>();
        server.catalog().read(false, server.lanes().get(0), Answer.of(copy::complete, problem -> {}));
        return copy.getNow(null);
    }

    private static HawserClient connect(Server server, String token) {
        return InnerDialer.connect(
                server.lanes().get(0),
                link -> server.accept(0, link),
                "this server",
                token,
                () -> {},
                NettyLoop::prepareToBlock);
    }

    /** A recovery may have lost a commit that applications have seen, so an operator decides on the shares of an earlier cluster. */
    synchronized void tick(long nowMicros) {
        Directory known = directory.get();
        if (known == null) {
            signs.forget();
            return;
        }
        signs.findSilent(known.shares(), share -> share.isPinned() && !known.hasInherited(share), nowMicros)
                .keySet()
                .forEach(this::settle);
    }

    private void settle(long filler) {
        try (HawserClient hawser = connector.get()) {
            hawser.connected().get(1, TimeUnit.MINUTES);
            switch (new LeftImport(hawser, filler).settle()) {
                case WHOLE -> LOG.info("An abandoned import had committed, so its new shares have been opened");
                case GIVEN_UP ->
                    LOG.info("An abandoned import had not committed, so its new shares have been discarded");
                case UNKNOWN -> LOG.debug("The notes of an abandoned import do not tell whether it has committed");
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } catch (Exception failure) {
            LOG.info("An abandoned import cannot be ended now, which is tried again later: {}", failure.toString());
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
