package dev.hawser.cli.recover;

import dev.hawser.replication.offline.Archive;
import dev.hawser.replication.world.FileDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files that a step has open for reading. */
final class InputFiles implements Closeable {
    private final List<Archive> opened = new ArrayList<>();

    Archive open(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            throw new IllegalArgumentException(path + " is a folder. Give the file that the step before has written.");
        } else if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
            throw new IllegalArgumentException("Cannot read " + path + ".");
        }
        var archive = new Archive(path.toString(), FileDisk.openToRead(path));
        opened.add(archive);
        return archive;
    }

    @Override
    public void close() throws IOException {
        for (Archive archive : opened) {
            archive.file().close();
        }
    }
}
