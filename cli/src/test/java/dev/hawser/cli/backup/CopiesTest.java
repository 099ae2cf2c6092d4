package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.client.backup.Spool;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiesTest {
    private static final IndexDefinition NUMBERS = new IndexDefinition("numbers", "yard/*", "slots", "number", true);

    @Test
    void aBackupHasTheIndexesOfItsMoment(@TempDir Path folder) throws IOException {
        try (var cluster = TestCluster.start(1);
                var scratch = new ScratchFile(folder)) {
            Hawser hawser = cluster.connect();
            hawser.create("copied");
            hawser.admin("create-index", Json.write(NUMBERS));
            Spool spool = scratch.newSpool(share -> {
                if (share.equals("copied")) {
                    hawser.create("rolled");
                } else if (share.equals("rolled")) {
                    // The copy meets this share only once it has chosen its moment.
                    hawser.create("late");
                    hawser.admin("drop-index", Json.write(NUMBERS));
                }
                return true;
            });

            Manifest backup = Copies.backUp(spool, hawser, folder.resolve("port.backup"), Duration.ofMinutes(1));

            assertThat(Copies.indexesIn(hawser)).isEmpty();
            assertThat(backup.indexes()).isEqualTo(backup.shares().contains("late") ? List.of() : List.of(NUMBERS));
        }
    }
}
