package dev.hawser.cli.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.cli.backup.RestoreCommand;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class SavedBackupsTest {
    static List<Path> backups() throws IOException {
        return Stream.concat(
                        SavedCluster.files("sample.backup").stream(),
                        SavedCluster.files(SaveBackup.CONTINUOUS).stream())
                .toList();
    }

    @ParameterizedTest
    @MethodSource("backups")
    void everythingIsRestored(Path backup) throws IOException {
        var expected = Json.read(Files.readString(SaveBackup.contentsOf(backup)), SaveBackup.Contents.class);
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            assertThat(new CommandLine(new RestoreCommand()).execute("-c", cluster.addresses(), backup.toString()))
                    .isZero();

            Hawser hawser = cluster.connect();
            assertThat(Sample.contents(hawser, hawser.list(""))).isEqualTo(expected.shares());
            assertThat(Json.read(hawser.admin("indexes", "{}"), IndexDefinition.Listing.class)
                            .indexes())
                    .isEqualTo(Objects.requireNonNullElse(expected.indexes(), List.of()));
            assertThat(new Sample(hawser, SaveBackup.SAMPLE).boxInTheSlot(hawser.snapshot()))
                    .isEqualTo(Sample.box("a"));
        }
    }
}
