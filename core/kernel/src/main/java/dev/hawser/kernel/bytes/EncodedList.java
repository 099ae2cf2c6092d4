package dev.hawser.kernel.bytes;

/** A list that has its own encoding at hand, so that {@link ByteWriter#writeList} writes it in one copy. */
public interface EncodedList {
    /** Returns the count and the items. */
    Slice encoded();
}
