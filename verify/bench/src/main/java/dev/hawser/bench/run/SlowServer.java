package dev.hawser.bench.run;

import dev.hawser.bench.driver.Relay;
import dev.hawser.launch.FreePorts;
import dev.hawser.launch.ServerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A local store that has been put behind a relay, so that all it sends can be delayed without privileges. */
final class SlowServer {
    private static final Duration DELAY = Duration.ofMillis(10);

    private final Relay relay = new Relay();

    /** Restarts a server. It keeps its address, where the relay now listens, and reaches the others through the relay. */
    SlowServer(ServerProcess server, List<ServerProcess> all) {
        server.stop();
        String hidden = FreePorts.nextAddress();
        relay.listenAt(server.address(), hidden, Relay.Late.ANSWERS);
        Path config = server.logFile().resolveSibling("hawser.toml");
        try {
            List<String> settings = new ArrayList<>(Files.readAllLines(config));
            settings.removeIf(setting -> setting.startsWith("listen = "));
            settings.add("listen = '" + hidden + "'");
            settings.add("advertise = '" + server.address() + "'");
            for (ServerProcess other : all) {
                if (other.id() != server.id()) {
                    String route = relay.listenFor(other.address(), Relay.Late.REQUESTS);
                    settings.add("routes." + other.id() + " = '" + route + "'");
                }
            }
            Files.write(config, settings);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        server.start();
        server.awaitReady();
    }

    void slowDown() {
        relay.delayBy(DELAY);
    }

    void restore() {
        relay.delayBy(Duration.ZERO);
    }
}
