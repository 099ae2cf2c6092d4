package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/** A server as the directory has it: what it says of itself, and what operators have said of it. */
public record ServerEntry(Member member, Standing standing) {
    /** Whether a server is meant to have work. */
    public enum Standing {
        ACTIVE,
        /** Its leaders and replicas move away, as far as there is room elsewhere. */
        DRAINING,
        /** It is draining, and is removed once it holds no replica. */
        LEAVING,
        /** It is gone, and its id is never used again. */
        REMOVED
    }

    public int id() {
        return member.id();
    }

    /** Tells whether replicas and leaders belong here. */
    public boolean takesReplicas() {
        return member.store() && standing == Standing.ACTIVE;
    }

    void write(ByteWriter out) {
        member.write(out);
        out.writeEnum(standing);
    }

    static ServerEntry read(ByteReader in) {
        return new ServerEntry(Member.read(in), in.readEnum(Standing.values()));
    }
}
