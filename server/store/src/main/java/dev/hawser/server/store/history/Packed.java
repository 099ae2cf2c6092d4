package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The short form in which a file may hold a block's records. It never leaves the file, and unpacks to the very bytes that were packed.
 *
 * <p>The records are cut into <em>pieces</em>. Each is a <em>frame</em>, such as a field's name and length, and a <em>value</em>. A block spells
 * out each frame once, and a value that the block or the file has already is replaced by its place. A reader need not know where the
 * {@link Packer} cuts.
 *
 * <pre>
 * packed:    0xFF | unpacked length | unpacked checksum (4) | times of day (16) | piece...
 * piece:     the number of its frame, from 1 | value, or else: 0 | new frame | value
 * new frame: length | bytes | 3 * the length of its values + their {@link Source}
 * </pre>
 *
 * Plain records start with a length, whose first byte is never 0xFF.
 *
 * @param plainBytes the length of the unpacked records
 */
record Packed(int plainBytes, int checksum, TimesOfDay times) {
    private static final int MARK = 0xFF;
    private static final Source[] SOURCES = Source.values();

    /** What stands for a value. */
    enum Source {
        /** Its bytes. */
        HERE,
        /** How far back it starts in the unpacked records. */
        BLOCK,
        /** Where it starts in the file. */
        FILE
    }

    /** Copies bytes that lie earlier in a block's file. */
    interface Earlier {
        void copy(int offset, byte[] target, int position, int length) throws IOException;
    }

    private record Frame(int start, int length, int valueBytes, Source source) {
        static Frame read(ByteReader in) {
            int start = in.skipBytes();
            int length = in.position() - start;
            int code = in.readInt();
            return new Frame(start, length, code / SOURCES.length, SOURCES[code % SOURCES.length]);
        }
    }

    static int codeOf(int valueBytes, Source source) {
        return valueBytes * SOURCES.length + source.ordinal();
    }

    static boolean is(Block stored) {
        return stored.records().length() > 0 && stored.records().reader().readByte() == MARK;
    }

    void write(ByteWriter out) {
        times.write(out.writeByte(MARK).writeVarint(plainBytes).writeFixed32(checksum));
    }

    static Packed read(ByteReader in) {
        in.skip(1);
        return new Packed(in.readInt(), in.readFixed32(), TimesOfDay.read(in));
    }

    /** Returns the block with plain records, or throws {@code MalformedException} if a value that it refers to is damaged. */
    static Block unpack(Block stored, Earlier file) throws IOException {
        if (!is(stored)) {
            return stored;
        }
        ByteReader in = stored.records().reader();
        Packed head = read(in);
        byte[] plain = new byte[head.plainBytes];
        List<Frame> frames = new ArrayList<>();
        int size = 0;
        while (in.hasMore()) {
            int number = in.readInt();
            if (number == 0) {
                frames.add(Frame.read(in));
                number = frames.size();
            }
            ByteReader.require(number <= frames.size(), "a piece has an unknown frame");
            size = unpack(frames.get(number - 1), in, plain, size, file);
        }
        ByteReader.require(head.checksum == Block.checksum(plain, 0, size), "unpacked records have the wrong checksum");
        return new Block(stored.summary(), Slice.of(plain));
    }

    /** Adds a piece to what has been unpacked, and returns the new size of that. */
    private static int unpack(Frame frame, ByteReader in, byte[] plain, int size, Earlier file) throws IOException {
        ByteReader.require(frame.valueBytes <= plain.length - size - frame.length, "a piece lies beyond its block");
        System.arraycopy(in.array(), frame.start, plain, size, frame.length);
        int value = size + frame.length;
        if (frame.source == Source.HERE) {
            in.skip(frame.valueBytes);
            System.arraycopy(in.array(), in.position() - frame.valueBytes, plain, value, frame.valueBytes);
        } else if (frame.source == Source.BLOCK) {
            int earlier = value - in.readInt();
            ByteReader.require(earlier >= 0, "a value lies before its block");
            System.arraycopy(plain, earlier, plain, value, frame.valueBytes);
        } else {
            file.copy(in.readInt(), plain, value, frame.valueBytes);
        }
        return value + frame.valueBytes;
    }
}
