package dev.hawser.launch;

import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.host.Founder;
import dev.hawser.server.host.config.ServerConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A local cluster's files: {@code server-N/} with {@code hawser.toml}, {@code data/} and {@code server.log} for each
 * server, and {@code security/} if it is secured. They are all that is needed to start it again.
 */
public record ClusterFolder(Path path) {
    /** Writes the configurations, and founds the cluster in its servers' data folders. */
    public static ClusterFolder create(Path path, ClusterPlan plan) {
        var folder = new ClusterFolder(path.toAbsolutePath());
        if (Files.exists(folder.serverFolder(1)) || folder.security().isPresent()) {
            throw new IllegalArgumentException(path + " already holds a cluster, or part of one. Name another folder.");
        }
        try {
            folder.fill(plan);
            return folder;
        } catch (RuntimeException failure) {
            folder.delete();
            throw failure;
        }
    }

    private void fill(ClusterPlan plan) {
        if (plan.secured) {
            TrialSecurity.create(securityFolder(), List.of());
        }
        Map<Integer, String> addresses = new TreeMap<>();
        for (int id = 1; id <= plan.servers + plan.gateways + plan.spares; id++) {
            addresses.put(
                    id, plan.firstPort == 0 ? FreePorts.nextAddress() : FreePorts.loopback(plan.firstPort + id - 1));
        }
        Map<Integer, String> zones = new TreeMap<>();
        for (int id : addresses.keySet()) {
            writeConfig(id, plan, addresses, id <= plan.servers || id > plan.servers + plan.gateways);
            zones.put(id, plan.zoneOf(id));
        }
        Founder.found(config(1), plan.replicas, plan.groups, plan.placement, zones, plan.forRestore);
    }

    /** Deletes the cluster's own files, and leaves whatever else the folder holds. */
    public void delete() {
        ids().forEach(id -> Folders.delete(serverFolder(id)));
        Folders.delete(securityFolder());
    }

    /** Returns the ids of the servers that have a configuration, in order. */
    public List<Integer> ids() {
        return IntStream.iterate(1, id -> Files.exists(configFile(id)), id -> id + 1)
                .boxed()
                .toList();
    }

    public Path serverFolder(int id) {
        return path.resolve("server-" + id);
    }

    public Path configFile(int id) {
        return serverFolder(id).resolve("hawser.toml");
    }

    public ServerConfig config(int id) {
        return ServerConfig.load(configFile(id), Map.of());
    }

    /** Returns where clients should connect: the separate gateways if there are any, and else every server. */
    public List<String> clientAddresses() {
        List<ServerConfig> configs = ids().stream().map(this::config).toList();
        boolean separate = configs.stream().anyMatch(config -> !config.store());
        return configs.stream()
                .filter(config -> config.gateway() && config.store() != separate)
                .map(ServerConfig::advertise)
                .toList();
    }

    /** Returns the certificates and the token signer of a secured cluster. */
    public Optional<TrialSecurity> security() {
        return Optional.of(securityFolder()).filter(Files::exists).map(TrialSecurity::new);
    }

    /** Writes the configuration of one more store server, with an empty disk, and returns its id. */
    public int addServer(ClusterPlan plan) {
        Map<Integer, String> addresses = new TreeMap<>();
        ids().forEach(id -> addresses.put(id, config(id).advertise()));
        int id = addresses.size() + 1;
        addresses.put(id, FreePorts.nextAddress());
        writeConfig(id, plan, addresses, true);
        return id;
    }

    private Path securityFolder() {
        return path.resolve("security");
    }

    private void writeConfig(int id, ClusterPlan plan, Map<Integer, String> addresses, boolean store) {
        Map<String, String> settings = new LinkedHashMap<>();
        settings.put("id", Integer.toString(id));
        settings.put("listen", Objects.requireNonNull(addresses.get(id)));
        settings.put("data", "data");
        settings.put("roles", store ? "store,gateway" : "gateway");
        if (plan.zones > 0) {
            settings.put("zone", plan.zoneOf(id));
        }
        settings.put("monitor.listen", FreePorts.nextAddress());
        addresses.forEach((other, address) -> {
            if (other <= plan.servers) {
                settings.put("seeds." + other, address);
            }
            String route = other == id ? address : plan.router.route(id, other, address);
            if (!route.equals(address)) {
                settings.put("routes." + other, route);
            }
        });
        security().ifPresent(security -> settings.putAll(security.serverSettings()));
        settings.putAll(plan.settings);
        try {
            if (!FileDisk.keepsBirths(Files.createDirectories(serverFolder(id)))) {
                // A cluster for trials and tests must start on any machine.
                settings.putIfAbsent(ServerConfig.UNDETECTED_COPIES, "true");
            }
            Files.write(
                    configFile(id),
                    settings.entrySet().stream().map(ClusterFolder::toToml).toList());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static String toToml(Map.Entry<String, String> setting) {
        String value = setting.getValue();
        boolean bare =
                value.matches("0|[1-9]\\d*|true|false") && !setting.getKey().equals("zone");
        return setting.getKey() + " = " + (bare ? value : "'" + value + "'");
    }
}
