package dev.hawser.cli.backup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Write;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a backup, and holds its format.
 *
 * <pre>
 * "HWBK" | format (4 bytes) | the manifest | the blocks, by share and key
 * </pre>
 *
 * The manifest and each block are a {@linkplain RecordReader record}. The manifest counts the objects, so a missing end shows too.
 */
public final class BackupFile implements Closeable {
    static final int MAGIC = 0x4857424B;
    static final int FORMAT = 6;
    private static final int BLOCK_BYTES = 256 << 10;

    private final Path path;
    private final RecordReader in;
    private final Manifest manifest;
    private long objectsRead;
    private int lastShare = -1;
    private Key lastKey = Key.EMPTY;

    private BackupFile(Path path, RecordReader in) throws IOException {
        this.path = path;
        this.in = in;
        int format = in.readHead(MAGIC);
        manifest = in.read(record -> Manifest.read(record, format));
    }

    /** Writes a new file, which gets its name only once it is durable and has passed its check. */
    static Manifest write(Path path, Manifest manifest, IntFunction<Iterator<Change.Put>> shares) throws IOException {
        try (var out = new RecordWriter(path, MAGIC)) {
            out.write(manifest::write);
            for (int share = 0; share < manifest.shares().size(); share++) {
                writeShare(share, shares.apply(share), out);
            }
            out.sync();
            verify(out.temporaryPath());
            out.publish();
        }
        return manifest;
    }

    private static void writeShare(int share, Iterator<Change.Put> puts, RecordWriter out) throws IOException {
        List<Change.Put> objects = new ArrayList<>();
        int bytes = 0;
        while (puts.hasNext()) {
            Change.Put object = puts.next();
            objects.add(object);
            bytes += object.key().length() + object.object().length;
            if (bytes >= BLOCK_BYTES) {
                out.write(new Block(share, objects)::write);
                objects = new ArrayList<>();
                bytes = 0;
            }
        }
        if (!objects.isEmpty()) {
            out.write(new Block(share, objects)::write);
        }
    }

    static Path folderOf(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().getParent());
    }

    Manifest manifest() {
        return manifest;
    }

    /** Reads all of a backup, and fails unless it is whole and can be restored. */
    public static Manifest verify(Path path) throws IOException {
        try (BackupFile file = open(path)) {
            while (file.nextBlock() != null) {
                // Reading a block checks it.
            }
            return file.manifest;
        }
    }

    static BackupFile open(Path path) throws IOException {
        var in = new RecordReader(path);
        try {
            return new BackupFile(path, in);
        } catch (IOException failure) {
            in.close();
            throw failure;
        }
    }

    /** Returns the next block, or null after the last. */
    @Nullable
    Block nextBlock() throws IOException {
        if (objectsRead == manifest.objects() && !in.hasMore()) {
            return null;
        }
        Block block = in.read(Block::read);
        objectsRead += block.objects().size();
        if (objectsRead > manifest.objects()
                || block.share() >= manifest.shares().size()) {
            throw in.damaged("it holds more than its manifest says");
        }
        checkRestorable(block);
        return block;
    }

    /** Applies the rules that the restore's commits must keep, so that nobody learns of a breach on the day of the restore. */
    private void checkRestorable(Block block) throws IOException {
        try {
            for (Change.Put object : block.objects()) {
                ByteReader.require(
                        block.share() > lastShare
                                || (block.share() == lastShare && object.key().compareTo(lastKey) > 0),
                        "its objects are out of order");
                lastShare = block.share();
                lastKey = object.key();
            }
            new Part(block.share(), List.of(), List.of(), List.<Write>copyOf(block.objects())).check();
        } catch (MalformedException breach) {
            throw new IOException(
                    "%s cannot be restored, because of the share '%s': %s"
                            .formatted(path, manifest.shares().get(block.share()), breach.getMessage()),
                    breach);
        }
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
