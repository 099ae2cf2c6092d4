package dev.hawser.kernel.bytes;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Decodes what {@link ByteWriter} wrote. It trusts nothing: any input gives either a value or a {@link
 * MalformedException}, and a length or count is believed only if the input could hold it.
 */
public final class ByteReader {
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private byte[] array;
    private int end;
    private int position;
    private long itemsAllowed = Long.MAX_VALUE;

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.position = offset;
        this.end = offset + length;
    }

    /** Starts again, on a part of any array. */
    public void startOn(byte[] bytes, int from, int to) {
        array = bytes;
        position = from;
        end = to;
    }

    /** Limits the items of all lists still to be read. An item of two bytes can take fifty once it is decoded. */
    public ByteReader limitItems(int count) {
        itemsAllowed = count;
        return this;
    }

    /** Returns how many more items the limit allows. */
    public long itemsAllowed() {
        return itemsAllowed;
    }

    public int remaining() {
        return end - position;
    }

    public boolean hasMore() {
        return position < end;
    }

    /** Returns the index, in the underlying array, of the next byte. */
    public int position() {
        return position;
    }

    public int readByte() {
        return array[advance(1)] & 0xFF;
    }

    public boolean readBoolean() {
        int value = readByte();
        require(value <= 1, "a boolean is 0 or 1");
        return value == 1;
    }

    public <E extends Enum<E>> E readEnum(E[] constants) {
        int ordinal = readByte();
        require(ordinal < constants.length, "unknown code");
        return constants[ordinal];
    }

    public int readFixed32() {
        return (int) ByteWriter.INTS.get(array, advance(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONGS.get(array, advance(Long.BYTES));
    }

    /** Reads a varint that is not negative as a long. */
    public long readVarint() {
        long value = readUnsigned();
        require(value >= 0, "a number is out of range");
        return value;
    }

    /** Reads a varint that is not negative as an int. */
    public int readInt() {
        // Most are lengths and counts of one byte.
        if (position < end && array[position] >= 0) {
            return array[position++];
        }
        long value = readVarint();
        require(value <= Integer.MAX_VALUE, "a number is out of range");
        return (int) value;
    }

    public long readSigned() {
        long zigzag = readUnsigned();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    public byte[] readBytes() {
        return readRaw(readInt());
    }

    public byte[] readRaw(int length) {
        int start = advance(length);
        return Arrays.copyOfRange(array, start, start + length);
    }

    public Slice readSlice() {
        int length = readInt();
        return new Slice(array, advance(length), length);
    }

    public String readString() {
        int length = readInt();
        return new String(array, advance(length), length, StandardCharsets.UTF_8);
    }

    /** Reads the count of a list, and charges its items to the {@linkplain #limitItems limit}. */
    public int readCount() {
        int count = readInt();
        require(count <= end - position, "a list is longer than its message");
        chargeItems(count);
        return count;
    }

    void chargeItems(long count) {
        itemsAllowed -= count;
        require(itemsAllowed >= 0, "the lists have too many items");
    }

    public <T> List<T> readList(Function<ByteReader, T> readItem) {
        int count = readCount();
        if (count == 0) {
            return List.of();
        }
        List<T> items = new ArrayList<>(Math.min(count, 1024));
        for (int i = 0; i < count; i++) {
            items.add(readItem.apply(this));
        }
        return items;
    }

    /** Returns another reader of all that this one has left. */
    public ByteReader lookAhead() {
        return new ByteReader(array, position, end - position);
    }

    /** Returns what has been read since a {@link #position}. It keeps at most twice its own size alive. */
    public Slice keepSince(int start) {
        int length = position - start;
        return length < array.length / 2
                ? Slice.of(Arrays.copyOfRange(array, start, position))
                : new Slice(array, start, length);
    }

    /** Returns the array that positions refer to. */
    public byte[] array() {
        return array;
    }

    public void skip(int length) {
        advance(length);
    }

    /** Passes over bytes that follow their length, and returns the index, in the underlying array, of the first. */
    public int skipBytes() {
        return advance(readInt());
    }

    /** Passes over a varint, whatever its value. */
    public void skipVarint() {
        long lasts = remaining() < Long.BYTES ? 0 : ~(long) ByteWriter.LONGS.get(array, position) & HIGH_BITS;
        if (lasts == 0) {
            readUnsigned();
        } else {
            position += Long.numberOfLeadingZeros(lasts) / Byte.SIZE + 1;
        }
    }

    public void expectEnd() {
        require(!hasMore(), "bytes follow the end of the message");
    }

    /** Rejects the input unless it keeps a rule of its format. */
    public static void require(boolean kept, String rule) {
        if (!kept) {
            throw new MalformedException(rule);
        }
    }

    /** Times and births take up to eight bytes, and an owner nine, so those are taken in one load. It may reach beyond the end. */
    private long readUnsigned() {
        if (array.length - position <= Long.BYTES) {
            return readUnsignedByBytes();
        }
        long word = Long.reverseBytes((long) ByteWriter.LONGS.get(array, position));
        long lasts = ~word & HIGH_BITS;
        long ninth = lasts == 0 ? array[position + Long.BYTES] : 0;
        int length = Long.numberOfTrailingZeros(lasts) / Byte.SIZE + 1;
        if (ninth < 0 || length > end - position) {
            return readUnsignedByBytes();
        }
        position += length;
        word &= lasts ^ (lasts - 1);
        word = (word & 0x007F_007F_007F_007FL) | (word & 0x7F00_7F00_7F00_7F00L) >>> 1;
        word = (word & 0x0000_3FFF_0000_3FFFL) | (word & 0x3FFF_0000_3FFF_0000L) >>> 2;
        return (word & 0x0FFF_FFFFL) | (word & 0x0FFF_FFFF_0000_0000L) >>> 4 | ninth << 56;
    }

    private long readUnsignedByBytes() {
        long value = 0;
        int next = position;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            require(next < end, "the message is cut short");
            byte part = array[next++];
            value |= (long) (part & 0x7F) << shift;
            if (part >= 0) {
                position = next;
                return value;
            }
        }
        throw new MalformedException("a varint is longer than ten bytes");
    }

    private int advance(int length) {
        require(length >= 0 && length <= end - position, "the message is cut short");
        int start = position;
        position += length;
        return start;
    }
}
