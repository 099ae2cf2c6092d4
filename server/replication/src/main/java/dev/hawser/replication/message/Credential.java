package dev.hawser.replication.message;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.log.Position;

/**
 * Why the votes and acknowledgements of a run count, if they do.
 *
 * @param since an entry that admits its server after this position is about another run, and replaces this one
 */
public record Credential(Kind kind, Position since) {
    public static final Credential REJOINING = new Credential(Kind.REJOINING, Position.START);

    /** A founder's first run counts as admitted before every entry. */
    public static final Credential FOUNDER = admittedBy(Position.START);

    /** What a run may be. */
    public enum Kind {
        /** It may have forgotten what it promised before it started. */
        REJOINING,
        /** No entry has admitted it yet, but it counts on an operator's order. */
        FORCED,
        ADMITTED
    }

    public static Credential admittedBy(Position entry) {
        return new Credential(Kind.ADMITTED, entry);
    }

    /** Takes the end of the furthest log that the operator's survey found. */
    public static Credential forcedAt(Position furthest) {
        return new Credential(Kind.FORCED, furthest);
    }

    void write(ByteWriter out) {
        since.write(out.writeEnum(kind));
    }

    static Credential read(ByteReader in) {
        return new Credential(in.readEnum(Kind.values()), Position.read(in));
    }
}
