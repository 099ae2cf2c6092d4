package dev.hawser.cli.saved;

import dev.hawser.launch.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts today's servers on the data folders of earlier builds, each on its own, after all of those were killed under load. */
@Timeout(600)
class SavedFoldersTest {
    static List<Path> sets() throws IOException {
        return SavedCluster.files(Expected.ARCHIVE);
    }

    @ParameterizedTest
    @MethodSource("sets")
    void everythingIsFoundAndTheClusterGoesOn(Path set, @TempDir Path folder) throws Exception {
        try (var saved = SavedCluster.unpack(set, folder)) {
            Expected expected = saved.expected();
            var clients = new Clients(saved.cluster());
            var check = new SavedDataCheck(expected);

            saved.cluster().startAll();
            check.findEverything(clients, expected);
            check.findHistory(clients, expected);
            check.commitMore(clients, expected);

            saved.cluster().servers().forEach(ServerProcess::kill);
            saved.cluster().startAll();
            check.findEverything(clients, expected);
            check.findHistory(clients, expected);

            clients.merge();
            check.expectOneGroup();
            check.findEverything(clients, expected);
            check.findHistory(clients, expected);
        }
    }
}
