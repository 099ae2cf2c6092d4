package dev.hawser.cli.saved;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.launch.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every folder is sealed as its old server left it, so the recovery reads the old formats by itself. */
@Timeout(600)
class RecoveryOfSavedFoldersTest {
    @ParameterizedTest
    @MethodSource("setsWithWorkUnderWay")
    void aRecoveryFindsEverythingToo(Path set, @TempDir Path folder) throws Exception {
        try (var saved = SavedCluster.unpack(set, folder)) {
            Path recovered = folder.resolve("recovered");
            List<Object> build = new ArrayList<>(List.of("recover", "build", "--out", recovered));
            for (ServerProcess server : saved.cluster().servers()) {
                Path sealed = folder.resolve(server.id() + ".sealed");
                hawser("recover", "seal", "--config", saved.cluster().folder().configFile(server.id()), sealed)
                        .succeeded();
                build.add(sealed);
            }
            assertThat(hawser(build.toArray()).succeeded()).contains("Nothing is lost.");
            for (ServerProcess server : saved.cluster().servers()) {
                hawser(
                                "recover",
                                "install",
                                "--config",
                                saved.cluster().folder().configFile(server.id()),
                                recovered)
                        .succeeded();
            }
            var clients = new Clients(saved.cluster());
            var check = new SavedDataCheck(saved.expected());
            saved.cluster().startAll();
            check.findEverything(clients, saved.expected());
            check.findHistory(clients, saved.expected());
            check.commitMore(clients, saved.expected());
        }
    }

    static List<Path> setsWithWorkUnderWay() throws IOException {
        return SavedFoldersTest.sets().stream()
                .filter(set -> set.getFileName().toString().matches("(in-doubt|moving).*"))
                .toList();
    }
}
