package dev.hawser.cli.recover;

import dev.hawser.replication.offline.Archive;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** A file that gets its name only once it is whole. Only its user can read it, as it has all the data and the cluster's secret. */
final class OutputFile implements Closeable {
    private final Path path;
    private final Path unfinished;
    private final Disk.File file;

    OutputFile(Path path) throws IOException {
        check(path);
        this.path = path;
        unfinished = path.resolveSibling(path.getFileName() + ".writing");
        Files.deleteIfExists(unfinished);
        file = FileDisk.openToWrite(unfinished);
    }

    /** Refuses a name under which no new file can be made. */
    static void check(Path path) {
        if (Files.exists(path)) {
            throw new IllegalArgumentException(
                    path + " exists, and a recovery never overwrites a file. If this step has just written it,"
                            + " it is whole: go on with the next. Otherwise choose another name.");
        }
        if (!Files.isDirectory(folderOf(path)) || !Files.isWritable(folderOf(path))) {
            throw new IllegalArgumentException("Cannot write to the folder " + folderOf(path) + ".");
        }
    }

    static Path folderOf(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    Archive archive() {
        return new Archive(path.toString(), file);
    }

    void publish() throws IOException {
        Files.move(unfinished, path);
        FileDisk.sync(folderOf(path));
    }

    @Override
    public void close() throws IOException {
        file.close();
        Files.deleteIfExists(unfinished);
    }
}
