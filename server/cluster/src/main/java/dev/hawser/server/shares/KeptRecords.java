package dev.hawser.server.shares;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Bytes;
import dev.hawser.kernel.keys.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Objects or deletes that a {@link ShareImage} has set aside, encoded as in a chunk. They lie in a few arrays. */
final class KeptRecords {
    private static final int LEAST_BLOCK_BYTES = 128;
    private static final int MOST_BLOCK_BYTES = 32 << 10;

    /** The lengths, the time and the flag of a record take no more. */
    private static final int MAX_FRAME_BYTES = 20;

    private final List<ByteWriter> blocks = new ArrayList<>();
    private ByteWriter last = new ByteWriter(0);

    /** One of them, which starts with its key's length. The two words are its key's first sixteen bytes, by which most can be sorted. */
    record Kept(byte[] array, int start, int keyStart, int keyEnd, int end, long firstWord, long secondWord) {
        Kept(byte[] array, int start, int keyStart, int keyEnd, int end) {
            this(
                    array,
                    start,
                    keyStart,
                    keyEnd,
                    end,
                    wordAt(array, keyStart, keyEnd),
                    wordAt(array, keyStart + Long.BYTES, keyEnd));
        }

        private static long wordAt(byte[] array, int from, int to) {
            return from < to ? Bytes.wordAt(array, from, to - from) : 0;
        }

        int compareKey(Kept other) {
            if (firstWord != other.firstWord) {
                return Long.compareUnsigned(firstWord, other.firstWord);
            }
            return secondWord != other.secondWord
                    ? Long.compareUnsigned(secondWord, other.secondWord)
                    : compareKey(other.array, other.keyStart, other.keyEnd);
        }

        int compareKey(byte[] key, int from, int to) {
            return Bytes.compare(array, keyStart, keyEnd, key, from, to);
        }

        int compareKey(Key key) {
            return compareKey(key.bytes(), 0, key.length());
        }

        Key key() {
            return Key.wrap(Arrays.copyOfRange(array, keyStart, keyEnd));
        }

        void write(ByteWriter out) {
            out.writeRaw(array, start, end - start);
        }
    }

    /** Returns where to write a record whose key and object have so many bytes together. */
    ByteWriter roomFor(int bytes) {
        int needed = bytes + MAX_FRAME_BYTES;
        if (last.array().length - last.size() < needed) {
            int usual = Math.max(LEAST_BLOCK_BYTES, Math.min(MOST_BLOCK_BYTES, 2 * last.array().length));
            last = new ByteWriter(Math.max(usual, needed));
            blocks.add(last);
        }
        return last;
    }

    void forEach(Consumer<Kept> taker) {
        for (ByteWriter block : blocks) {
            for (ByteReader in = block.toSlice().reader(); in.hasMore(); ) {
                int start = in.position();
                int keyStart = in.skipBytes();
                int keyEnd = in.position();
                in.readVarint();
                if (in.readBoolean()) {
                    in.skipBytes();
                }
                taker.accept(new Kept(in.array(), start, keyStart, keyEnd, in.position()));
            }
        }
    }
}
