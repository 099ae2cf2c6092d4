package dev.hawser.server.directory.copy;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.shares.IdRanges;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the directory on a disk. It is written twice, one file after the other, so that one damaged file does
 * not lose it. A file is replaced and never overwritten: clients choose the names in it, and so could give a mixture of
 * old and new bytes a checksum that matches.
 *
 * <pre>
 * "HWDR" | format (4 bytes) | CRC-32C of the rest (4) | the directory
 * </pre>
 *
 * <p>From version 11, each copy may have a second file with the changes since the first, its <em>base</em>, was written. The bases are
 * written anew once the changes have cost as many bytes as they do.
 *
 * <pre>
 * "HWDC" | format (4 bytes) | CRC-32C of the rest (4) | the base's CRC-32C (8) | the base's version (8) | an update
 * </pre>
 *
 * <p>The format is the cluster's version. It stands for the whole data folder, as this file is the first that a server reads. If this
 * release no longer writes that version, the format is the newest, so that no earlier release opens the folder.
 */
public final class DirectoryFile {

    private static final Logger LOG = LoggerFactory.getLogger(DirectoryFile.class);
    private static final List<String> NAMES = List.of("directory.a", "directory.b");
    private static final String UNFINISHED = "directory.writing";
    private static final String CHANGES = "-changes";
    private static final int MAGIC = 0x48574452;
    private static final int CHANGES_MAGIC = 0x48574443;

    /** An earlier release, which may open the folder until then, would overlook the changes. */
    private static final int FIRST_FORMAT_WITH_CHANGES = 11;

    /** Every later format has only added to this one, so its files are read as they are. */
    private static final int OLDEST_FORMAT = 5;

    private static final int HEADER_BYTES = 12;
    private static final int MAX_BYTES = 64 << 20;

    private final Disk disk;

    /** The server for which the folder has yet to be labelled, or 0. */
    private int unlabelledFor;

    private int oldestLoadedFormat = Integer.MAX_VALUE;

    /** The base that this has last written to both copies, if no save has failed since. */
    private @Nullable Base base;

    private long bytesSinceBase;

    /** What changes need to know of their base. It holds on to none of its shares. */
    private record Base(
            long cluster, Bookmark version, long revision, IdRanges deleted, int format, int checksum, int bytes) {
        boolean leadsTo(Directory next) {
            return next.cluster() == cluster
                    && format == formatOf(next)
                    && format >= FIRST_FORMAT_WITH_CHANGES
                    && !next.history().hasForgotten(version.index())
                    && next.history().holds(version);
        }
    }

    public DirectoryFile(Disk disk) {
        this.disk = disk;
    }

    /** Returns a file whose first save labels the folder, as a new server does not know its cluster before that. */
    public static DirectoryFile labellingFor(int server, Disk disk) {
        var file = new DirectoryFile(disk);
        file.unlabelledFor = server;
        return file;
    }

    /** Tells whether a copy was ever written here, whole or not. */
    public boolean exists() throws IOException {
        return disk.list().stream().anyMatch(NAMES::contains);
    }

    /** Returns the newest copy that is whole, or null if there is none. */
    public @Nullable Directory load() throws IOException {
        return load(Versions.CLUSTER.newest());
    }

    /** Does the same for a release that reads no format above this one. */
    public @Nullable Directory load(int newestFormat) throws IOException {
        Directory newest = null;
        List<String> present = disk.list();
        for (String name : NAMES) {
            Directory found =
                    present.contains(name) ? load(name, present.contains(name + CHANGES), newestFormat) : null;
            if (found != null && (newest == null || found.version() > newest.version())) {
                newest = found;
            }
        }
        return newest;
    }

    /** Tells whether {@link #load} has met the files of a release with whose servers this one cannot talk. */
    public boolean isFromOlderWire() {
        return Versions.CLUSTER.hasLeft(oldestLoadedFormat);
    }

    /**
     * Gives the folder its cluster's version, if {@link #load} has met an older one. It must come before any other write, so that an
     * older release refuses the folder and never misreads it. Each step replaces one whole file, so it can be interrupted and repeated.
     */
    public void raiseFormat(Directory loaded) throws IOException {
        if (oldestLoadedFormat < formatOf(loaded)) {
            save(loaded);
            LOG.info("The data folder now has format {}, which earlier releases cannot open", formatOf(loaded));
        }
    }

    public void save(Directory directory) throws IOException {
        if (unlabelledFor != 0) {
            new FolderLabel(directory.cluster(), unlabelledFor).claim(disk);
            unlabelledFor = 0;
        }

        Base before = base;
        base = null;
        if (before != null && before.leadsTo(directory)) {
            var body = new ByteWriter().writeLong(before.checksum).writeLong(before.version.index());
            ByteBuffer changes = framed(
                    CHANGES_MAGIC, directory, body.writeSlice(directory.encodeUpdate(before.revision, before.deleted)));
            bytesSinceBase += changes.capacity();
            if (bytesSinceBase <= before.bytes) {
                writeBoth(CHANGES, changes);
                base = before;
                return;
            }
        }
        var body = new ByteWriter();
        directory.write(body);
        ByteBuffer whole = framed(MAGIC, directory, body);
        writeBoth("", whole);
        for (String name : NAMES) {
            disk.delete(name + CHANGES);
        }
        Shares shares = directory.shares();
        base = new Base(
                directory.cluster(),
                directory.history().bookmark(),
                shares.revision(),
                shares.deleted(),
                formatOf(directory),
                whole.getInt(8),
                whole.capacity());
        bytesSinceBase = 0;
    }

    private static ByteBuffer framed(int magic, Directory directory, ByteWriter body) {
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + body.size());
        bytes.putInt(magic).putInt(formatOf(directory)).putInt(0).put(body.toArray());
        return bytes.putInt(8, checksum(bytes));
    }

    private void writeBoth(String suffix, ByteBuffer bytes) throws IOException {
        for (String name : NAMES) {
            try (Disk.File file = disk.open(UNFINISHED)) {
                file.write(0, bytes.rewind());
                file.truncate(bytes.capacity());
                file.sync();
            }
            disk.rename(UNFINISHED, name + suffix);
        }
        disk.syncFolder();
    }

    /** A copy whose changes are damaged counts as damaged, since its base alone would go back on what was saved. */
    private @Nullable Directory load(String name, boolean hasChanges, int newestFormat) throws IOException {
        ByteBuffer bytes = read(name, MAGIC, newestFormat);
        if (bytes == null) {
            return null;
        }
        Directory whole = Directory.read(bodyOf(bytes));
        oldestLoadedFormat = Math.min(oldestLoadedFormat, bytes.getInt(4));
        if (!hasChanges) {
            return whole;
        }
        ByteBuffer changes = read(name + CHANGES, CHANGES_MAGIC, newestFormat);
        if (changes == null) {
            return null;
        }
        ByteReader in = bodyOf(changes);
        // A crash may have left those of an earlier base.
        boolean fits = in.readLong() == bytes.getInt(8) && in.readLong() == whole.version();
        return fits ? Directory.decodeUpdate(in.readSlice(), whole.shares()) : whole;
    }

    private static ByteReader bodyOf(ByteBuffer bytes) {
        return new ByteReader(bytes.array(), HEADER_BYTES, bytes.capacity() - HEADER_BYTES);
    }

    private @Nullable ByteBuffer read(String name, int magic, int newestFormat) throws IOException {
        ByteBuffer bytes;
        try (Disk.File file = disk.open(name)) {
            bytes = ByteBuffer.allocate((int) Math.min(file.size(), MAX_BYTES));
            file.read(0, bytes);
        }
        if (bytes.capacity() < HEADER_BYTES || bytes.getInt(0) != magic || bytes.getInt(8) != checksum(bytes)) {
            LOG.warn("The file {} is damaged, and will be written again", name);
            return null;
        }
        int format = bytes.getInt(4);
        if (format < OLDEST_FORMAT || format > newestFormat) {
            throw new IOException(
                    ("the file %s has format %d, and this release reads formats %d to %d. Start the release that wrote it%s: see"
                                    + " 'Upgrading' in docs/operations.md")
                            .formatted(
                                    name,
                                    format,
                                    OLDEST_FORMAT,
                                    newestFormat,
                                    format > newestFormat ? "" : ", and carry the data over by backup and restore"));
        }
        return bytes;
    }

    private static int formatOf(Directory directory) {
        int version = directory.releases().version();
        return Versions.CLUSTER.hasLeft(version) ? Versions.CLUSTER.newest() : version;
    }

    /** Covers the format too, so that damage there is not taken for another release's file. */
    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes.slice(4, 4));
        crc.update(bytes.slice(HEADER_BYTES, bytes.capacity() - HEADER_BYTES));
        return (int) crc.getValue();
    }
}
