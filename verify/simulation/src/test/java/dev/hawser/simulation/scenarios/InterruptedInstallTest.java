package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.replication.world.Disk;
import dev.hawser.server.directory.copy.FolderLabel;
import dev.hawser.server.recovery.RecoveredCluster;
import dev.hawser.server.store.history.HistorySettings;
import dev.hawser.simulation.cluster.SimulatedRecovery;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedProcess;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The history that stays in a folder is chosen for one build, so only that build can finish what it has begun. */
class InterruptedInstallTest {
    private final Scenario story = new Scenario(3, 3, 1);
    private final SimulatedRecovery recovery = new SimulatedRecovery(story.cluster, new Dice(1));
    private final List<SimulatedServer> servers = story.cluster.servers();

    @ParameterizedTest
    @CsvSource({"0, 8, 1", "1, 8, 1", "1000, 8, 1", "0, 7, 2", "1000, 7, 2"})
    void neitherAnotherBuildNorAnotherServerTakesItOver(int movedFiles, long otherBuild, int otherServer)
            throws IOException {
        story.append(story.connect(), story.newLists(story.shares));
        servers.forEach(recovery::seal);
        RecoveredCluster first = build(7);
        RecoveredCluster other = build(otherBuild);
        Disk disk =
                servers.get(0).disk().mount(new SimulatedProcess(story.cluster.timeline(), new Dice(1), "operator", 1));
        assertThatThrownBy(() -> first.install(disk, 1, HistorySettings.DEFAULT, (owner, names) -> {
                    delete(disk, names.stream().limit(movedFiles).toList());
                    throw new IOException("interrupted");
                }))
                .hasMessage("interrupted");
        List<String> left = List.copyOf(disk.list());
        RecoveredCluster.Attic attic = (owner, names) -> delete(disk, names);

        assertThatThrownBy(() -> other.install(disk, otherServer, HistorySettings.DEFAULT, attic))
                .hasMessageContaining("Nothing in it was changed");

        assertThat(disk.list()).containsExactlyInAnyOrderElementsOf(left);
        assertThat(first.install(disk, 1, HistorySettings.DEFAULT, attic)).isTrue();
        assertThat(FolderLabel.read(disk)).isEqualTo(new FolderLabel(7, 1));
    }

    private RecoveredCluster build(long cluster) throws IOException {
        var members = servers.stream().map(SimulatedServer::member).toList();
        return RecoveredCluster.open(Objects.requireNonNull(recovery.build())
                .write(cluster, members, 3)
                .archive());
    }

    private static void delete(Disk disk, List<String> names) throws IOException {
        for (String name : names) {
            disk.delete(name);
        }
    }
}
