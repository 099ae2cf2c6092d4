package dev.hawser.server.host;

import dev.hawser.server.host.config.ServerConfig;
import java.nio.file.Path;
import java.util.Map;

/** The server process. Its one argument is its configuration file. */
public final class ServerMain {
    private ServerMain() {}

    public static void main(String[] arguments) {
        Logging.configure(ServerConfig.load(Path.of(arguments[0]), Map.of()).logLevel());
    }
}
