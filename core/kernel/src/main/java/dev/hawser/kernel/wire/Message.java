package dev.hawser.kernel.wire;

import dev.hawser.kernel.bytes.ByteWriter;

/** Something that can be sent. A link carries one or more messages at a time, one after another. */
public interface Message {
    int FIRST_VERSION_WITH_OPTIONAL_FIELDS = 11;

    /** Writes the message, with the byte that tells its kind. */
    void write(ByteWriter out);

    default byte[] encode() {
        var out = new ByteWriter();
        write(out);
        return out.toArray();
    }
}
