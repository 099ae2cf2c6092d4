package dev.hawser.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.host.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ComposeTest {
    private static final Path COMPOSE = Path.of("compose/compose.yaml");

    @Test
    void eachServerAcceptsItsSettingsAndIsWhereTheSeedsSay() throws IOException {
        List<ServerConfig> servers = Pattern.compile("command: server .* --id (\\d) --set advertise=(\\S+)")
                .matcher(Files.readString(COMPOSE))
                .results()
                .map(flags -> ServerConfig.load(
                        Path.of("compose/hawser.toml"), Map.of("id", flags.group(1), "advertise", flags.group(2))))
                .toList();

        assertThat(servers)
                .hasSize(3)
                .allSatisfy(server -> assertThat(server.seeds()).containsEntry(server.id(), server.advertise()));
    }
}
