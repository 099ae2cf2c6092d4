package dev.hawser.replication.message;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.log.Position;

/**
 * Why the votes and acknowledgements of a run count, if they do.
 *
 * @param admitted false for a run that may have forgotten what it promised before it started
 * @param since an entry that admits its server after this position is about another run, and replaces this one
 */
public record Credential(boolean admitted, Position since) {
    public static final Credential REJOINING = new Credential(false, Position.START);

    /** A founder's first run counts as admitted before every entry. */
    public static final Credential FOUNDER = admittedBy(Position.START);

    public static Credential admittedBy(Position entry) {
        return new Credential(true, entry);
    }

    void write(ByteWriter out) {
        since.write(out.writeBoolean(admitted));
    }

    static Credential read(ByteReader in) {
        return new Credential(in.readBoolean(), Position.read(in));
    }
}
