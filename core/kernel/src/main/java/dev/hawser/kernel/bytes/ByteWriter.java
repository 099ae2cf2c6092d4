package dev.hawser.kernel.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Encodes values into a growing array. {@link ByteReader} is its mirror. */
public final class ByteWriter {
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private static final int FIRST_BYTES = 128;
    static final int MAX_KEPT_BYTES = 128 << 10;

    private byte[] array;
    private int size;

    public ByteWriter() {
        this(FIRST_BYTES);
    }

    public ByteWriter(int capacity) {
        array = new byte[capacity];
    }

    private ByteWriter(byte[] written) {
        array = written;
        size = written.length;
    }

    /** Starts with these bytes, which it never changes, and copies only if more is written. */
    public static ByteWriter after(byte[] written) {
        return new ByteWriter(written);
    }

    /** Starts at the beginning of an array, which it overwrites. */
    public static ByteWriter on(byte[] scratch) {
        return new ByteWriter(scratch).rewind();
    }

    public ByteWriter writeByte(int value) {
        reserve(1);
        array[size++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    /** Writes the constant's position, so an enum on the wire may only grow at its end. */
    public ByteWriter writeEnum(Enum<?> value) {
        return writeByte(value.ordinal());
    }

    /** Writes four bytes, the most significant first. */
    public ByteWriter writeFixed32(int value) {
        reserve(Integer.BYTES);
        INTS.set(array, size, value);
        size += Integer.BYTES;
        return this;
    }

    /** Writes eight bytes, the most significant first. */
    public ByteWriter writeLong(long value) {
        reserve(Long.BYTES);
        LONGS.set(array, size, value);
        size += Long.BYTES;
        return this;
    }

    /** Writes an unsigned number, seven bits to a byte, the least significant first. */
    public ByteWriter writeVarint(long value) {
        // Most are lengths and counts of one byte, and this much is small enough to be inlined.
        return (value & ~0x7FL) == 0 ? writeByte((int) value) : writeLongVarint(value);
    }

    /** Times and births take up to eight bytes, so those are made in one word. What lies behind them in the array stays. */
    private ByteWriter writeLongVarint(long value) {
        if (value >>> 56 != 0 || array.length - size < Long.BYTES) {
            return writeVarintByBytes(value);
        }
        long word = (value & 0x0FFF_FFFFL) | (value & 0x00FF_FFFF_F000_0000L) << 4;
        word = (word & 0x0000_3FFF_0000_3FFFL) | (word & 0x0FFF_C000_0FFF_C000L) << 2;
        word = (word & 0x007F_007F_007F_007FL) | (word & 0x3F80_3F80_3F80_3F80L) << 1;
        int spareBits = Long.numberOfLeadingZeros(word) & -Byte.SIZE;
        word = Long.reverseBytes(word | 0x0080_8080_8080_8080L >>> spareBits);
        LONGS.set(array, size, word | ((long) LONGS.get(array, size) & ((1L << spareBits) - 1)));
        size += Long.BYTES - spareBits / Byte.SIZE;
        return this;
    }

    private ByteWriter writeVarintByBytes(long value) {
        reserve((Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7);
        byte[] bytes = array;
        int next = size;
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[next++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[next] = (byte) rest;
        size = next + 1;
        return this;
    }

    /** Writes a signed number as a zigzag varint. */
    public ByteWriter writeSigned(long value) {
        return writeVarint((value << 1) ^ (value >> 63));
    }

    /** Writes the bytes after their length. */
    public ByteWriter writeBytes(byte[] bytes) {
        return writeVarint(bytes.length).writeRaw(bytes);
    }

    /** Writes a part of an array after its length. */
    public ByteWriter writeBytes(byte[] bytes, int from, int to) {
        return writeVarint(to - from).writeRaw(bytes, from, to - from);
    }

    /** Writes the bytes after their length. */
    public ByteWriter writeSlice(Slice slice) {
        return writeVarint(slice.length()).writeRaw(slice.array(), slice.offset(), slice.length());
    }

    public ByteWriter writeString(String text) {
        return writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Writes the items after their count. */
    public <T> ByteWriter writeList(Collection<? extends T> items, BiConsumer<T, ByteWriter> writeItem) {
        if (items instanceof EncodedList list) {
            return writeRaw(
                    list.encoded().array(),
                    list.encoded().offset(),
                    list.encoded().length());
        }
        writeVarint(items.size());
        for (T item : items) {
            writeItem.accept(item, this);
        }
        return this;
    }

    public ByteWriter writeInts(Collection<Integer> numbers) {
        return writeList(numbers, (Integer number, ByteWriter out) -> out.writeVarint(number));
    }

    public ByteWriter writeStrings(Collection<String> texts) {
        return writeList(texts, (String text, ByteWriter out) -> out.writeString(text));
    }

    public ByteWriter writeRaw(byte[] bytes) {
        return writeRaw(bytes, 0, bytes.length);
    }

    public ByteWriter writeRaw(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, array, size, length);
        size += length;
        return this;
    }

    public int size() {
        return size;
    }

    public byte[] toArray() {
        return size == array.length ? array : Arrays.copyOf(array, size);
    }

    /**
     * Returns a copy of what has been written, and starts again. A writer that is used like this, again and again, makes no
     * garbage by growing.
     */
    public byte[] takeArray() {
        byte[] written = Arrays.copyOf(array, size);
        clear();
        return written;
    }

    /** Returns what has been written so far, without copying. Later writes do not disturb it. */
    public Slice toSlice() {
        return new Slice(array, 0, size);
    }

    /** Returns the array whose first {@link #size} bytes have been written. */
    public byte[] array() {
        return array;
    }

    /** Starts again, in the same array unless that is large. This spoils whatever has been taken from this writer without copying. */
    public ByteWriter clear() {
        return clear(MAX_KEPT_BYTES);
    }

    /** Starts again likewise, in the same array unless that is larger than this. */
    public ByteWriter clear(int maxKeptBytes) {
        size = 0;
        if (array.length > maxKeptBytes) {
            array = new byte[FIRST_BYTES];
        }
        return this;
    }

    /** Starts again in the same array, however large. It suits a writer that is soon dropped. */
    public ByteWriter rewind() {
        size = 0;
        return this;
    }

    /** Makes room for so many more bytes, which spares growing step by step. */
    public void reserve(int length) {
        if (array.length - size < length) {
            grow(length);
        }
    }

    private void grow(int length) {
        // A huge field is mostly followed by a few small ones, which must not double the array again.
        int roomy = Math.addExact(Math.addExact(size, length), length > MAX_KEPT_BYTES ? FIRST_BYTES : 0);
        array = Arrays.copyOf(array, Math.max(roomy, array.length * 2));
    }
}
