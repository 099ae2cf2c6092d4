package dev.hawser.kernel.lookup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.NormalForm;
import java.util.List;

/** What a find asks an index for: one encoded value, or either of two at one moment. */
public final class SoughtValues {
    /** No value has this tag. */
    private static final int EITHER = 173;

    private SoughtValues() {}

    public static byte[] either(byte[] one, byte[] other) {
        return new ByteWriter()
                .writeByte(EITHER)
                .writeBytes(one)
                .writeBytes(other)
                .toArray();
    }

    /** Returns the normal forms. What is malformed stays as it is, and so finds nothing. */
    public static List<Slice> in(Slice sought) {
        try {
            ByteReader in = sought.reader();
            return in.readByte() == EITHER
                    ? List.of(NormalForm.of(in.readSlice()), NormalForm.of(in.readSlice()))
                    : List.of(NormalForm.of(sought));
        } catch (MalformedException cutShort) {
            return List.of(sought);
        }
    }
}
