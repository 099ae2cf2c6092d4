package dev.hawser.replication.offline;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.replication.checkpoint.Blocks;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/**
 * One file that carries logs from machine to machine. It is made of the blocks of a checkpoint file: its kind, then
 * <em>sections</em> that each have an end mark, then a manifest. Its last 8 bytes are the manifest's offset, so a file that was cut short
 * has none. A section is named by its offset.
 *
 * @param name how the operator knows the file
 */
public record Archive(String name, Disk.File file) {
    /** Takes blocks in their order. */
    public interface Sink {
        void accept(byte[] block) throws IOException;
    }

    /** Hands the blocks of a section to a sink. */
    public interface Source {
        void writeTo(Sink sink) throws IOException;
    }

    /** Begins to write into an empty file. The kind should name the format's version. */
    public Writer begin(String kind) throws IOException {
        var writer = new Writer(file);
        writer.blocks.write(file, new ByteWriter().writeString(kind).toArray());
        return writer;
    }

    /** Reads the manifest of a file of this kind, or of an earlier one that the decoder takes too. */
    public <T> T readManifest(String kind, Function<ByteReader, T> decoder, String... earlierKinds) throws IOException {
        String found;
        try {
            found = blockAt(0).readString();
        } catch (MalformedException e) {
            throw new IOException("%s is not a %s.".formatted(name, kind), e);
        }
        if (!found.equals(kind) && !List.of(earlierKinds).contains(found)) {
            throw new IOException("%s is a %s, and not a %s.".formatted(name, found, kind));
        }
        try {
            ByteBuffer end = ByteBuffer.allocate(Long.BYTES);
            file.read(file.size() - Long.BYTES, end);
            long offset = end.getLong(0);
            ByteReader.require(offset > 0 && offset < file.size(), "it lacks its end");
            ByteReader in = blockAt(offset);
            T manifest = decoder.apply(in);
            in.expectEnd();
            return manifest;
        } catch (MalformedException e) {
            throw damaged(e);
        }
    }

    public Source section(long offset) {
        return sink -> {
            var blocks = new Blocks(offset);
            try {
                for (byte[] block = blocks.read(file); block != null; block = blocks.read(file)) {
                    sink.accept(block);
                }
            } catch (MalformedException e) {
                throw damaged(e);
            }
        };
    }

    private ByteReader blockAt(long offset) throws IOException {
        byte[] block = new Blocks(offset).read(file);
        return new ByteReader(block == null ? new byte[0] : block);
    }

    private IOException damaged(MalformedException cause) {
        return new IOException(
                "%s is damaged or was cut short (%s). Copy it again.".formatted(name, cause.getMessage()), cause);
    }

    /** Writes sections one after the other. */
    public static final class Writer {
        private final Disk.File file;
        private final Blocks blocks = new Blocks();

        private Writer(Disk.File file) {
            this.file = file;
        }

        /** Returns where the next block goes. The rest of a section can be read from there as if it were all. */
        public long offset() {
            return blocks.offset();
        }

        /** Returns the section's offset. If the source throws, what it has written is never read, and more can be added. */
        public long add(Source section) throws IOException {
            long offset = blocks.offset();
            section.writeTo(block -> blocks.write(file, block));
            blocks.write(file, null);
            return offset;
        }

        public void finish(byte[] manifest) throws IOException {
            long offset = blocks.offset();
            blocks.write(file, manifest);
            file.write(blocks.offset(), ByteBuffer.allocate(Long.BYTES).putLong(0, offset));
            file.sync();
        }
    }
}
