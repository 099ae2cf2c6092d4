package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/**
 * Who made a commit, as the log records it. No rule looks at it.
 *
 * @param identity the name in the token that the gateway has checked
 * @param label what the application calls the transaction, or empty
 */
public record Author(String identity, String label) {
    /** The author of an attempt in a folder of format 5. */
    public static final Author UNKNOWN = new Author("", "");

    public void write(ByteWriter out) {
        out.writeString(identity).writeString(label);
    }

    public static Author read(ByteReader in) {
        return new Author(in.readString(), in.readString());
    }
}
