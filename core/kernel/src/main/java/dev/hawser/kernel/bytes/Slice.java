package dev.hawser.kernel.bytes;

/** A part of an array that nobody changes, for passing encoded data on without copying it. */
public record Slice(byte[] array, int offset, int length) {
    public static Slice of(byte[] array) {
        return new Slice(array, 0, array.length);
    }

    public ByteReader reader() {
        return new ByteReader(array, offset, length);
    }
}
