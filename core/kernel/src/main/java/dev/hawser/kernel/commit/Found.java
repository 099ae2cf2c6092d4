package dev.hawser.kernel.commit;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a leader found under the key of a guard that it denied. A leader compares bytes, and a value has several stored forms, so only the
 * program that set the guard can tell from this whether it is false.
 *
 * @param object null if the key had none
 */
@SuppressWarnings("ArrayRecordComponent")
public record Found(byte @Nullable [] object) {
    /** A larger object is not sent, or a stream of small attempts could fill the links with large answers. */
    public static final int MAX_BYTES = 16 << 10;

    /** Returns null for an object that is too large to send. */
    public static @Nullable Found ifSendable(byte @Nullable [] object) {
        return object == null || object.length <= MAX_BYTES ? new Found(object) : null;
    }

    static void write(@Nullable Found found, ByteWriter out) {
        out.writeBoolean(found != null);
        if (found != null) {
            out.writeBoolean(found.object != null);
            if (found.object != null) {
                out.writeBytes(found.object);
            }
        }
    }

    static @Nullable Found read(ByteReader in) {
        return in.readBoolean() ? new Found(in.readBoolean() ? in.readBytes() : null) : null;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Found that && Arrays.equals(object, that.object);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(object);
    }

    /** The application's data must not get into a log file. */
    @Override
    public String toString() {
        return object == null ? "no object" : object.length + " bytes";
    }
}
