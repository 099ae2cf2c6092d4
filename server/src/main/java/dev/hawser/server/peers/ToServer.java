package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Message;

/** What a server's own mailbox takes. Each part of the server reads the kinds that it sends. */
public final class ToServer {
    private ToServer() {}

    /** A leader's announcement, for {@link Leaders#heard}. */
    public record Leading(int group, int term, long settled) implements Message {
        public static final int KIND = 1;

        @Override
        public void write(ByteWriter out) {
            out.writeByte(KIND).writeVarint(group).writeVarint(term).writeVarint(settled);
        }

        /** Reads what follows the kind. */
        public static Leading read(ByteReader in) {
            return new Leading(in.readInt(), in.readInt(), in.readVarint());
        }
    }
}
