package dev.hawser.server.host;

import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.config.StartupException;
import dev.hawser.server.host.warmup.WarmUp;
import java.io.PrintStream;
import java.nio.file.Path;
import java.security.Security;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server process. */
public final class ServerMain {
    /** The exit status after a mistake that a restart does not mend. */
    public static final int WRONG_CONFIGURATION = 78;

    /** The exit status if something that the server needs is missing, and may yet come. */
    public static final int TRY_AGAIN = 75;

    /** Set to {@code false}, it saves a second or two of processor time at the start, and the shadow's under load, which suits tests. */
    public static final String WARM_UP_PROPERTY = "hawser.warmUp";

    private static final int FAILED = 70;

    private ServerMain() {}

    /** Runs the server whose configuration file is the one argument. */
    public static void main(String[] arguments) throws InterruptedException {
        try {
            run(ServerConfig.load(Path.of(arguments[0]), Map.of()));
        } catch (StartupException mistake) {
            System.err.println(mistake.getMessage());
            System.exit(exitStatusAfter(mistake));
        }
    }

    public static int exitStatusAfter(StartupException failure) {
        return failure.mayPass() ? TRY_AGAIN : WRONG_CONFIGURATION;
    }

    /** Runs a server until the process is told to end, and never returns. */
    public static void run(ServerConfig config) throws InterruptedException {
        PrintStream real = System.err;
        var errors = new QueuedErrors(real);
        System.setErr(errors.stream());
        try {
            run(config, errors);
        } finally {
            errors.drain();
            System.setErr(real);
        }
    }

    private static void run(ServerConfig config, QueuedErrors errors) throws InterruptedException {
        Logging.configure(config.logLevel());
        resolveNamesAfresh();
        Logger log = LoggerFactory.getLogger(ServerMain.class);
        if (warmsUp()) {
            startWarmUp(log);
        }
        // State that broke a rule must not be saved or sent, so there is no orderly stop after a failure.
        Consumer<Throwable> halt = failure -> {
            boolean mistake = failure instanceof StartupException;
            try {
                if (mistake) {
                    log.error(failure.getMessage());
                } else {
                    log.error("Server {} halts, and the others carry on without it", config.id(), failure);
                }
                errors.drain();
            } finally {
                Runtime.getRuntime().halt(mistake ? WRONG_CONFIGURATION : FAILED);
            }
        };
        HostedServer server = HostedServer.start(config, halt);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> halt.accept(failure));
        Runnable stop = () -> {
            server.stop();
            errors.drain();
        };
        Runtime.getRuntime().addShutdownHook(new Thread(stop, "hawser-stop"));
        log.info(
                "Server {} listens on {} {} security, with its data in {} and a heap of {} MiB",
                config.id(),
                config.listen(),
                config.security() == null ? "without" : "with",
                config.data(),
                Runtime.getRuntime().maxMemory() >> 20);
        Thread.currentThread().join();
    }

    /**
     * A server in a container comes back with a new IP address, and the JVM would go on dialling the old one for 30 s. Names
     * are looked up only to dial, and off the loops, so there is little to cache.
     */
    private static void resolveNamesAfresh() {
        Security.setProperty("networkaddress.cache.ttl", "0");
        Security.setProperty("networkaddress.cache.negative.ttl", "0");
    }

    static boolean warmsUp() {
        return !"false".equals(System.getProperty(WARM_UP_PROPERTY));
    }

    private static void startWarmUp(Logger log) {
        var thread = new Thread(
                () -> {
                    try {
                        MutingLogProvider.muted(WarmUp::run);
                    } catch (Exception | AssertionError harmless) {
                        log.warn("The warm-up failed, so this server's first commits will be slow", harmless);
                    }
                },
                "warm-up");
        thread.setDaemon(true);
        thread.start();
    }
}
