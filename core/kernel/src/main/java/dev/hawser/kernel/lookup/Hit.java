package dev.hawser.kernel.lookup;

import dev.hawser.codegen.Wire.Value;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;

/** An object that an index has found, and where it is. */
@Value
public record Hit(String share, long generation, Key key, Slice object) {

    public void write(ByteWriter out) {
        HitCodec.write(this, out);
    }

    public static Hit read(ByteReader in) {
        return HitCodec.read(in);
    }
}
