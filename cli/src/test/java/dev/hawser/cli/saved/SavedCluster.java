package dev.hawser.cli.saved;

import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.Folders;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.admin.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;

/** A saved set of data folders, unpacked for today's servers, none of which has started. */
record SavedCluster(LocalCluster cluster, Expected expected) implements AutoCloseable {
    private static final Path SAVED = Path.of("src/test/saved");
    private static final String EXTENT = "log-extent";
    private static final int BIRTH_OFFSET = 2 * Long.BYTES;
    private static final int CHECKSUM_OFFSET = 3 * Long.BYTES;

    static List<Path> files(String ending) throws IOException {
        try (Stream<Path> files = Files.walk(SAVED)) {
            return files.filter(file -> file.toString().endsWith(ending))
                    .sorted()
                    .toList();
        }
    }

    static SavedCluster unpack(Path archive, Path folder) throws IOException {
        Path zip = folder.resolve("saved.zip");
        try (var in = new GZIPInputStream(Files.newInputStream(archive))) {
            Files.copy(in, zip);
        }
        try (FileSystem saved = FileSystems.newFileSystem(zip)) {
            var expected = Json.read(Files.readString(saved.getPath(Expected.FILE)), Expected.class);
            var plan = ClusterPlan.servers(expected.stores())
                    .gateways(expected.gateways())
                    // The saved history must not expire as the files grow old.
                    .setting("history.seconds", String.valueOf(Integer.MAX_VALUE))
                    .jvmOptions("-Xmx1g", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
            var cluster = LocalCluster.create(folder, expected.secured() ? plan.secured() : plan);
            for (ServerProcess server : cluster.servers()) {
                Folders.delete(server.dataFolder());
                try (FileDisk disk = FileDisk.lock(server.dataFolder());
                        Stream<Path> files = Files.list(saved.getPath("server-" + server.id(), "data"))) {
                    for (Path file :
                            files.filter(each -> !each.endsWith("lock")).toList()) {
                        Files.copy(
                                file,
                                server.dataFolder().resolve(file.getFileName().toString()));
                    }
                    if (server.isStore()) {
                        recordBirth(server.dataFolder().resolve(EXTENT), disk.birthMillis(EXTENT));
                    }
                }
                routeToPresentAddresses(server, cluster);
            }
            return new SavedCluster(cluster, expected);
        }
    }

    /** A server rightly distrusts a folder that was copied, and these must pass for the folders that the old servers left. */
    private static void recordBirth(Path extent, long birthMillis) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(extent)).putLong(BIRTH_OFFSET, birthMillis);
        var checksum = new CRC32C();
        checksum.update(bytes.array(), 0, CHECKSUM_OFFSET);
        Files.write(
                extent, bytes.putInt(CHECKSUM_OFFSET, (int) checksum.getValue()).array());
    }

    /** The saved directory lists ports that anybody may have by now, and a route wins over that. */
    private static void routeToPresentAddresses(ServerProcess server, LocalCluster cluster) throws IOException {
        List<String> routes = cluster.servers().stream()
                .filter(other -> other.id() != server.id())
                .map(other -> "routes.%d = '%s'".formatted(other.id(), other.address()))
                .toList();
        Files.write(cluster.folder().configFile(server.id()), routes, StandardOpenOption.APPEND);
    }

    @Override
    public void close() {
        cluster.close();
    }
}
