package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.checker.history.ListId;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.directory.copy.DirectoryFile;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers start on folders that are marked with another format. {@code SavedFoldersTest} has those that other releases really wrote. */
class OlderFolderTest {
    private static final int OLDER = 5;
    private static final List<String> COPIES = List.of("directory.a", "directory.b");

    private final Scenario story = new Scenario(3, 3, 2);

    /** Raising the format takes 11 changes to the disk, and the later ones here belong to the log. */
    static IntStream changes() {
        return IntStream.range(0, 16);
    }

    @ParameterizedTest
    @MethodSource("changes")
    void thePowerFailsAtAnyStepOfTheFirstStart(int changesBefore) throws IOException {
        List<ListId> lists = story.newLists(story.shares);
        story.append(story.connect(), lists);
        story.cluster.servers().forEach(SimulatedServer::cutPower);

        for (SimulatedServer server : story.cluster.servers()) {
            Disk disk = diskOf(server);
            mark(disk, OLDER);
            Map<String, ByteBuffer> before = filesBesideTheDirectory(disk);
            server.disk().setTrap(changesBefore, server::cutPower);
            server.start();
            story.cluster.await(() -> !server.isUp(), 5_000_000, () -> "the power fails");

            // The older release opens the folder only if both copies have its format.
            if (formatsOn(disk).equals(List.of(OLDER, OLDER))) {
                assertThat(filesBesideTheDirectory(disk)).isEqualTo(before);
            }
        }

        story.cluster.servers().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
        SimulatedClient reader = story.connect();
        assertThat(lists).allMatch(list -> story.length(reader, list) == 1);
        for (SimulatedServer server : story.cluster.servers()) {
            assertThat(formatsOn(diskOf(server))).allMatch(format -> format > OLDER);
        }
        story.recoverAndJudge();
    }

    @ParameterizedTest
    @ValueSource(ints = {OLDER - 1, 1_000})
    void aFormatThatIsTooOldOrTooNewIsRefused(int format) throws IOException {
        SimulatedServer server = story.cluster.server(1);
        server.kill();
        Disk disk = diskOf(server);
        mark(disk, format);

        assertThatThrownBy(new DirectoryFile(disk)::load).hasMessageContainingAll("has format " + format, "Upgrading");
    }

    private Disk diskOf(SimulatedServer server) {
        return server.disk().mount(new SimulatedProcess(story.cluster.timeline(), new Dice(1), "operator", 1));
    }

    private static void mark(Disk disk, int format) throws IOException {
        for (String name : COPIES) {
            ByteBuffer bytes = read(disk, name).putInt(4, format);
            var checksum = new CRC32C();
            checksum.update(bytes.slice(4, 4));
            checksum.update(bytes.slice(12, bytes.capacity() - 12));
            try (Disk.File file = disk.open(name)) {
                file.write(0, bytes.putInt(8, (int) checksum.getValue()));
                file.sync();
            }
        }
    }

    private static List<Integer> formatsOn(Disk disk) throws IOException {
        return List.of(
                read(disk, COPIES.get(0)).getInt(4), read(disk, COPIES.get(1)).getInt(4));
    }

    private static Map<String, ByteBuffer> filesBesideTheDirectory(Disk disk) throws IOException {
        Map<String, ByteBuffer> files = new TreeMap<>();
        for (String name : disk.list()) {
            if (!name.startsWith("directory.")) {
                files.put(name, read(disk, name));
            }
        }
        return files;
    }

    private static ByteBuffer read(Disk disk, String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
            file.read(0, bytes);
            return bytes.rewind();
        }
    }
}
