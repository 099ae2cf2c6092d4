package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Bytes;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.server.memory.Size;
import dev.hawser.server.memory.Sizes;
import dev.hawser.server.store.history.Packed.Source;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * Writes blocks in their {@link Packed} form. A record has the whole object before each change, so most of its bytes are names of fields,
 * and values that the change has left alone. One packer serves all of a store's files, on the history's loop.
 *
 * <p>Its tables only suggest where some bytes may have been before, and the bytes are then compared. So neither a stale entry nor values that
 * a client has made to hash alike can change a record. See {@code journal/decisions/store/packed-history.md}.
 */
final class Packer {
    /** The first version of the cluster whose folders may have packed blocks. */
    static final int FIRST_VERSION = 11;

    /** Other stores fetch a history unpacked, and a replica's move waits for that. So a file never stands for more than about so many times its size. */
    static final int MAX_RATIO = 4;

    /** The rest of an object with more fields counts as one value. */
    private static final int MAX_FIELDS = 64;

    // These many bytes of a time, a birth and a key are taken to differ between records. Numbers begin with their
    // lowest bits.
    private static final int VARYING_OF_TIME = 1;
    private static final int VARYING_OF_BIRTH = 3;
    private static final int VARYING_OF_KEY = 3;

    private static final long MIXER = 0x9E3779B97F4A7C15L;
    private static final int BLOCK_SLOT_BITS = 10;
    private static final int BLOCK_SLOTS = 1 << BLOCK_SLOT_BITS;
    private static final int MAX_FILE_SLOTS = 1 << 19;

    /** The file into which a block is about to go. */
    interface Destination {
        /** Returns a number that tells it from most other files. */
        int salt();

        /** Returns by how many bytes its unpacked length may yet exceed {@link #MAX_RATIO} times its length. */
        long spareBytes();

        /** Tells whether its complete blocks have these bytes at the offset. */
        boolean has(int offset, byte[] array, int from, int to) throws IOException;

        /** Adds a block as it is, and returns the offset of its records. */
        int add(Block stored);
    }

    // What is noted of a frame that the present block has spelled out: its first and last eight bytes, its length and
    // code, and its
    // number and place in the plain records.
    private static final int HEAD = 0;
    private static final int TAIL = 1;
    private static final int SHAPE = 2;
    private static final int PLACE = 3;
    private static final int FRAME_WORDS = 4;

    private final int longValueBytes;

    /** A larger buffer is not kept for the next block. */
    private final int keptBytes;

    private final BooleanSupplier mayPack;
    private final ChangeCursor change = new ChangeCursor();
    private final ByteWriter out = new ByteWriter();
    private final ByteWriter room = new ByteWriter();
    private final long[] frames = new long[BLOCK_SLOTS * FRAME_WORDS];
    private final int[] valuesInBlock = new int[BLOCK_SLOTS];

    /** An entry has a value's hash above its offset in some file. */
    private final long[] valuesInFiles;

    /** The hash, the plain place and the packed place of each long value that the present block has in full. */
    private final ByteWriter longValues = new ByteWriter();

    /** The slots of {@link #frames} that the present block has filled. */
    private final int[] usedSlots = new int[BLOCK_SLOTS];

    private int usedSlotCount;
    private int frameCount;

    /** Takes the room for the table of values, and what tells whether all servers that may open this folder can unpack. */
    Packer(long tableBytes, Sizes sizes, BooleanSupplier mayPack) {
        longValueBytes = sizes.of(Size.LONG_HISTORY_VALUE_BYTES);
        this.mayPack = mayPack;
        keptBytes = (int) (tableBytes / 4);
        valuesInFiles =
                new long[Integer.highestOneBit((int) Math.max(1, Math.min(MAX_FILE_SLOTS, tableBytes / Long.BYTES)))];
    }

    static Packer leavingPlain() {
        return new Packer(0, Sizes.SHIPPED, () -> false);
    }

    /** Returns an empty writer for the blocks of one write, which is good until the next call. */
    ByteWriter roomFor(int bytes) {
        ByteWriter chosen = bytes <= keptBytes ? room.rewind() : new ByteWriter();
        chosen.reserve(bytes);
        return chosen;
    }

    /** Adds the block to the file in the shorter of its two forms. */
    void add(Block block, Destination file) throws IOException {
        Slice records = block.records();
        if (records.length() == 0 || !mayPack.getAsBoolean()) {
            file.add(block);
            return;
        }
        int checksum = Block.checksum(records.array(), records.offset(), records.length());
        new Packed(records.length(), checksum, TimesOfDay.NONE).write(out.rewind());
        while (usedSlotCount > 0) {
            frames[usedSlots[--usedSlotCount] + SHAPE] = 0;
        }
        frameCount = 0;
        longValues.rewind();
        TimesOfDay times = new Cutter(records, file).cutAll();
        // The head has the same length with any times.
        new Packed(records.length(), checksum, times).write(ByteWriter.on(out.array()));
        boolean isShorter = out.size() < records.length();
        int offset = file.add(isShorter ? new Block(block.summary(), out.toSlice()) : block);
        for (ByteReader in = longValues.toSlice().reader(); in.hasMore(); ) {
            long hash = in.readLong();
            int inPlain = in.readInt();
            int inPacked = in.readInt();
            valuesInFiles[(int) hash & (valuesInFiles.length - 1)] =
                    hash << Integer.SIZE | (offset + (isShorter ? inPacked : inPlain));
        }
        out.clear(keptBytes);
        longValues.clear(keptBytes);
    }

    /** Goes through one block's records. Any cuts would be right, and these leave frames that recur. */
    private final class Cutter {
        private final Slice records;
        private final byte[] plain;
        private final Destination file;
        private final ByteReader in;

        /** Where the next piece starts. */
        private int done;

        Cutter(Slice records, Destination file) {
            this.records = records;
            this.file = file;
            plain = records.array();
            in = records.reader();
            done = records.offset();
        }

        TimesOfDay cutAll() throws IOException {
            long earliestMicros = Long.MAX_VALUE;
            long latestMicros = Long.MIN_VALUE;
            int last = records.offset() + records.length();
            for (int start = records.offset(); start < last; ) {
                in.startOn(plain, start, last);
                int length = in.readFixed32();
                in.skip(length);
                int end = in.position();
                long micros = cutHead(end - length, end);
                earliestMicros = Math.min(earliestMicros, micros);
                latestMicros = Math.max(latestMicros, micros);
                try {
                    for (int next = in.position(); next < end; ) {
                        next = cutChange(next, end);
                    }
                } catch (MalformedException unknownForm) {
                    // The history must keep whatever was committed, so the rest stays as it is.
                    cut(done, end);
                }
                start = end;
            }
            cut(last, last);
            change.release();
            return new TimesOfDay(earliestMicros, latestMicros);
        }

        /** Passes over what a {@code HistoryRecord} has between its length and its changes, and returns its time of day. */
        private long cutHead(int start, int end) throws IOException {
            in.startOn(plain, start, end);
            in.readVarint();
            cut(start, start + VARYING_OF_TIME);
            in.readVarint();
            int origin = in.position();
            in.skip(Long.BYTES);
            in.readVarint();
            cut(origin, Math.min(in.position(), origin + Long.BYTES + VARYING_OF_BIRTH));
            in.readVarint();
            long micros = in.readSigned();
            in.skipBytes();
            in.skipBytes();
            return micros;
        }

        /** Returns where the change ends. */
        private int cutChange(int start, int end) throws IOException {
            in.startOn(plain, start, end);
            in.readInt();
            cut(start, in.position());
            change.moveTo(plain, in.position(), end);
            cut(Math.max(change.keyStart(), change.keyEnd() - VARYING_OF_KEY), change.keyEnd());
            if (!change.isAdd() && !change.isDelete()) {
                cutObject(change.dataStart(), change.end());
            }
            in.startOn(plain, change.end(), end);
            int beforeBytes = Math.max(0, in.readInt() - 1);
            int before = in.position();
            in.skip(beforeBytes);
            cutObject(before, before + beforeBytes);
            return before + beforeBytes;
        }

        private void cutObject(int start, int end) throws IOException {
            int next = start;
            for (int fields = 0; next < end && fields < MAX_FIELDS; fields++) {
                long value = Bytes.extentAt(plain, Bytes.endOf(Bytes.extentAt(plain, next, end)), end);
                next = Bytes.endOf(value);
                cut(Bytes.startOf(value), next);
            }
            if (next < end) {
                cut(next, end);
            }
        }

        /** Writes the piece whose frame reaches from the last piece to this value. */
        private void cut(int from, int to) throws IOException {
            if (to - from < longValueBytes) {
                writeFrame(from, to, Source.HERE).writeRaw(plain, from, to - from);
            } else {
                cutLongValue(from, to);
            }
        }

        private void cutLongValue(int from, int to) throws IOException {
            int hash = Block.checksum(plain, from, to - from) ^ file.salt();
            int earlier = valuesInBlock[hash & (BLOCK_SLOTS - 1)];
            valuesInBlock[hash & (BLOCK_SLOTS - 1)] = from;
            if (to - records.offset() <= file.spareBytes() + (long) MAX_RATIO * out.size()) {
                if (earlier >= records.offset() && earlier <= done - (to - from) && isAt(earlier, from, to)) {
                    writeFrame(from, to, Source.BLOCK).writeVarint(from - earlier);
                    return;
                }
                long entry = valuesInFiles[hash & (valuesInFiles.length - 1)];
                int offset = (int) entry;
                if (entry >> Integer.SIZE == hash && file.has(offset, plain, from, to)) {
                    writeFrame(from, to, Source.FILE).writeVarint(offset);
                    return;
                }
            }
            writeFrame(from, to, Source.HERE);
            longValues.writeLong(hash).writeVarint(from - records.offset()).writeVarint(out.size());
            out.writeRaw(plain, from, to - from);
        }

        private ByteWriter writeFrame(int from, int to, Source source) {
            int start = done;
            done = to;
            int length = from - start;
            int code = Packed.codeOf(to - from, source);
            // Most frames are so short that these two numbers are all of them.
            long head = length == 0 ? 0 : Bytes.wordAt(plain, start, length);
            long tail = length > Long.BYTES ? Bytes.wordAt(plain, from - Long.BYTES, Long.BYTES) : 0;
            long shape = (long) (length + 1) << Integer.SIZE | Integer.toUnsignedLong(code);
            long hash = (31 * (31 * head + tail) + code) * MIXER;
            int slot = (int) (hash >>> (Long.SIZE - BLOCK_SLOT_BITS)) * FRAME_WORDS;
            if (frames[slot + SHAPE] == shape
                    && frames[slot + HEAD] == head
                    && frames[slot + TAIL] == tail
                    && (length <= 2 * Long.BYTES || isAt((int) frames[slot + PLACE], start, from))) {
                return out.writeVarint(frames[slot + PLACE] >>> Integer.SIZE);
            }
            if (frames[slot + SHAPE] == 0) {
                usedSlots[usedSlotCount++] = slot;
            }
            frames[slot + HEAD] = head;
            frames[slot + TAIL] = tail;
            frames[slot + SHAPE] = shape;
            frames[slot + PLACE] = (long) ++frameCount << Integer.SIZE | start;
            return out.writeVarint(0).writeBytes(plain, start, from).writeVarint(code);
        }

        private boolean isAt(int place, int from, int to) {
            return Arrays.equals(plain, place, place + (to - from), plain, from, to);
        }
    }
}
