package dev.hawser.server.host.config;

import dev.hawser.net.channel.Addresses;
import dev.hawser.server.directory.Member;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a server is told at start-up. docs/configuration.md describes each setting.
 *
 * @param advertise the address at which others reach this server
 * @param allowsUndetectedCopies whether the data folder may be where files have no times of birth
 * @param seeds servers to learn the directory from, by id
 * @param routes addresses that this server uses for others, whatever they advertise
 * @param monitor where metrics and health are served, if anywhere
 */
public record ServerConfig(
        int id,
        String listen,
        String advertise,
        Path data,
        boolean allowsUndetectedCopies,
        boolean store,
        boolean gateway,
        String zone,
        Map<Integer, String> seeds,
        Map<Integer, String> routes,
        Memory memory,
        int storeThreads,
        int gatewayThreads,
        int maxConnections,
        @Nullable String monitor,
        String logLevel,
        Tuning tuning,
        @Nullable SecurityConfig security) {
    public static final String DEFAULT_ADDRESS = "127.0.0.1:7400";

    public static final int MAX_ID = 32_767;

    // Off by default, as an old copy of a data folder then passes for the folder itself, which can lose confirmed
    // commits. It lets a server run on NFS and the like. Turn it on only if no folder is ever copied back
    // (journal/bugs/an-old-copy-passes-without-times-of-birth.md).
    public static final String UNDETECTED_COPIES = "allow-undetected-copies";

    private static final int MAX_THREADS = 64;
    // Off by default, as it lets anyone on the network read and change everything. It spares an operator the
    // certificates and the cost of TLS, which in one run was a tenth of the servers' processor time and 1 to 2 ms at
    // the median (journal/runs/0.2.0/cost-of-tls.md). Turn it on only for a trial, or on a network that only trusted
    // programs can reach.
    private static final String OPEN_NETWORK = "security.allow-unsecured-network";

    /**
     * Reads a configuration.
     *
     * @param overrides values by dotted key, which win over the file's
     * @throws StartupException naming every mistake
     */
    public static ServerConfig load(@Nullable Path file, Map<String, String> overrides) {
        var settings = new Settings(file, overrides);
        settings.require("id", "give each server a number of its own, such as id = 1");
        settings.require("data", "name this server's data folder, such as data = \"/var/lib/hawser\"");
        List<String> roles = settings.choices("roles", List.of("store", "gateway"));
        String listen = settings.address("listen").orElse(DEFAULT_ADDRESS);
        int cores = Runtime.getRuntime().availableProcessors();
        // Replicas that share a thread wait for each other's batches. Lanes are fewer, as each sends its own packets.
        int storeThreads = Math.min(8, cores);
        int gatewayThreads = Math.max(1, Math.min(4, cores / 4));
        int maxConnections = settings.number(
                "limits.connections",
                1,
                1_000_000,
                Tuning.connectionsThatFit(Runtime.getRuntime().maxMemory()));
        var config = new ServerConfig(
                settings.number("id", 1, MAX_ID, 1),
                listen,
                settings.address("advertise").orElse(listen),
                settings.path("data").orElse(Path.of("")),
                settings.flag(UNDETECTED_COPIES),
                roles.contains("store"),
                roles.contains("gateway"),
                settings.text("zone").orElse(""),
                settings.addressesById("seeds"),
                settings.addressesById("routes"),
                Memory.from(settings, Memory.machineMib(), !isLoopback(listen)),
                settings.number("threads.store", 1, MAX_THREADS, storeThreads),
                settings.number("threads.gateway", 1, MAX_THREADS, gatewayThreads),
                maxConnections,
                // Off by default, as it opens a second port that asks for no token. It gains metrics and the probes of
                // health and readiness; neither that gain nor its cost was measured. Turn it on in production, on a
                // network that you trust (journal/decisions/host/seeing-a-slow-server.md).
                settings.address("monitor.listen").orElse(null),
                settings.choice("log.level", "info", List.of("error", "warn", "info", "debug", "trace")),
                Tuning.from(settings, maxConnections),
                SecurityConfig.isWanted(settings) ? SecurityConfig.from(settings) : null);
        config.checkExposure(settings);
        settings.finish();
        return config;
    }

    /** Refuses a store's data folder in which an old copy could not be told from the folder itself, unless that is allowed. */
    public void requireDetectableCopies(boolean keepsBirths) {
        if (store && !keepsBirths && !allowsUndetectedCopies) {
            throw new StartupException(
                    ("the files in %s have no times of birth, so an old copy of this folder would pass for the folder itself, and"
                                    + " confirmed commits could be lost. Use a local file system and a current JDK. Or set %s = true, and never copy a"
                                    + " data folder back")
                            .formatted(data, UNDETECTED_COPIES));
        }
    }

    /** Returns this server as the directory lists it. */
    public Member member() {
        return new Member(id, advertise, store, gateway, zone);
    }

    private static boolean isLoopback(String address) {
        InetAddress bound = new InetSocketAddress(Addresses.parse(address).getHostString(), 0).getAddress();
        return bound != null && bound.isLoopbackAddress();
    }

    private void checkExposure(Settings settings) {
        boolean mayBeOpen = settings.flag(OPEN_NETWORK);
        try {
            InetAddress bound = InetAddress.getByName(Addresses.parse(listen).getHostString());
            if (!bound.isLoopbackAddress() && security == null && !mayBeOpen) {
                settings.reject(
                        "listen",
                        "would let anyone on the network read and change everything. Set up [security]"
                                + " (docs/security.md), or set " + OPEN_NETWORK + " = true");
            }
            if (bound.isAnyLocalAddress() && !settings.has("advertise")) {
                settings.reject("advertise", "is missing: others cannot reach this server at " + listen);
            }
        } catch (UnknownHostException unknown) {
            settings.finish();
            throw StartupException.ofSurroundings(
                    "'listen' names an unknown host: " + unknown.getMessage()
                            + ". Correct it, or start again once the name resolves.",
                    unknown);
        }
    }
}
