package dev.hawser.server.recovery;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.offline.Archive;
import java.io.IOException;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A file of a recovery holds logs and checkpoints, so it names the data folder's format, and an earlier release refuses it. */
enum FileKind {
    SEALED("sealed data folder of Hawser", 1),
    RECOVERED("recovered cluster of Hawser", 2);

    private final String title;

    /** Before release 0.7.0 the files had numbers of their own, which are all lower than any that a folder then had. */
    private final int oldestFormat;

    FileKind(String title, int oldestFormat) {
        this.title = title;
        this.oldestFormat = oldestFormat;
    }

    Archive.Writer begin(Archive archive) throws IOException {
        return archive.begin(inFormat(Versions.CLUSTER.newest()));
    }

    <T> T readManifest(Archive archive, Function<ByteReader, T> decoder) throws IOException {
        int newest = Versions.CLUSTER.newest();
        return archive.readManifest(
                inFormat(newest),
                decoder,
                IntStream.range(oldestFormat, newest).mapToObj(this::inFormat).toArray(String[]::new));
    }

    private String inFormat(int format) {
        return title + ", format " + format;
    }
}
