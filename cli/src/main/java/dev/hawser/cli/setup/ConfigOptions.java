package dev.hawser.cli.setup;

import dev.hawser.server.host.config.ServerConfig;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A server's configuration file, and the flags that override it. */
public final class ConfigOptions {
    @Option(names = "--config", paramLabel = "FILE", description = "The TOML file; see docs/configuration.md.")
    private @Nullable Path file;

    @Option(names = "--id", paramLabel = "ID", description = "This server's number.")
    private @Nullable String id;

    @Option(names = "--listen", paramLabel = "ADDRESS", description = "The host:port for clients and other servers.")
    private @Nullable String listen;

    @Option(names = "--data", paramLabel = "FOLDER", description = "The data folder.")
    private @Nullable String data;

    @Option(names = "--seed", paramLabel = "ID=ADDRESS", split = ",", description = "Other servers of the cluster.")
    private @Nullable Map<Integer, String> seeds;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Any setting, such as log.level=debug.")
    private @Nullable Map<String, String> settings;

    public ServerConfig load() {
        Map<String, String> overrides = new HashMap<>(Objects.requireNonNullElse(settings, Map.of()));
        Optional.ofNullable(id).ifPresent(value -> overrides.put("id", value));
        Optional.ofNullable(listen).ifPresent(value -> overrides.put("listen", value));
        Optional.ofNullable(data).ifPresent(value -> overrides.put("data", value));
        if (seeds != null) {
            seeds.forEach((seed, address) -> overrides.put("seeds." + seed, address));
        }
        return ServerConfig.load(file, overrides);
    }
}
