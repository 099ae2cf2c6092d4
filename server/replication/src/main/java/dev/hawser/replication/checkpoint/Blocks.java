package dev.hawser.replication.checkpoint;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over a checkpoint file: a header block, a block for each chunk, and an end mark. A block's checksum covers
 * its offset, so blocks cannot change places unnoticed. Damage is reported as {@link MalformedException}.
 */
public final class Blocks {
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;
    private static final int END_MARK = -1;
    private static final int MAX_BLOCK_BYTES = 256 << 20;

    private long offset;

    public Blocks() {}

    /** Makes a cursor at a block other than the first. */
    public Blocks(long offset) {
        this.offset = offset;
    }

    public long offset() {
        return offset;
    }

    /** Writes a block, or for null the end mark. */
    public void write(Disk.File file, byte @Nullable [] block) throws IOException {
        int length = block == null ? END_MARK : block.length;
        invariant(length <= MAX_BLOCK_BYTES, "a chunk of %s bytes could not be read back", length);
        byte[] bytes = block == null ? new byte[0] : block;
        file.write(
                offset,
                ByteBuffer.allocate(PREFIX_BYTES)
                        .putInt(length)
                        .putInt(checksum(length, bytes))
                        .flip());
        file.write(offset + PREFIX_BYTES, ByteBuffer.wrap(bytes));
        offset += PREFIX_BYTES + bytes.length;
    }

    /** Reads a block, or returns null at the end mark. */
    public byte @Nullable [] read(Disk.File file) throws IOException {
        long room = file.size() - offset - PREFIX_BYTES;
        ByteReader.require(room >= 0, "the checkpoint is cut short");
        ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
        file.read(offset, prefix);
        int length = prefix.getInt(0);
        ByteReader.require(
                length >= END_MARK && length <= Math.min(room, MAX_BLOCK_BYTES), "a block has an impossible length");
        byte[] bytes = new byte[Math.max(length, 0)];
        file.read(offset + PREFIX_BYTES, ByteBuffer.wrap(bytes));
        ByteReader.require(prefix.getInt(Integer.BYTES) == checksum(length, bytes), "a block fails its checksum");
        offset += PREFIX_BYTES + bytes.length;
        return length == END_MARK ? null : bytes;
    }

    private int checksum(int length, byte[] bytes) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(offset)
                .putInt(length)
                .flip());
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
