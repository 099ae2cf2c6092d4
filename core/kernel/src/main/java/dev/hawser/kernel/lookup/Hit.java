package dev.hawser.kernel.lookup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;

/** An object that an index has found, and where it is. */
public record Hit(String share, long generation, Key key, Slice object) {
    public void write(ByteWriter out) {
        key.write(out.writeString(share).writeVarint(generation));
        out.writeSlice(object);
    }

    public static Hit read(ByteReader in) {
        return new Hit(in.readString(), in.readVarint(), Key.read(in), in.readSlice());
    }
}
