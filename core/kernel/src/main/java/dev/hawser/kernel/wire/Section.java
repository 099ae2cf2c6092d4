package dev.hawser.kernel.wire;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;

/** A piece of a frame that concerns one share. A share's sections are applied in the order that they come. */
public record Section(int share, Kind kind, Slice data) {
    /** What the data holds. */
    public enum Kind {
        /** Log entries, in order. */
        ENTRIES,
        /** Changes that stand for any number of commits, or that continue a fresh copy. */
        NET_CHANGE,
        /** Puts that start a fresh copy: whatever the process had of the share is dropped first. */
        FRESH_COPY,
        /** Changes that start from what the process had at the share's {@link ResumePoint} in the hello, in place of its copy. */
        RESUMED_COPY
    }

    private static final Kind[] KINDS = Kind.values();

    public void write(ByteWriter out) {
        out.writeVarint(share).writeEnum(kind).writeSlice(data);
    }

    public static Section read(ByteReader in) {
        return new Section(in.readInt(), in.readEnum(KINDS), in.readSlice());
    }
}
