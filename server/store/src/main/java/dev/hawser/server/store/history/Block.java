package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The records of one batch, or of a part of it. It is stored as a length (4 bytes), a checksum (4), the summary and the records. */
record Block(Summary summary, Slice records) {
    private static final int HEAD_BYTES = 2 * Integer.BYTES;

    Block(Summary summary) {
        this(summary, Slice.of(new byte[0]));
    }

    /** Returns room enough for it, unless it has many names. */
    int usualBytes() {
        return 128 + records.length();
    }

    void write(ByteWriter out) {
        int start = out.size();
        summary.write(out.writeLong(0));
        out.writeRaw(records.array(), records.offset(), records.length());
        int length = out.size() - start - HEAD_BYTES;
        ByteBuffer.wrap(out.array(), start, HEAD_BYTES)
                .putInt(length)
                .putInt(checksum(out.array(), start + HEAD_BYTES, length));
    }

    /** Reads the next block from a reader of the array, or throws {@code MalformedException} if it is damaged. */
    static Block read(ByteReader in, byte[] array) {
        int length = in.readFixed32();
        int checksum = in.readFixed32();
        int start = in.position();
        in.skip(length);
        ByteReader.require(checksum == checksum(array, start, length), "a block has the wrong checksum");
        var content = new ByteReader(array, start, length);
        Summary summary = Summary.read(content);
        return new Block(summary, new Slice(array, content.position(), in.position() - content.position()));
    }

    static List<Block> readAll(Slice bytes) {
        List<Block> blocks = new ArrayList<>();
        for (ByteReader in = bytes.reader(); in.hasMore(); ) {
            blocks.add(read(in, bytes.array()));
        }
        return blocks;
    }

    static int checksum(byte[] array, int start, int length) {
        var crc = new CRC32C();
        crc.update(array, start, length);
        return (int) crc.getValue();
    }
}
